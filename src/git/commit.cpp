#include "git/commit.h"

#include <charconv>

#include "util/error.h"

namespace weir::git {
namespace {

// If `remaining` starts with the line "PREFIXVALUE\n", removes the line and returns the value.
std::optional<std::string_view> take_header(ByteView& remaining, std::string_view prefix) {
  if (!remaining.starts_with(prefix)) {
    return std::nullopt;
  }
  const size_t line_end = remaining.find('\n');
  if (line_end == ByteView::npos) {
    throw Error(ErrorCode::invalid_input, "the {}header has no line feed", prefix);
  }
  const std::string_view value = remaining.substr(prefix.size(), line_end - prefix.size());
  remaining.remove_prefix(line_end + 1);
  return value;
}

// Git parses an object whatever follows its links, so the last line may lack its line feed.
std::string_view take_identity(ByteView& remaining, std::string_view prefix) {
  if (!remaining.starts_with(prefix)) {
    return {};
  }
  const std::string_view line = remaining.substr(0, remaining.find('\n'));
  remaining.remove_prefix(std::min(line.size() + 1, remaining.size()));
  return line.substr(prefix.size());
}

std::string_view take_required_header(ByteView& remaining, std::string_view prefix) {
  if (const auto value = take_header(remaining, prefix)) {
    return *value;
  }
  throw Error(ErrorCode::invalid_input, "the {}header is missing", prefix);
}

// `remaining` starts at a header line, or at the blank line after the headers.
std::string_view find_message(ByteView remaining) {
  if (remaining.starts_with('\n')) {
    return remaining.substr(1);
  }
  const size_t separator = remaining.find("\n\n");
  return separator == ByteView::npos ? std::string_view() : remaining.substr(separator + 2);
}

}  // namespace

Person parse_person(std::string_view value) {
  const size_t email_start = value.find('<');
  const size_t email_end = value.rfind('>');
  Person person{.name = value.substr(0, email_start)};
  person.name = person.name.substr(0, person.name.find_last_not_of(' ') + 1);
  if (email_end == std::string_view::npos) {
    return person;
  }
  if (email_start < email_end) {
    person.email = value.substr(email_start + 1, email_end - email_start - 1);
  }
  const size_t time_start = std::min(value.find_first_not_of(" \t", email_end + 1), value.size());
  std::from_chars(value.data() + time_start, value.data() + value.size(), person.unix_time);
  person.unix_time = std::max<int64_t>(person.unix_time, 0);
  return person;
}

int64_t Commit::get_commit_time() const {
  return parse_person(committer).unix_time;
}

Commit parse_commit(HashAlgorithm algorithm, ByteView content) {
  Commit commit;
  commit.tree = ObjectId::parse_hex(algorithm, take_required_header(content, "tree "));
  while (const auto parent = take_header(content, "parent ")) {
    commit.parents.push_back(ObjectId::parse_hex(algorithm, *parent));
  }
  commit.author = take_identity(content, "author ");
  commit.committer = take_identity(content, "committer ");
  commit.message = find_message(content);
  return commit;
}

Bytes build_commit(const Commit& commit) {
  Bytes content = fmt::format("tree {}\n", commit.tree);
  for (const ObjectId& parent : commit.parents) {
    content += fmt::format("parent {}\n", parent);
  }
  content += fmt::format("author {}\ncommitter {}\n\n", commit.author, commit.committer);
  content += commit.message;
  return content;
}

Tag parse_tag(HashAlgorithm algorithm, ByteView content) {
  Tag tag;
  tag.target = ObjectId::parse_hex(algorithm, take_required_header(content, "object "));
  const auto target_type = parse_object_type(take_required_header(content, "type "));
  if (!target_type) {
    throw Error(ErrorCode::invalid_input, "the type header names no object type");
  }
  tag.target_type = *target_type;
  tag.name = take_required_header(content, "tag ");
  tag.tagger = take_identity(content, "tagger ");
  tag.message = find_message(content);
  return tag;
}

Bytes build_tag(const Tag& tag) {
  Bytes content =
      fmt::format("object {}\ntype {}\ntag {}\n", tag.target, to_string(tag.target_type), tag.name);
  if (!tag.tagger.empty()) {
    content += fmt::format("tagger {}\n", tag.tagger);
  }
  content += '\n';
  content += tag.message;
  return content;
}

}  // namespace weir::git
