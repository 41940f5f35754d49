// Commit and tag objects. Parsed views point into the object's content, which must outlive them.

#pragma once

#include <absl/container/inlined_vector.h>

#include "git/object.h"

namespace weir::git {

struct Person {
  std::string_view name;
  std::string_view email;
  int64_t unix_time = 0;
};

// Parses "Name <email> SECONDS ZONE". A part that is malformed stays empty or 0.
Person parse_person(std::string_view value);

struct Commit {
  ObjectId tree;
  absl::InlinedVector<ObjectId, 2> parents;
  std::string_view author;     // "Name <email> SECONDS ZONE"; empty if the header is absent.
  std::string_view committer;  // Likewise.
  std::string_view message;

  // The committer's time in seconds since 1970, or 0 if it is malformed.
  int64_t get_commit_time() const;
};

// Skips other headers, such as signatures. Throws invalid_input.
Commit parse_commit(HashAlgorithm algorithm, ByteView content);
Bytes build_commit(const Commit& commit);

struct Tag {
  ObjectId target;
  ObjectType target_type = ObjectType::commit;
  std::string_view name;
  std::string_view tagger;  // Empty in tags made before mid-2005.
  std::string_view message;
};

// Throws invalid_input.
Tag parse_tag(HashAlgorithm algorithm, ByteView content);
Bytes build_tag(const Tag& tag);

}  // namespace weir::git
