#pragma once

#include <string>
#include <vector>

#include "git/filter.h"
#include "git/pkt_line.h"

namespace weir::server::upload_pack {

// The most ids in one request, repeats included. Git asks for all the files of a checkout at once.
inline constexpr size_t kMaxRequestIdCount = 4'000'000;
// The most lines of each other kind that may repeat, such as deepen-not or a capability.
inline constexpr size_t kMaxRepeatedLineCount = 65'536;

// Removes `prefix` from `line` and returns true, if `line` starts with it.
bool consume_prefix(std::string_view& line, std::string_view prefix);

// Throws limit_exceeded, naming `subject`, if `count` is above `limit`.
void check_count(size_t count, size_t limit, std::string_view subject);

// Throws invalid_input unless the client's object format `name` is that of the repository.
void check_object_format(std::string_view name, git::HashAlgorithm algorithm);

// What a client asks for, in either protocol version.
struct FetchRequest {
  // Takes a want, have, shallow, deepen or filter line, and returns false for any other line.
  // Throws invalid_input or limit_exceeded.
  bool try_parse_line(git::HashAlgorithm algorithm, std::string_view line);

  // Takes an argument of version 2 or a capability of version 0, and returns false if it is
  // unknown.
  bool try_parse_flag(std::string_view flag);

  bool is_deepening() const { return depth > 0 || deepen_since || !deepen_not.empty(); }

  std::vector<git::ObjectId> wants;
  std::vector<git::ObjectId> haves;
  std::vector<git::ObjectId> shallow_commits;
  uint32_t depth = 0;
  bool is_depth_relative = false;
  std::optional<int64_t> deepen_since;
  std::vector<std::string> deepen_not;  // Ref names, which may be abbreviated.
  std::optional<git::ObjectFilter> filter;
  bool includes_tags = false;
  bool allows_offset_deltas = false;
  bool allows_thin_pack = false;
  bool is_done = false;
};

}  // namespace weir::server::upload_pack
