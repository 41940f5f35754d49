#include "client/host_store/stored_packs.h"

#include <algorithm>
#include <set>

#include "client/store/pack_writer.h"
#include "platform/links.h"
#include "platform/permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kDirectoryName = "packs";
// The classes have separate limits, so that many small syncs do not displace a clone.
constexpr uint64_t kMaxSmallPackBytes = 4 * kMebibyte;
constexpr size_t kMaxPackCountPerClass = 64;

// No workspace shares the inode of the .used file, so its mtime can record the pack's last use.
Path get_file_name(const Path& pack_path, const char* extension) {
  return kDirectoryName / pack_path.filename().replace_extension(extension);
}

void remove_files(const StoreDirectory& directory, const Path& pack_path) {
  for (const char* extension : {".idx", ".pack", ".used"}) {
    directory.remove(get_file_name(pack_path, extension));
  }
}

std::vector<Path> list_files(const StoreDirectory& directory, std::string_view extension) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.get_path(kDirectoryName), error);
       entry != end(entry); entry.increment(error)) {
    if (entry->path().extension() == extension) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

// Whether `file` has the data or the index of `pack`.
bool has_content_of(const File& file, const Pack& pack, git::HashAlgorithm algorithm) {
  const MappedFile mapping(file);
  if (file.get_path().extension() == ".pack") {
    return mapping.get_data().starts_with(pack.get_data()) &&
           file.get_size() <= pack.get_data().size() + git::get_hash_size(algorithm) &&
           mapping.get_data().ends_with(pack.get_index().get_pack_checksum().get_bytes());
  }
  try {
    const git::PackIndex index(algorithm, mapping.get_data());
    index.verify_checksum();
    return index.get_pack_checksum() == pack.get_index().get_pack_checksum();
  } catch (const Error&) {
    return false;
  }
}

// All links to a file have one mode, owner and group, so those must be right as they are.
bool has_attributes_of_new_pack(const File& file, const ObjectStore& objects) {
  StagedFile sample(objects.get_directory() / "pack", kDefaultPermissions & ~kWritePermissions);
  const auto read_attributes = [](const File& open_file) {
    const FileStatus status = get_file_status(open_file);
    return std::tuple(status.id.device, status.permissions | kOwnerWritePermission, status.owner_id,
                      status.group_id);
  };
  return read_attributes(file) == read_attributes(sample.get_file());
}

bool try_link_file(const File& file, const Path& path) {
  file.sync();
  return try_link_open_file(file, path);
}

}  // namespace

PackList StoredPacks::open_other_packs(const ObjectStore& objects) {
  std::set<Path> own_names;
  for (const PackPointer& pack : objects.get_packs()) {
    own_names.insert(pack->get_path().filename());
  }
  const std::scoped_lock lock(mutex_);
  const std::map<Path, PackPointer> old_packs = std::exchange(open_packs_, {});
  PackList packs;
  for (Path path : list_files(directory_, ".idx")) {
    if (own_names.contains(path.replace_extension(".pack").filename())) {
      continue;
    }
    try {
      const auto old_pack = old_packs.find(path);
      packs.push_back(old_pack != old_packs.end()
                          ? old_pack->second
                          : std::make_shared<Pack>(path, objects.get_algorithm()));
      open_packs_.emplace(path, packs.back());
    } catch (const Error&) {
      remove_files(directory_, path);
    }
  }
  return packs;
}

bool StoredPacks::check_for_change(ChangeDetector& detector) const {
  return detector.check_for_change(directory_.get_path(kDirectoryName));
}

void StoredPacks::add_pack(const Pack& pack) {
  const Path& path = pack.get_path();
  if (directory_.is_shared(get_file_name(path, ".idx"))) {
    return;
  }
  // The .idx file is linked last, since readers find a pack through it. Eviction removes the files
  // of a failed attempt.
  if (directory_.add_file(get_file_name(path, ".used"), "") &&
      directory_.add_link(get_file_name(path, ".pack"), path)) {
    directory_.add_link(get_file_name(path, ".idx"), Path(path).replace_extension(".idx"));
  }
}

void StoredPacks::mark_pack_used(const Pack& pack) const {
  directory_.mark_used(get_file_name(pack.get_path(), ".used"));
}

void StoredPacks::remove_pack(const Pack& pack) const {
  remove_files(directory_, pack.get_path());
}

void StoredPacks::remove_pack_unless_shared(const Pack& pack) const {
  if (!directory_.is_shared(get_file_name(pack.get_path(), ".pack"))) {
    remove_pack(pack);
  }
}

void StoredPacks::remove_excess_packs() const {
  std::array<std::multimap<std::filesystem::file_time_type, Path>, 2> classes;
  for (const Path& path : list_files(directory_, ".used")) {
    std::error_code error;
    const uint64_t size = file_size(Path(path).replace_extension(".pack"), error);
    classes.at(!error && size > kMaxSmallPackBytes ? 1 : 0)
        .emplace(last_write_time(path, error), path);
  }
  for (auto& paths : classes) {
    for (; paths.size() > kMaxPackCountPerClass; paths.erase(paths.begin())) {
      remove_files(directory_, paths.begin()->second);
    }
  }
}

bool can_link_pack(const Pack& pack, const ObjectStore& objects) {
  const std::optional<File> file = File::open_if_exists(pack.get_path(), OpenMode::read);
  return file && has_attributes_of_new_pack(*file, objects);
}

bool try_link_pack(const Pack& pack, const ObjectStore& objects) {
  // Since the caller verified `pack`, other files may have taken its names.
  const auto open_verified_file = [&](const char* extension) {
    std::optional<File> file =
        File::open_if_exists(Path(pack.get_path()).replace_extension(extension), OpenMode::read);
    const bool is_usable = file && has_attributes_of_new_pack(*file, objects) &&
                           has_content_of(*file, pack, objects.get_algorithm());
    return is_usable ? std::move(file) : std::nullopt;
  };
  const std::optional<File> data = open_verified_file(".pack");
  const std::optional<File> index = open_verified_file(".idx");
  return data && index &&
         install_pack(
             objects, pack.get_index().get_pack_checksum(), /*is_promisor=*/true,
             [&](const Path& path) { return try_link_file(*data, path); },
             [&](const Path& path) { return try_link_file(*index, path); });
}

}  // namespace weir::client
