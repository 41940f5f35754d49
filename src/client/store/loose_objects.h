// Objects in their own files, as stock Git writes them for local work.

#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "git/object.h"
#include "platform/file.h"

namespace weir::client {

// An open loose object. Malformed data throws invalid_input.
class LooseObject {
 public:
  explicit LooseObject(const File& file);

  const git::ObjectHeader& get_header() const { return header_; }
  git::Object read_object() const;
  void read_to_sink(Sink& output) const;

 private:
  MappedFile file_;
  git::ObjectHeader header_;
  size_t header_size_ = 0;  // Of "TYPE SIZE\0", which is compressed together with the content.
};

// The loose objects of one objects directory. Thread-safe.
class LooseObjects {
 public:
  LooseObjects(Path directory, git::HashAlgorithm algorithm)
      : directory_(std::move(directory)), algorithm_(algorithm) {}

  const Path& get_directory() const { return directory_; }

  // Looks at the disk on each call.
  std::optional<LooseObject> open(const git::ObjectId& id) const;
  // The sorted ids that start with `first_byte`, as they were at the first call for that byte.
  const std::vector<git::ObjectId>& list(uint8_t first_byte) const;

 private:
  struct Listing {
    std::once_flag once;
    std::vector<git::ObjectId> ids;
  };

  Path directory_;
  git::HashAlgorithm algorithm_;
  mutable std::array<Listing, 256> listings_;
};

}  // namespace weir::client
