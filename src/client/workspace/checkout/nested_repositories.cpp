#include "client/workspace/checkout/nested_repositories.h"

#include <absl/cleanup/cleanup.h>

#include <climits>

#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "platform/directory.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "platform/random.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kReplacedDirectoryName[] = "weir-replaced-submodules";
constexpr size_t kMaxShortPathBytes = 2048;
constexpr size_t kReplacedNameRandomBytes = 6;

// Returns a path of the entry `name` of `parent` that is well below the system's limit at any
// depth.
Path get_short_path(const GitDirectory& workspace, const Directory& parent,
                    const std::string& name) {
  const Path path = workspace.work_tree / parent.get_prefix() / name;
  return path.string().size() < kMaxShortPathBytes ? path : parent.get_short_path() / name;
}

bool is_bare_repository(const Directory& directory) {
  return directory.get_status("HEAD") && directory.get_status("objects") &&
         directory.get_status("refs");
}

void set_repositories_aside_below(const GitDirectory& workspace, const Directory& parent,
                                  const std::string& name, Progress& progress) {
  const std::optional<FileStatus> status = parent.get_status(name.c_str());
  if (!status || !status->is_directory()) {
    return;
  }
  const Path short_path = get_short_path(workspace, parent, name);
  grant_owner_access(short_path);
  const std::optional<Directory> directory = parent.open_below(name + '/');
  if (!directory) {
    return;
  }
  if (name == ".git" || is_bare_repository(*directory)) {
    const Path removed_path =
        workspace.work_tree /
        strip_trailing_slash((name == ".git" ? parent : *directory).get_prefix());
    progress.warn(fmt::format("the checkout removes {}, whose repository is now at {}",
                              quote_text(removed_path.string()),
                              quote_text(set_repository_aside(workspace, short_path).string())));
    return;
  }
  for (const std::string& child : directory->list_names()) {
    set_repositories_aside_below(workspace, *directory, child, progress);
  }
}

}  // namespace

Path set_repository_aside(const GitDirectory& workspace, const Path& git_dir) {
  Path destination = workspace.git_dir / kReplacedDirectoryName /
                     encode_hex(generate_random_bytes(kReplacedNameRandomBytes));
  create_directories_durably(destination.parent_path());
  if (!try_move_entry(git_dir, destination)) {  // It is in a mount.
    absl::Cleanup remove_partial_copy = [&] { try_remove_tree(destination); };
    copy_tree(git_dir, destination);
    Directory::open_root(destination.parent_path()).sync_file_system();
    std::move(remove_partial_copy).Cancel();
    Directory::open_root(git_dir.parent_path()).remove_recursively(git_dir.filename().c_str());
  } else {
    sync_directory(destination.parent_path());
  }
  return destination;
}

void set_nested_repositories_aside(const GitDirectory& workspace, std::string_view path,
                                   Progress& progress) {
  if (const auto parent =
          Directory::open_root(workspace.work_tree).open_below(get_parent_prefix(path))) {
    set_repositories_aside_below(workspace, *parent, std::string(get_base_name(path)), progress);
  }
}

}  // namespace weir::client
