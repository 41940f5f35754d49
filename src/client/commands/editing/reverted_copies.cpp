#include "client/commands/editing/reverted_copies.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/store/paths.h"
#include "client/workspace/checkout/file_flusher.h"
#include "util/text.h"

namespace weir::client {
namespace {

Path get_copies_directory(const GitDirectory& directory) {
  return directory.get_weir_directory() / "reverted";
}

std::vector<uint64_t> list_numbers(const GitDirectory& directory) {
  std::vector<uint64_t> numbers;
  for (const Path& path : list_directory(get_copies_directory(directory))) {
    if (const std::optional<uint64_t> number = parse_unsigned(path.filename().string())) {
      numbers.push_back(*number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

// Creates `destination` with the content of the file or link `source`. It is writable, and not
// yet durable.
void duplicate_entry(const Path& source, const Path& destination) {
  if (const std::optional<std::string> target = try_read_symbolic_link(source)) {
    if (!try_create_symbolic_link(*target, destination)) {
      throw Error(ErrorCode::io_failure, "cannot create the link {}",
                  quote_text(destination.string()));
    }
    return;
  }
  File input = File::open(source, OpenMode::read);
  const bool is_executable = get_file_status(input).is_executable();
  File output = File::open(destination, OpenMode::create_new,
                           is_executable ? kExecutablePermissions : kDefaultPermissions);
  if (!try_reflink_file(input, output)) {
    copy_stream(input, output);
  }
}

// The names beside `path` for the content that is leaving it, and for that which is arriving. They
// depend only on the path, so a repeated command finds them.
std::string make_outgoing_name(const std::string& path) {
  return fmt::format(".weir-revert-{:016x}", compute_checksum(path));
}

std::string make_incoming_name(const std::string& path) {
  return fmt::format(".weir-restore-{:016x}", compute_checksum(path));
}

// Moves the file or link `name`, durably, also to another file system. No program may write to it.
void move_entry(const Directory& parent, const std::string& name, const Path& destination) {
  const Path source = parent.get_short_path() / name;
  parent.sync_file(name.c_str());
  if (!try_move_entry(source, destination)) {
    absl::Cleanup remove_partial_file = [&] { try_remove_file(destination); };
    duplicate_entry(source, destination);
    Directory::open_root(destination.parent_path())
        .sync_file(destination.filename().string().c_str());
    std::move(remove_partial_file).Cancel();
  }
  sync_directory(destination.parent_path());
  parent.remove_file(name.c_str());
}

// As in a mount. The rename comes first, so that no save can reach the file that is removed.
void move_across_file_systems(const Directory& parent, const RevertedCopy& copy) {
  const std::string name(get_base_name(copy.path));
  const std::string temporary_name = make_outgoing_name(copy.path);
  if (parent.rename_entry(name.c_str(), temporary_name.c_str()) != RenameResult::renamed) {
    throw Error(ErrorCode::conflict, "{} was moved during the revert", quote_text(name));
  }
  try {
    move_entry(parent, temporary_name, copy.location);
  } catch (const Error&) {
    parent.rename_entry(temporary_name.c_str(), name.c_str());
    throw;
  }
}

// Returns nullopt unless `path` is a file or a link.
std::optional<Directory> find_parent_of_file(const Directory& root, const std::string& path) {
  std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
  const std::string name(get_base_name(path));
  const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
  if (!status || !(status->is_regular_file() || status->is_link())) {
    return std::nullopt;
  }
  return parent;
}

// Puts the content of `source` beside `path`, unless a file is in the way of that directory.
void stage_file(const Directory& root, const std::string& path, const Path& source, SourceUse use) {
  if (const std::optional<Directory> parent = root.create_below(get_parent_prefix(path))) {
    const Path destination = parent->get_short_path() / make_incoming_name(path);
    if (use == SourceUse::keep || !try_move_entry(source, destination)) {
      duplicate_entry(source, destination);
    }
  }
}

}  // namespace

std::vector<RevertedCopy> list_reverted_copies(const GitDirectory& directory) {
  std::vector<RevertedCopy> copies;
  for (const uint64_t number : list_numbers(directory)) {
    const Path root = get_copies_directory(directory) / std::to_string(number);
    for (std::vector<Path> pending = list_directory(root); !pending.empty();) {
      const Path location = std::move(pending.back());
      pending.pop_back();
      if (get_entry_type(location) == FileType::directory) {
        std::ranges::move(list_directory(location), std::back_inserter(pending));
      } else {
        copies.push_back({number, location.lexically_relative(root).string(), location});
      }
    }
  }
  std::ranges::sort(copies, {},
                    [](const RevertedCopy& copy) { return std::tie(copy.number, copy.path); });
  return copies;
}

void flush_reverted_copies(const GitDirectory& directory, const std::vector<std::string>& paths) {
  std::vector<std::string> copy_paths;
  for (const RevertedCopy& copy : list_reverted_copies(directory)) {
    if (std::ranges::binary_search(paths, copy.path)) {
      copy_paths.push_back(join_path(std::to_string(copy.number), copy.path));
    }
  }
  if (!copy_paths.empty()) {
    flush_paths(Directory::open_root(get_copies_directory(directory)), copy_paths,
                directory.git_dir);
  }
}

CopiesByPath CopyWriter::allocate_copies(const std::vector<std::string>& paths) {
  const Path root = get_copies_directory(directory_);
  if (number_ == 0) {
    create_directories_durably(root);
    const std::vector<uint64_t> numbers = list_numbers(directory_);
    number_ = numbers.empty() ? 1 : numbers.back() + 1;
    // Each linked worktree has a WorkspaceLock of its own.
    while (!create_directory(root / std::to_string(number_))) {
      ++number_;
    }
    sync_directory(root);
  }
  const Path number_root = root / std::to_string(number_);
  const Directory number_directory = Directory::open_root(number_root);
  CopiesByPath copies;
  for (const std::string& path : paths) {
    if (!number_directory.create_below(get_parent_prefix(path))) {
      throw Error(ErrorCode::conflict, "another copy is in the way of {}",
                  quote_text((number_root / path).string()));
    }
    copies[path] = {number_, path, number_root / path};
  }
  flush_copies(paths);
  return copies;
}

void CopyWriter::flush_copies(const std::vector<std::string>& paths) const {
  flush_paths(Directory::open_root(get_copies_directory(directory_) / std::to_string(number_)),
              paths, directory_.git_dir);
}

CopiesByPath CopyWriter::move_files(const Directory& root, const std::vector<std::string>& paths) {
  std::vector<std::string> present_paths;
  for (const std::string& path : paths) {
    if (find_parent_of_file(root, path)) {
      present_paths.push_back(path);
    }
  }
  if (present_paths.empty()) {
    return {};
  }
  CopiesByPath copies = allocate_copies(present_paths);
  for (const std::string& path : present_paths) {
    const std::optional<Directory> parent = find_parent_of_file(root, path);
    if (!parent) {
      copies.erase(path);
    } else if (!try_move_entry(parent->get_short_path() / std::string(get_base_name(path)),
                               copies.at(path).location)) {
      move_across_file_systems(*parent, copies.at(path));
    }
  }
  flush_copies(present_paths);
  flush_paths(root, present_paths, directory_.git_dir);
  return copies;
}

CopiesByPath CopyWriter::adopt_files(const Path& source_root,
                                     const std::vector<std::string>& paths) {
  if (paths.empty()) {
    return {};
  }
  // A power loss must not leave an empty file as a copy.
  flush_paths(Directory::open_root(source_root), paths, directory_.git_dir);
  CopiesByPath copies = allocate_copies(paths);
  for (const auto& [path, copy] : copies) {
    if (const Path source = source_root / path; !try_move_entry(source, copy.location)) {
      move_entry(Directory::open_root(source.parent_path()), source.filename().string(),
                 copy.location);
    }
  }
  flush_copies(paths);
  return copies;
}

void CopyWriter::recover_temporary_files(const Directory& root, const std::string& path) {
  if (const std::optional<Directory> parent = root.open_below(get_parent_prefix(path))) {
    parent->remove_file(make_incoming_name(path).c_str());
    if (const std::string name = make_outgoing_name(path); parent->get_status(name.c_str())) {
      move_entry(*parent, name, allocate_copies({path}).at(path).location);
    }
  }
}

std::vector<std::string> install_files(const GitDirectory& directory, const Directory& root,
                                       const std::vector<std::string>& paths,
                                       absl::FunctionRef<Path(const std::string&)> get_source,
                                       SourceUse use) {
  std::vector<std::string> temporary_paths;
  temporary_paths.reserve(paths.size());
  for (const std::string& path : paths) {
    temporary_paths.push_back(std::string(get_parent_prefix(path)) + make_incoming_name(path));
  }
  try {
    run_syncs(paths.size(),
              [&](size_t index) { stage_file(root, paths[index], get_source(paths[index]), use); });
    flush_paths(root, temporary_paths, directory.git_dir);
  } catch (const Error&) {
    for (const std::string& path : paths) {
      if (const std::optional<Directory> parent = root.open_below(get_parent_prefix(path))) {
        parent->try_remove_file(make_incoming_name(path).c_str());
      }
    }
    throw;
  }
  std::vector<std::string> occupied_paths;
  for (const std::string& path : paths) {
    const std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
    const std::string temporary_name = make_incoming_name(path);
    const std::string name(get_base_name(path));
    if (!parent) {
      occupied_paths.push_back(path);
    } else if (parent->rename_entry(temporary_name.c_str(), name.c_str()) !=
               RenameResult::renamed) {
      occupied_paths.push_back(path);
      parent->remove_file(temporary_name.c_str());
    }
  }
  // These are absent now, so only their directories are synced.
  flush_paths(root, temporary_paths, directory.git_dir);
  return occupied_paths;
}

}  // namespace weir::client
