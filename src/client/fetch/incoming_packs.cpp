#include "client/fetch/incoming_packs.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/store/staged_file.h"
#include "util/shared_permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kDirectoryName = "weir-incoming-1";
// That of a TemporaryDirectory, which is followed by hex digits.
constexpr std::string_view kPrivatePrefix = "weir-";
// Marks a private directory whose owner locks it. A fetch of release 0.2.0 does not.
constexpr auto kLockedMarker = std::filesystem::perms::sticky_bit;
constexpr std::chrono::hours kMinUnmarkedAge{24};

// A power loss may undo it, which costs a download.
void create_volatile_directory(const Path& path) {
  if (::mkdir(path.c_str(), ACCESSPERMS) == 0) {
    apply_shared_permissions(path);
  } else if (errno != EEXIST) {
    throw_system_error("create", quote_text(path.native()));
  }
}

// The owner of a private directory has a lock on it, which it takes under a shared lock on the pack
// directory.
void remove_abandoned_directories(const Path& objects_directory) {
  std::vector<Path> paths = list_directory(objects_directory);
  std::erase_if(paths, [](const Path& path) {
    const std::string name = path.filename();
    if (!name.starts_with(kPrivatePrefix) || !decode_hex(name.substr(kPrivatePrefix.size()))) {
      return true;
    }
    std::error_code error;
    return (status(path, error).permissions() & kLockedMarker) != kLockedMarker &&
           last_write_time(path, error) > std::chrono::file_clock::now() - kMinUnmarkedAge;
  });
  if (!paths.empty()) {
    const File lock = lock_directory(objects_directory / "pack", LOCK_EX);
    std::erase_if(paths, is_staged_file_live);
  }
  for (const Path& path : paths) {
    std::error_code ignored;
    remove_all(path, ignored);
  }
}

}  // namespace

IncomingPacks::IncomingPacks(const ObjectStore& store) : store_(store) {
  const Path pack_directory = store.get_directory() / "pack";
  create_directories_durably(pack_directory);
  remove_abandoned_directories(store.get_directory());
  // The lock is on a directory that is never removed.
  lock_ = File::open(store.get_directory(), O_RDONLY | O_DIRECTORY);
  if (lock_->try_lock()) {
    directory_ = store.get_directory() / kDirectoryName;
    create_volatile_directory(directory_);
  } else {
    const File creation_lock = lock_directory(pack_directory, LOCK_SH);
    directory_ = private_directory_.emplace(store.get_directory()).get_path();
    lock_ = lock_directory(directory_, LOCK_EX);
    std::error_code ignored;
    permissions(directory_, kLockedMarker, std::filesystem::perm_options::add, ignored);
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
  std::filesystem::remove_all(directory_, error);
}

void IncomingPacks::keep_only(const std::vector<std::string>& names) const {
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (std::ranges::find(names, entry.path().filename().string()) == names.end()) {
      std::filesystem::remove_all(entry.path());
    }
  }
}

// A pack is visible once its index is, so the index moves last.
void IncomingPacks::publish(const PackList& packs) const {
  const Path pack_directory = store_.get_directory() / "pack";
  const auto move_files = [&](std::string_view extension) {
    for (const PackPointer& pack : packs) {
      const Path source = Path(pack->get_path()).replace_extension(extension);
      rename_file(source, pack_directory / source.filename());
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
  create_volatile_directory(store.get_directory());
  create_volatile_directory(store.get_directory() / "pack");
  return std::make_unique<PackWriter>(
      store, PackWriterOptions{.expected_entry_count = entry_count, .syncs_directory = false});
}

}  // namespace weir::client
