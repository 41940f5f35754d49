#pragma once

#include <map>
#include <set>

#include "client/store/path_resolver.h"
#include "client/virtual/tree_comparison.h"
#include "client/workspace/files/working_directory.h"

namespace weir::client {

// The files of a switch whose attributes change their bytes, as eol=crlf does. Their sizes are not
// those of their blobs, so they are downloaded and written out. Not thread-safe.
class ConvertedFiles {
 public:
  // The references must outlive it. `attribute_files` are fetched in one request.
  ConvertedFiles(const WorkingDirectory& directory, ObjectFetcher& fetcher, SelectedTree target,
                 const std::vector<git::ObjectId>& attribute_files);

  // Adds the files that differ from `old_tree`. Throws invalid_input for one with a filter driver.
  void add_changed_files(const SelectedTree& old_tree);
  // The same for all files of the target at or below `path`, which is empty for the root.
  void add_path(const std::string& path);
  // The same for the blob `id` at `path`.
  void add_file(const std::string& path, const git::ObjectId& id);

  // Writes the files that were added since the last call, durably, and lists them in `request`.
  void write_files(const Path& incoming_directory, proto::SwitchRequest& request);
  size_t get_written_count() const { return written_files_.size(); }

  // Those of the target.
  const Attributes& get_attributes() const { return attributes_; }

 private:
  // Drops the files that `text=auto` leaves as they are, without a download.
  void erase_binary_files();
  std::optional<Bytes> read_attribute_file(const std::string& path);

  const WorkingDirectory& directory_;
  ObjectFetcher& fetcher_;
  const TreeFetchingReader trees_{fetcher_};
  const SelectedTree target_;
  bool may_convert_changed_files_ = false;
  std::set<std::pair<std::string, git::ObjectId>> written_files_;
  std::set<git::ObjectId> binary_blobs_;

  std::mutex mutex_;  // For the threads of compare_trees().
  PathResolver paths_;
  std::map<std::string, git::ObjectId> files_;
  const Attributes attributes_;
};

}  // namespace weir::client
