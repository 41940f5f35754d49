// A lease is a file in info/weir-leases of the objects directory. It holds raw object ids.

#include "client/store/pack_users.h"

#include <algorithm>

#include "client/store/staged_file.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

Path get_lease_directory(const ObjectStore& store) {
  return store.get_directory() / "info" / "weir-leases";
}

}  // namespace

void lease_objects_for_git(const ObjectStore& store, std::span<const git::ObjectId> ids) {
  const std::optional<std::string> name = find_new_lease_name();
  if (!name) {
    return;
  }
  Bytes content;
  for (const git::ObjectId& id : ids) {
    content += id.get_bytes();
  }
  create_directories_durably(get_lease_directory(store));
  {
    const File lock = lock_directory(get_lease_directory(store), LockMode::shared);
    write_file(get_lease_directory(store) / *name, content);
  }
  store.refresh();
}

LeasedObjects::LeasedObjects(const ObjectStore& store) {
  try {
    create_directories_durably(get_lease_directory(store));
  } catch (const Error&) {
    if (!exists(get_lease_directory(store))) {
      return;  // As on a full disk, where no lease can be granted either.
    }
  }
  lock_ = lock_directory(get_lease_directory(store), LockMode::exclusive);
  const size_t hash_size = git::get_hash_size(store.get_algorithm());
  for (const Path& path : list_directory(get_lease_directory(store))) {
    if (!is_lease_live(path)) {
      remove_file(path);
      continue;
    }
    const Bytes content = read_file(path);
    for (size_t offset = 0; offset + hash_size <= content.size(); offset += hash_size) {
      ids_.emplace_back(store.get_algorithm(), &content[offset]);
    }
  }
}

bool LeasedObjects::is_pack_leased(const Pack& pack) const {
  return std::ranges::any_of(ids_, [&](const git::ObjectId& id) {
    return pack.get_index().find_position(id).has_value();
  });
}

}  // namespace weir::client
