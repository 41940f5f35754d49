// Filter drivers, such as that of Git LFS. The installed Git runs them.

#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "client/store/git_command.h"
#include "client/store/hooks.h"
#include "client/workspace/attributes/control_files.h"
#include "client/workspace/index/encoded_index.h"
#include "client/workspace/index/index.h"
#include "util/error.h"

namespace weir::client {

class FilterError final : public Error {
 public:
  using Error::Error;
};

// Paths are from the root of the working tree. Git's failures throw invalid_input. Thread-safe.
class FilterDrivers {
 public:
  // `special_file_action` applies to the control files above each path that Git is given.
  FilterDrivers(GitDirectory directory, const Config& config,
                SpecialFileAction special_file_action);
  ~FilterDrivers();

  // Whether a checkout passes files through `driver`. False if weir.skipFilter lists it.
  bool has_smudge_command(const std::string& driver) const { return smudging_.contains(driver); }
  bool has_any_smudge_command() const { return !smudging_.empty(); }
  const std::set<std::string>& get_smudging_drivers() const { return smudging_; }
  bool has_clean_command(const std::string& driver) const { return cleaning_.contains(driver); }
  // Whether the configuration says anything about `driver`.
  bool is_known(const std::string& driver) const { return known_.contains(driver); }

  // Returns the id of the blob that `git add` would store for the file at `path`.
  git::ObjectId hash_file(std::string_view path) const;
  // The same if `path` had the content of `file`. It starts a process.
  git::ObjectId hash_file_as(const Path& file, std::string_view path) const;

  // Returns the content that blob `id` gets when it is checked out at `path`.
  // Returns nullopt if the driver fails.
  std::optional<Bytes> try_read_smudged_blob(const git::ObjectId& id, std::string_view path) const;

  // Writes `files`, with the attributes of the index entries `attribute_files`. One Git process
  // writes all, so a driver can download them concurrently. The files are not synced.
  // Throws FilterError if Git fails. The caller holds the WorkspaceLock.
  // Returns an index of `files` with the stat data that they had when Git wrote them.
  EncodedIndex write_files(std::span<const IndexRecord> files,
                           std::span<const IndexRecord> attribute_files) const;

  // As write_files(), but it leaves the working tree alone: Git writes below a temporary directory,
  // which exists until `consume` returns. The drivers still run in the working tree.
  void stage_files(std::span<const IndexRecord> files, std::span<const IndexRecord> attribute_files,
                   absl::FunctionRef<void(const Path& staging_directory)> consume) const;

 private:
  class HashProcess;

  // Git writes below `destination.work_tree`. `overrides` has its global options and variables.
  EncodedIndex run_checkout(std::span<const IndexRecord> files,
                            std::span<const IndexRecord> attribute_files,
                            const GitDirectory& destination, const GitCommand& overrides) const;

  const GitDirectory directory_;
  const Hooks hooks_;
  const SpecialFileAction special_file_action_;
  std::set<std::string> smudging_;
  std::set<std::string> cleaning_;
  std::set<std::string> known_;
  std::map<std::string, std::string> commands_;  // By configuration key. None is empty.
  const std::optional<Path> global_attributes_path_;

  mutable std::mutex mutex_;
  mutable std::unique_ptr<HashProcess> hash_process_;  // Started on first use.
};

}  // namespace weir::client
