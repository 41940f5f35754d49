// Compares files of the working tree with blobs. Files are read and never mapped, because another
// process may truncate them at any time.

#pragma once

#include "client/workspace/files/working_directory.h"

namespace weir::client {

// An existing entry of the working tree. The directory and the strings must outlive it.
struct DiskEntry {
  const Directory& directory;
  std::string_view path;
  const char* name;
  FileStatus status;
  // The absolute path of `name`, if that stores the content of `path` outside the working tree.
  std::string_view storage_path;
};

enum class ContentMatch : uint8_t {
  equivalent,  // The file is a checkout of the blob, or `git add` would store it as the blob.
  exact,       // Other line endings or keywords than a checkout writes are a difference.
};

// Thread-safe. The arguments must outlive it.
class FileComparator {
 public:
  FileComparator(const WorkingDirectory& tree, const Attributes& attributes,
                 ContentMatch match = ContentMatch::equivalent)
      : tree_(tree), attributes_(attributes), match_(match) {}

  // Whether the file or link `entry` holds blob `id`. It reads the whole file.
  bool has_content(const DiskEntry& entry, const git::ObjectId& id) const;

  // Whether `entry` has the mode and the content of `record`, whatever its stat data is.
  bool has_version(const DiskEntry& entry, const IndexRecord& record) const;

  // As has_version(), but it reads the file only if the stat data proves nothing.
  bool is_unmodified(const DiskEntry& entry, const IndexRecord& record) const;

 private:
  bool has_converted_content(const File& file, uint64_t size, const git::ObjectId& id,
                             const Conversion& conversion) const;

  const WorkingDirectory& tree_;
  const Attributes& attributes_;
  const ContentMatch match_;
};

// Whether the regular file `entry` has exactly the bytes of blob `id`, with no conversion.
bool has_stored_bytes(const DiskEntry& entry, const git::ObjectId& id);

// Whether `git add` certainly stores the bytes of `file` as they are. It reads at most its start.
bool is_stored_unconverted(const File& file, const Conversion& conversion);

// Reads at most `size` bytes at `offset`; fewer if the file ends first. The result is in `buffer`,
// which only grows.
ByteView read_file_range(const File& file, uint64_t offset, size_t size, Bytes& buffer);

// Clears the stat data of each racy record of `index` whose file has changed. Call it before the
// index is written again, because Git trusts all stat data that is older than the index file.
void clear_racy_stat_data(const WorkingDirectory& tree, const Attributes& attributes,
                          EncodedIndex& index);

}  // namespace weir::client
