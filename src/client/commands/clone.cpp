#include "client/commands/clone.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/commands/after_checkout.h"
#include "client/commands/clone_builder.h"
#include "client/commands/git_tuning.h"
#include "client/commands/virtual_clone.h"
#include "client/location/mount_table.h"
#include "client/location/virtual_workspace.h"
#include "client/store/staged_file.h"
#include "platform/capabilities.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingName = ".weir-clone";
constexpr uint64_t kMinResumedBytes = 16 * kMebibyte;

void remove_entries(const Path& directory) {
  std::ranges::for_each(list_directory(directory), try_remove_tree);
}

// Creates the directory if needed. Closing the result releases the lock.
File lock_staging_directory(const Path& path) {
  create_directories_durably(path);
  if (get_entry_type(path) != FileType::directory) {
    throw Error(ErrorCode::io_failure, "{} is a link, and not a directory",
                quote_text(path.string()));
  }
  File lock = File::open(path, OpenMode::directory_lock);
  if (!lock.try_lock()) {
    throw Error(ErrorCode::conflict, "another clone is using {}", quote_text(path.string()));
  }
  return lock;
}

uint64_t measure_directory(const Path& directory) {
  uint64_t total_bytes = 0;
  std::error_code ignored;
  for (const auto& entry : fs::recursive_directory_iterator(directory, ignored)) {
    total_bytes += entry.is_regular_file(ignored) ? entry.file_size(ignored) : 0;
  }
  return total_bytes;
}

bool is_unused_directory(const Path& path) {
  return fs::is_directory(path) &&
         std::all_of(fs::directory_iterator(path), {}, [](const fs::directory_entry& entry) {
           return entry.path().filename() == kStagingName;
         });
}

// Runs `step` on the unfinished clone at `work_tree`. If it throws, `discard` runs, unless the
// network or the login failed and much has been downloaded.
void run_or_discard(const Path& work_tree, Progress& progress, absl::FunctionRef<void()> step,
                    absl::FunctionRef<void()> discard) {
  absl::Cleanup discard_on_failure = [&] { discard(); };
  try {
    step();
  } catch (const Error& error) {
    const bool is_transient = error.get_code() == ErrorCode::unavailable ||
                              error.get_code() == ErrorCode::overloaded ||
                              error.get_code() == ErrorCode::unauthenticated;
    if (is_transient && measure_directory(work_tree / ".git" / "objects") >= kMinResumedBytes) {
      std::move(discard_on_failure).Cancel();
      progress.warn(fmt::format("keeping {}, so that the same command can resume",
                                quote_text(work_tree.string())));
    }
    throw;
  }
  std::move(discard_on_failure).Cancel();
}

void clone_beside(CloneBuilder& builder, const Path& destination, const CloneOptions& options,
                  Progress& progress) {
  const std::string name = encode_hex(compute_sha256(destination.filename().string()).substr(0, 8));
  const Path staging = destination.parent_path() / fmt::format("{}-{}", kStagingName, name);
  const File lock = lock_staging_directory(staging);
  const auto build = [&] {
    if (!holds_unfinished_clone(staging / ".git", options) ||
        !are_files_proven({.work_tree = staging, .git_dir = staging / ".git"})) {
      remove_entries(staging);
      builder.create_repository(staging);
    }
    builder.populate(staging, WorkTreeKind::staging);
    publish_file(staging, destination);
  };
  run_or_discard(staging, progress, build, [&] { try_remove_tree(staging); });
  sync_directory(destination.parent_path());
}

void clone_inside(CloneBuilder& builder, const Path& destination, Progress& progress) {
  const Path staging = destination / kStagingName;
  const File lock = lock_staging_directory(staging);
  const auto build = [&] {
    remove_entries(staging);
    builder.create_repository(staging);
    publish_file(staging / ".git", destination / ".git");
    try_remove_tree(staging);
    sync_directory(destination);
    builder.populate(destination, WorkTreeKind::destination);
  };
  // The user may have put files here meanwhile, so only the repository is discarded, and only while
  // nothing is checked out.
  run_or_discard(destination, progress, build, [&] {
    try_remove_tree(staging);
    std::vector<Path> paths = list_directory(destination);
    std::erase(paths, staging);  // On Windows it may keep its name until `lock` is closed.
    if (paths == std::vector{destination / ".git"}) {
      try_remove_tree(destination / ".git");
    }
  });
}

}  // namespace

CloneResult clone(const CloneOptions& options, Progress& progress) {
  if (auto result = options.is_virtual ? resume_virtual_clone(options, progress) : std::nullopt) {
    return std::move(*result);
  }
  check_workspace_location(options.destination);
  Path destination = weakly_canonical(absolute(options.destination));
  if (!destination.has_filename()) {
    destination = destination.parent_path();
  }
  // A mount would hide the files of a real checkout.
  const bool is_unfinished = holds_unfinished_clone(destination / ".git", options) &&
                             !(options.is_virtual && fs::exists(destination / ".git/index"));
  const bool exists = get_entry_type(destination) != FileType::absent;
  if (exists && !is_unfinished && !is_unused_directory(destination)) {
    throw Error(ErrorCode::conflict, "{} already exists and is not an empty directory",
                quote_text(options.destination.string()));
  }
  if (options.is_virtual) {
    check_fuse_available();
  }
  check_git_version(options);
  const Config user_config = Config::load_global();
  CloneBuilder builder(options, user_config, progress);
  if (is_unfinished) {
    try_remove_tree(destination / kStagingName);
    try_remove_tree(destination / ".git" / kVirtualStateDirectory);
    builder.populate(destination, WorkTreeKind::destination);
  } else if (exists) {
    clone_inside(builder, destination, progress);
  } else if (!user_config.list("includeif.gitdir").empty() ||
             !get_system_capabilities().can_remove_open_files) {
    // On Windows a program that opened any new file would prevent the rename of a whole clone.
    const absl::Cleanup remove_if_empty = [&] { try_remove_empty_directory(destination); };
    clone_inside(builder, destination, progress);
  } else {
    clone_beside(builder, destination, options, progress);
  }
  if (options.is_virtual) {
    CloneResult result = builder.get_result();
    absl::Cleanup remove_if_new = [&] { try_remove_empty_directory(exists ? "" : destination); };
    mount_new_clone(destination, options, progress, result);
    std::move(remove_if_new).Cancel();
    finish_clone(LocalRepository(GitDirectory::open(destination)), options.recurses_submodules,
                 progress);
    return result;
  }
  const LocalRepository repository({.work_tree = destination,
                                    .git_dir = destination / ".git",
                                    .common_dir = destination / ".git",
                                    .algorithm = builder.get_algorithm()});
  tune_large_workspace(repository, options, progress);
  finish_clone(repository, options.recurses_submodules, progress);
  return builder.get_result();
}

}  // namespace weir::client
