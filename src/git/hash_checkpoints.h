#pragma once

#include <vector>

#include "git/hasher.h"

namespace weir::git {

// The intermediate states of an object's hash, at a fixed stride through its content.
//
// A new version of a tree usually has the size of the old one, so both hashes start with the same
// header. The new hash then continues from the last state before the first changed byte.
class HashCheckpoints {
 public:
  // Returns the id of the tree `content`, and replaces the checkpoints with those of `content`.
  // `base` is another object, with the checkpoints of `base_content`; it may have none.
  ObjectId hash_tree(HashAlgorithm algorithm, ByteView content, const HashCheckpoints& base,
                     ByteView base_content);

 private:
  std::vector<Hasher> states_;  // Element i has hashed the header and i + 1 strides.
};

}  // namespace weir::git
