#include "client/sources/site_file.h"

#include "client/store/staged_file.h"
#include "util/schema.h"

namespace weir::client {

Path get_site_file_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "site";
}

proto::SiteRecord read_site_file(const Path& path) {
  try {
    return parse_message<proto::SiteRecord>(read_file(path));
  } catch (const Error&) {
    return {};
  }
}

void update_site_file(const Path& path, proto::SiteRecord update) {
  const proto::SiteRecord old_record = read_site_file(path);
  if (old_record.name() == update.name()) {
    if (update.node_bytes() + update.host_bytes() == 0) {
      return;
    }
    update.set_node_bytes(old_record.node_bytes() + update.node_bytes());
    update.set_host_bytes(old_record.host_bytes() + update.host_bytes());
  }
  try {
    StagedFile staged(path.parent_path());
    staged.get_file().write(update.SerializeAsString());
    staged.rename_to(path);
  } catch (const Error&) {
    return;  // The workspace may be read-only, or may have moved.
  }
}

}  // namespace weir::client
