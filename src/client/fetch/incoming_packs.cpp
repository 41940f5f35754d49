#include "client/fetch/incoming_packs.h"

#include <algorithm>

#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/clock.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kDirectoryName = "weir-incoming-1";
// That of a TemporaryDirectory, which is followed by hex digits.
constexpr std::string_view kPrivatePrefix = "weir-";
// Marks a private directory whose owner locks it. A fetch of release 0.2.0 does not.
constexpr Permissions kLockedMarker = 01000;
constexpr std::chrono::seconds kMinUnmarkedAge = std::chrono::hours(24);

// The owner of a private directory has a lock on it, which it takes under a shared lock on the pack
// directory.
void remove_abandoned_directories(const Path& objects_directory) {
  std::vector<Path> paths = list_directory(objects_directory);
  std::erase_if(paths, [](const Path& path) {
    const std::string name = path.filename();
    if (!name.starts_with(kPrivatePrefix) || !decode_hex(name.substr(kPrivatePrefix.size()))) {
      return true;
    }
    const std::optional<FileStatus> status = try_get_file_status(path);
    return status && (status->permissions & kLockedMarker) == 0 &&
           status->modification_time.seconds > get_unix_time() - kMinUnmarkedAge.count();
  });
  if (!paths.empty()) {
    const File lock = lock_directory(objects_directory / "pack", LockMode::exclusive);
    std::erase_if(paths, is_staged_file_live);
  }
  for (const Path& path : paths) {
    try_remove_tree(path);
  }
}

}  // namespace

IncomingPacks::IncomingPacks(const ObjectStore& store) : store_(store) {
  const Path pack_directory = store.get_directory() / "pack";
  create_directories_durably(pack_directory);
  remove_abandoned_directories(store.get_directory());
  // The lock is on a directory that is never removed.
  lock_ = File::open(store.get_directory(), OpenMode::directory_lock);
  if (lock_->try_lock()) {
    directory_ = store.get_directory() / kDirectoryName;
    ensure_directory(directory_);  // A power loss may undo it, which costs a download.
  } else {
    const File creation_lock = lock_directory(pack_directory, LockMode::shared);
    directory_ = private_directory_.emplace(store.get_directory()).get_path();
    lock_ = lock_directory(directory_, LockMode::exclusive);
    const Permissions permissions =
        try_get_file_status(directory_).value_or(FileStatus()).permissions;
    try_set_permissions(directory_, permissions | kLockedMarker);
  }
}

IncomingPacks::~IncomingPacks() {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory_, error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() == ".idx") {
      return;
    }
  }
  try_remove_tree(directory_);
}

void IncomingPacks::keep_only(const std::vector<std::string>& names) const {
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (std::ranges::find(names, entry.path().filename().string()) == names.end()) {
      remove_tree(entry.path());
    }
  }
}

// A pack is visible once its index is, so the index moves last.
void IncomingPacks::publish(const PackList& packs) const {
  const Path pack_directory = store_.get_directory() / "pack";
  const auto move_files = [&](std::string_view extension) {
    for (const PackPointer& pack : packs) {
      const Path source = Path(pack->get_path()).replace_extension(extension);
      publish_immutable_file(source, pack_directory / source.filename());
    }
  };
  move_files(".promisor");
  move_files(".pack");
  sync_directory(pack_directory);
  move_files(".idx");
  sync_directory(pack_directory);
  keep_only({});
  store_.refresh();
}

std::unique_ptr<PackWriter> create_incoming_pack(const ObjectStore& store, uint64_t entry_count) {
  ensure_directory(store.get_directory());
  ensure_directory(store.get_directory() / "pack");
  return std::make_unique<PackWriter>(
      store, PackWriterOptions{.expected_entry_count = entry_count, .syncs_directory = false});
}

}  // namespace weir::client
