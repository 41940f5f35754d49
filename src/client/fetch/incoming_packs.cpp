#include "client/fetch/incoming_packs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/store/staged_file.h"
#include "util/shared_permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kDirectoryName = "weir-incoming-1";

// A power loss may undo it, which costs a download.
void create_volatile_directory(const Path& path) {
  if (::mkdir(path.c_str(), ACCESSPERMS) == 0) {
    apply_shared_permissions(path);
  } else if (errno != EEXIST) {
    throw_system_error("create", quote_text(path.native()));
  }
}

}  // namespace

IncomingPacks::IncomingPacks(const ObjectStore& store) : store_(store) {
  const Path pack_directory = store.get_directory() / "pack";
  create_directories_durably(pack_directory);
  // The lock is on a directory that is never removed.
  lock_ = File::open(store.get_directory(), O_RDONLY | O_DIRECTORY);
  if (lock_->try_lock()) {
    directory_ = store.get_directory() / kDirectoryName;
    create_volatile_directory(directory_);
  } else {
    directory_ = private_directory_.emplace(store.get_directory()).get_path();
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

void remove_private_incoming_packs(const Path& objects_directory) {
  for (const Path& path : list_directory(objects_directory)) {
    if (path.filename().native().starts_with("weir-") && path.filename() != kDirectoryName) {
      std::filesystem::remove_all(path);
    }
  }
}

}  // namespace weir::client
