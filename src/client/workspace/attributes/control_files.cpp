#include "client/workspace/attributes/control_files.h"

#include <algorithm>
#include <array>
#include <future>

#include "client/location/nested_mounts.h"
#include "client/store/paths.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::array kControlFileNames = {".gitattributes", ".gitignore", ".gitmodules"};
// A search reads every directory, which a file monitor saves Git from.
constexpr std::chrono::seconds kPipeSearchDelay{3};
constexpr std::chrono::milliseconds kPipePollInterval{10};

[[noreturn]] void refuse_special_file(const std::string& path) {
  throw Error(ErrorCode::conflict,
              "{} is a pipe, socket or device, which Git cannot read; remove it", quote_text(path));
}

void check_control_file(const Path& work_tree, const std::string& path, SpecialFileAction action) {
  if (try_get_entry_type(work_tree / path) != FileType::other) {
    return;
  }
  const std::optional<Directory> parent =
      Directory::open_root(work_tree).open_below(get_parent_prefix(path));
  if (!parent) {
    return;  // The path leads through a link.
  }
  if (action == SpecialFileAction::refuse) {
    refuse_special_file(path);
  }
  parent->remove_file(get_base_name(path).data());
}

// Visits each of `paths` that has the name of a control file, and each such entry below them that
// is no regular file or link.
void visit_control_names(const Path& work_tree, std::vector<std::string> paths,
                         absl::FunctionRef<void(const std::string&)> visit,
                         absl::FunctionRef<bool()> is_cancelled) {
  if (paths.empty()) {
    return;
  }
  const NestedMounts mounts(work_tree);
  while (!paths.empty() && !is_cancelled()) {
    const std::string path = std::move(paths.back());
    paths.pop_back();
    const std::string_view name = get_base_name(path);
    if (std::ranges::count(kControlFileNames, name) > 0) {
      visit(path);
    }
    if (name == ".git" || std::ranges::count(mounts.get_paths(), path) > 0 ||
        try_get_entry_type(work_tree / path) != FileType::directory) {
      continue;
    }
    std::error_code error;
    for (std::filesystem::directory_iterator entry(work_tree / path, error), end; entry != end;
         entry.increment(error)) {
      if (!entry->is_symlink(error) && !entry->is_regular_file(error)) {
        paths.push_back(join_path(path, Path(entry->path()).filename().string()));
      }
    }
  }
}

}  // namespace

void check_control_files(const Path& work_tree, std::span<const std::string_view> prefixes,
                         SpecialFileAction action) {
  for (const std::string_view prefix : prefixes) {
    for (const char* name : kControlFileNames) {
      check_control_file(work_tree, std::string(prefix) + name, action);
    }
  }
}

void check_control_files_above(const Path& work_tree, std::string_view path,
                               SpecialFileAction action) {
  do {
    path = get_parent_prefix(path);
    check_control_files(work_tree, {&path, 1}, action);
  } while (!path.empty());
}

void check_control_files_below(const Path& work_tree, std::vector<std::string> paths,
                               SpecialFileAction action) {
  visit_control_names(
      work_tree, std::move(paths),
      [&](const std::string& path) { check_control_file(work_tree, path, action); },
      [] { return false; });
}

void run_with_pipe_check(const Path& work_tree, absl::FunctionRef<void()> run_git_command) {
  std::future<void> result = std::async(std::launch::async, run_git_command);
  const auto has_ended = [&](std::chrono::milliseconds timeout) {
    return result.wait_for(timeout) == std::future_status::ready;
  };
  std::vector<std::string> paths;
  if (!has_ended(kPipeSearchDelay)) {
    visit_control_names(
        work_tree, {""}, [&](const std::string& path) { paths.push_back(path); },
        [&] { return has_ended({}); });
  }
  // Git does not open a pipe in an ignored directory, so only one with a reader is an error.
  std::optional<std::string> opened_path;
  while (!paths.empty() && !has_ended(kPipePollInterval)) {
    for (const std::string& path : paths) {
      if (try_wake_pipe_readers(work_tree / path)) {
        opened_path = path;
      }
    }
  }
  if (opened_path) {
    refuse_special_file(*opened_path);
  }
  result.get();
}

}  // namespace weir::client
