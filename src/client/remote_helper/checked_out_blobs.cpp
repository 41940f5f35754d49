#include "client/remote_helper/checked_out_blobs.h"

#include <absl/container/flat_hash_set.h>

#include "client/large_files/import.h"
#include "client/store/pack_writer.h"
#include "client/workspace/files/file_comparison.h"
#include "git/chunking/chunk.h"
#include "platform/links.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr size_t kFilesPerThread = 64;

// Thread-safe.
class BlobImporter {
 public:
  BlobImporter(LocalRepository& repository, const EncodedIndex& index)
      : tree_(repository), attributes_(tree_.get_checkin_attributes(index)) {}

  // Does nothing if the file has changed or cannot be read.
  void import_file(const IndexRecord& record) {
    const std::string path(record.get_path());
    if (record.get_mode() == git::kModeSymlink && tree_.supports_links) {
      if (const auto target = try_read_symbolic_link(tree_.root.get_short_path() / path)) {
        try_append_blob(record.get_id(), *target);
      }
      return;
    }
    const std::optional<File> file = tree_.root.try_open_for_reading(path.c_str());
    const FileStatus status = file ? get_file_status(*file) : FileStatus();
    if (!file || !status.is_regular_file()) {
      return;
    }
    if (status.size > git::kMaxUnchunkedBlobBytes) {
      const std::scoped_lock lock(large_file_mutex_);
      import_promised_large_blob(tree_.objects, *file, status.size, record.get_id());
      return;
    }
    Bytes buffer;
    const ByteView content = read_file_range(*file, 0, status.size, buffer);
    if (!try_append_blob(record.get_id(), content)) {
      if (const auto blob = convert_to_blob(attributes_.get_conversion(path), content)) {
        try_append_blob(record.get_id(), *blob);
      }
    }
  }

  void commit() { writer_.commit(); }

 private:
  bool try_append_blob(const git::ObjectId& id, ByteView content) {
    if (git::hash_object(id.get_algorithm(), git::ObjectType::blob, content) != id) {
      return false;
    }
    writer_.append_object(id, git::ObjectType::blob, content);
    return true;
  }

  const WorkingDirectory tree_;
  const Attributes attributes_;
  PackWriter writer_{tree_.objects};
  std::mutex large_file_mutex_;  // The import of one large file uses many threads.
};

}  // namespace

std::vector<git::ObjectId> store_checked_out_blobs(LocalRepository& repository,
                                                   std::vector<git::ObjectId> ids) {
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  absl::flat_hash_set<git::ObjectId> unlisted_ids(ids.begin(), ids.end());
  std::vector<const IndexRecord*> records;
  for (const IndexRecord& record : index.records) {
    if (!record.skips_worktree() && record.get_mode() != git::kModeGitlink &&
        unlisted_ids.erase(record.get_id()) > 0) {
      records.push_back(&record);
    }
  }
  if (records.empty()) {
    return ids;
  }
  GitDirectory directory = repository.get_directory();
  directory.work_tree = get_current_directory();
  LocalRepository workspace(directory);
  BlobImporter importer(workspace, index);
  run_on_threads(records.size(), choose_thread_count(records.size(), kFilesPerThread),
                 [&](size_t position) { importer.import_file(*records[position]); });
  importer.commit();
  const ObjectStore& objects = repository.get_objects();
  objects.refresh();
  std::erase_if(ids, [&](const git::ObjectId& id) {
    return !unlisted_ids.contains(id) && objects.contains(id);
  });
  return ids;
}

}  // namespace weir::client
