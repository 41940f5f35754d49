#include "server/upload_pack/fetch_request.h"

#include "git/ref_name.h"
#include "graph/query/shallow.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::server::upload_pack {
namespace {

uint64_t parse_number(std::string_view name, std::string_view text, uint64_t min, uint64_t max) {
  const std::optional<uint64_t> value = parse_unsigned(text);
  if (!value || *value < min || *value > max) {
    throw Error(ErrorCode::invalid_input, "{} is {}; expected a number from {} to {}", name,
                quote_text(text), min, max);
  }
  return *value;
}

}  // namespace

bool consume_prefix(std::string_view& line, std::string_view prefix) {
  if (!line.starts_with(prefix)) {
    return false;
  }
  line.remove_prefix(prefix.size());
  return true;
}

void check_count(size_t count, size_t limit, std::string_view subject) {
  if (count > limit) {
    throw Error(ErrorCode::limit_exceeded, "the request has more than {} {}", limit, subject);
  }
}

void check_object_format(std::string_view name, git::HashAlgorithm algorithm) {
  if (name != git::to_string(algorithm)) {
    throw Error(ErrorCode::invalid_input,
                "the client uses object format {}; the repository uses {}", quote_text(name),
                git::to_string(algorithm));
  }
}

bool FetchRequest::try_parse_line(git::HashAlgorithm algorithm, std::string_view line) {
  if (consume_prefix(line, "want ")) {
    wants.push_back(git::ObjectId::parse_hex(algorithm, line));
  } else if (consume_prefix(line, "have ")) {
    haves.push_back(git::ObjectId::parse_hex(algorithm, line));
  } else if (consume_prefix(line, "shallow ")) {
    shallow_commits.push_back(git::ObjectId::parse_hex(algorithm, line));
  } else if (consume_prefix(line, "deepen ")) {
    depth = static_cast<uint32_t>(parse_number("deepen", line, 1, graph::kInfiniteDepth));
  } else if (consume_prefix(line, "deepen-since ")) {
    deepen_since = static_cast<int64_t>(parse_number("deepen-since", line, 0, INT64_MAX));
  } else if (consume_prefix(line, "deepen-not ")) {
    check_count(line.size(), git::kMaxRefNameBytes, "bytes in a deepen-not name");
    deepen_not.emplace_back(line);
    check_count(deepen_not.size(), kMaxRepeatedLineCount, "deepen-not lines");
  } else if (consume_prefix(line, "filter ")) {
    if (filter) {
      throw Error(ErrorCode::invalid_input, "the request has two filters; use combine: instead");
    }
    filter = git::ObjectFilter::parse(line);
  } else {
    return false;
  }
  check_count(wants.size() + haves.size() + shallow_commits.size(), kMaxRequestIdCount,
              "object ids");
  return true;
}

bool FetchRequest::try_parse_flag(std::string_view flag) {
  if (flag == "ofs-delta") {
    allows_offset_deltas = true;
  } else if (flag == "include-tag") {
    includes_tags = true;
  } else if (flag == "deepen-relative") {
    is_depth_relative = true;
  } else if (flag == "thin-pack") {
    allows_thin_pack = true;
  } else {
    return flag == "no-progress";  // There is never any progress text.
  }
  return true;
}

}  // namespace weir::server::upload_pack
