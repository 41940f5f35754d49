#include "net/delayed_response.h"

#include "util/text.h"

namespace weir::net {
namespace {

constexpr size_t kMaxHeaderBytes = 32 * kKibibyte;
constexpr uint64_t kMaxStatus = 599;
constexpr std::string_view kSeparator = ": ";
constexpr std::string_view kPositionPrefix = "queued ";

[[noreturn]] void throw_malformed() {
  throw Error(ErrorCode::unavailable, "the header of a delayed response is malformed or cut off");
}

// It reads byte by byte, so that the body stays in `source`.
std::string read_line(Source& source, size_t& remaining_bytes) {
  std::string line;
  for (char character = 0; source.read({&character, 1}) == 1 && remaining_bytes > 0;
       --remaining_bytes) {
    if (character == '\n') {
      return line;
    }
    line += character;
  }
  throw_malformed();
}

}  // namespace

Bytes encode_delay_keepalive(size_t queue_position) {
  return queue_position == 0 ? "\n" : fmt::format("{}{}\n", kPositionPrefix, queue_position);
}

Bytes DelayedHeader::encode() const {
  Bytes text = fmt::format("{}\n", status);
  for (const auto& [name, value] : headers) {
    text += fmt::format("{}{}{}\n", name, kSeparator, value);
  }
  return text + "\n";
}

DelayedHeader DelayedHeader::read(Source& body, Milliseconds timeout,
                                  const std::function<void(uint64_t)>& on_queued) {
  Deadline deadline = get_deadline_after(timeout);
  size_t remaining_bytes = kMaxHeaderBytes;
  std::string line;
  while ((line = read_line(body, remaining_bytes)).empty() || line.starts_with(kPositionPrefix)) {
    remaining_bytes = kMaxHeaderBytes;
    if (!line.empty()) {
      const std::optional<uint64_t> position = parse_unsigned(line.substr(kPositionPrefix.size()));
      if (!position) {
        throw_malformed();
      }
      deadline = get_deadline_after(timeout);
      if (on_queued) {
        on_queued(*position);
      }
    } else if (Clock::now() > deadline) {
      throw Error(ErrorCode::unavailable, "the server sent only keepalives until the timeout");
    }
  }
  const std::optional<uint64_t> status = parse_unsigned(line);
  if (!status || *status > kMaxStatus) {
    throw_malformed();
  }
  DelayedHeader header{.status = static_cast<int>(*status)};
  while (!(line = read_line(body, remaining_bytes)).empty()) {
    const size_t name_end = line.find(kSeparator);
    if (name_end == std::string::npos) {
      throw_malformed();
    }
    header.headers.set(line.substr(0, name_end), line.substr(name_end + kSeparator.size()));
  }
  return header;
}

}  // namespace weir::net
