#include "client/commands/editing/reverted_copies.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/store/paths.h"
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

// Creates `destination` with the content of the file or link `source`. It is writable and
// durable.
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
  output.sync();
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

RevertedCopy CopyWriter::allocate_copy(const std::string& path) {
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
  RevertedCopy copy{number_, path, root / std::to_string(number_) / path};
  create_directories_durably(copy.location.parent_path());
  return copy;
}

std::optional<RevertedCopy> CopyWriter::move_file(const Directory& root, const std::string& path) {
  const std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
  const std::string name(get_base_name(path));
  const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
  if (!status || !(status->is_regular_file() || status->is_link())) {
    return std::nullopt;
  }
  RevertedCopy copy = allocate_copy(path);
  if (try_move_entry(parent->get_short_path() / name, copy.location)) {
    sync_directory(copy.location.parent_path());
  } else {
    move_across_file_systems(*parent, copy);
  }
  parent->sync();
  return copy;
}

RevertedCopy CopyWriter::adopt_file(const std::string& path, const Path& source) {
  RevertedCopy copy = allocate_copy(path);
  move_entry(Directory::open_root(source.parent_path()), source.filename().string(), copy.location);
  return copy;
}

void CopyWriter::recover_temporary_files(const Directory& root, const std::string& path) {
  if (const std::optional<Directory> parent = root.open_below(get_parent_prefix(path))) {
    parent->remove_file(make_incoming_name(path).c_str());
    if (const std::string name = make_outgoing_name(path); parent->get_status(name.c_str())) {
      move_entry(*parent, name, allocate_copy(path).location);
    }
    parent->sync();
  }
}

bool install_file(const Directory& root, const std::string& path, const Path& source,
                  SourceUse use) {
  const std::optional<Directory> parent = root.create_below(get_parent_prefix(path));
  if (!parent) {
    return false;
  }
  const std::string temporary_name = make_incoming_name(path);
  const Path temporary_path = parent->get_short_path() / temporary_name;
  const absl::Cleanup remove_temporary_file = [&] {
    parent->try_remove_file(temporary_name.c_str());
  };
  if (use == SourceUse::consume && try_move_entry(source, temporary_path)) {
    parent->sync_file(temporary_name.c_str());
  } else {
    duplicate_entry(source, temporary_path);
  }
  const std::string name(get_base_name(path));
  const RenameResult result = parent->rename_entry(temporary_name.c_str(), name.c_str());
  parent->sync();
  return result == RenameResult::renamed;
}

}  // namespace weir::client
