// Partial clone filters, as in `git clone --filter=SPEC`.

#pragma once

#include <string>
#include <vector>

#include "git/object.h"

namespace weir::git {

inline constexpr size_t kMaxFilterParts = 64;

// A filter in normal form: an object is kept if it passes every field, so `combine:` needs no tree
// of parts. The default value keeps everything. Explicitly wanted objects bypass a filter; that is
// the caller's concern.
struct ObjectFilter {
  static constexpr uint8_t kAllTypes = 0b11110;

  // Keeps blobs strictly smaller than this. `blob:none` is 0.
  std::optional<uint64_t> blob_size_limit;
  // Keeps trees and blobs whose depth is strictly less than this. A root tree has depth 0.
  std::optional<uint64_t> tree_depth_limit;
  // Bit N is set if objects of the ObjectType with value N are kept.
  uint8_t type_mask = kAllTypes;
  // The unresolved arguments of `sparse:oid=`, such as "main:path". Each keeps the blobs that its
  // patterns select.
  std::vector<std::string> sparse_expressions;

  // Throws invalid_input, naming the part at fault, or limit_exceeded past kMaxFilterParts.
  static ObjectFilter parse(std::string_view spec);
  // A spec that Git accepts and that parses to a filter that keeps the same objects. Empty if the
  // filter keeps everything.
  std::string to_spec() const;

  bool keeps_everything() const { return *this == ObjectFilter(); }
  bool keeps_type(ObjectType type) const { return (type_mask >> static_cast<int>(type) & 1) != 0; }
  bool keeps_blob_size(uint64_t size) const { return !blob_size_limit || size < *blob_size_limit; }
  bool keeps_depth(uint64_t depth) const { return !tree_depth_limit || depth < *tree_depth_limit; }

  bool operator==(const ObjectFilter&) const = default;
};

}  // namespace weir::git
