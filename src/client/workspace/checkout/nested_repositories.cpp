#include "client/workspace/checkout/nested_repositories.h"

#include "client/store/staged_file.h"
#include "client/workspace/files/directory.h"
#include "util/text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

constexpr char kReplacedDirectoryName[] = "weir-replaced-submodules";
constexpr size_t kReplacedNameRandomBytes = 6;

}  // namespace

Path set_repository_aside(const GitDirectory& workspace, const Path& git_dir) {
  Path destination = workspace.git_dir / kReplacedDirectoryName /
                     encode_hex(generate_random_bytes(kReplacedNameRandomBytes));
  create_directories_durably(destination.parent_path());
  std::error_code error;
  fs::rename(git_dir, destination, error);
  if (error) {  // It is in a mount.
    fs::copy(git_dir, destination, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    Directory::open_root(destination).sync_file_system();
    Directory::open_root(git_dir.parent_path()).remove_recursively(git_dir.filename().c_str());
  } else {
    sync_directory(destination.parent_path());
  }
  return destination;
}

void set_nested_repositories_aside(const GitDirectory& workspace, std::string_view path,
                                   Progress& progress) {
  const auto status = Directory::open_root(workspace.work_tree).get_status_below(path);
  if (!status || !S_ISDIR(status->st_mode)) {
    return;
  }
  std::vector<Path> pending = {workspace.work_tree / path};
  while (!pending.empty()) {
    const Path directory = std::move(pending.back());
    pending.pop_back();
    grant_owner_access(directory);
    if (directory.filename() == ".git") {
      progress.warn(fmt::format("the checkout removes {}, whose repository is now at {}",
                                quote_text(directory.parent_path().native()),
                                quote_text(set_repository_aside(workspace, directory).native())));
      continue;
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (!entry.is_symlink() && entry.is_directory()) {
        pending.push_back(entry.path());
      }
    }
  }
}

void grant_owner_access(const Path& path) {
  std::error_code ignored;
  const fs::file_status status = fs::symlink_status(path, ignored);
  if (is_directory(status) &&
      (status.permissions() & fs::perms::owner_all) != fs::perms::owner_all) {
    fs::permissions(path, fs::perms::owner_all, fs::perm_options::add, ignored);
  }
}

}  // namespace weir::client
