// A workspace's file `weir/site`, from which `weir status` shows its site. It holds statistics
// only: it is not synced, concurrent commands may lose each other's update, and damage resets it.

#pragma once

#include "client/sources/site_file.pb.h"
#include "client/store/git_directory.h"

namespace weir::client {

Path get_site_file_path(const GitDirectory& directory);

// Returns an empty record if the file is absent or damaged.
proto::SiteRecord read_site_file(const Path& path);

// Sets the name of `update`, and adds its bytes to those of the same site. It ignores a failure.
void update_site_file(const Path& path, proto::SiteRecord update);

}  // namespace weir::client
