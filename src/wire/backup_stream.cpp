#include "wire/backup_stream.h"

#include "util/codec.h"
#include "util/text.h"

namespace weir::wire {
namespace {

constexpr size_t kMaxFrameBytes = kMebibyte;
constexpr size_t kFrameHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kMaxFileNameBytes = 128;

}  // namespace

BackupStreamWriter::BackupStreamWriter(Sink& output) : output_(output) {
  Bytes version;
  Encoder(version).write_varint(kBackupFormatVersion);
  write_frame(version);
}

// A file is a frame with its name, frames with its content, and an empty frame.
void BackupStreamWriter::write_file(std::string_view name,
                                    absl::FunctionRef<void(Sink&)> write_content) {
  write_frame(name);
  CallbackSink content([this](ByteView data) {
    for (size_t offset = 0; offset < data.size(); offset += kMaxFrameBytes) {
      write_frame(data.substr(offset, kMaxFrameBytes));
    }
  });
  write_content(content);
  write_frame({});
}

void BackupStreamWriter::write_frame(ByteView payload) {
  Bytes header;
  Encoder encoder(header);
  encoder.write_fixed(static_cast<uint32_t>(payload.size()));
  encoder.write_fixed(compute_checksum(payload));
  output_.write(header);
  output_.write(payload);
}

BackupStreamReader::BackupStreamReader(Source& input) : input_(input) {
  Decoder(read_frame(), "backup stream", ErrorCode::corruption)
      .expect_version(kBackupFormatVersion);
}

std::string BackupStreamReader::read_file_name() {
  std::string name(read_frame());
  check_backup_file_name(name);
  return name;
}

void BackupStreamReader::read_file_content(Sink& output) {
  for (ByteView payload = read_frame(); !payload.empty(); payload = read_frame()) {
    output.write(payload);
  }
}

ByteView BackupStreamReader::read_frame() {
  Decoder header(read_exactly(kFrameHeaderBytes), "backup frame", ErrorCode::corruption);
  const auto size = header.read_fixed<uint32_t>();
  const auto checksum = header.read_fixed<uint64_t>();
  if (size > kMaxFrameBytes) {
    header.fail(fmt::format("its size {} is past {}", size, kMaxFrameBytes));
  }
  const ByteView payload = read_exactly(size);
  if (compute_checksum(payload) != checksum) {
    header.fail("it does not match its checksum");
  }
  return payload;
}

ByteView BackupStreamReader::read_exactly(size_t size) {
  buffer_.resize(size);
  if (read_fully(input_, buffer_) != size) {
    throw Error(ErrorCode::corruption, "the backup stream ends before its manifest");
  }
  return buffer_;
}

void check_backup_file_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxFileNameBytes || name.front() == '.' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.") != std::string_view::npos) {
    throw Error(ErrorCode::corruption, "{} is not a valid file name in a backup", quote_text(name));
  }
}

}  // namespace weir::wire
