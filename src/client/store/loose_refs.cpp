#include "client/store/loose_refs.h"

#include <absl/container/flat_hash_map.h>

#include "client/store/packed_refs.h"
#include "client/store/staged_file.h"
#include "git/ref_name.h"
#include "platform/capabilities.h"
#include "platform/file_names.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

const Path& get_base_directory(const GitDirectory& directory, std::string_view name) {
  return is_per_worktree_ref(name) ? directory.git_dir : directory.common_dir;
}

void collect_names(const Path& common_dir, const std::string& parent, std::string_view prefix,
                   std::set<std::string, std::less<>>& names) {
  for (const Path& path : list_directory(common_dir / parent)) {
    const std::string name = parent + path.filename().string();
    if (!name.starts_with(prefix) && !prefix.starts_with(name + '/')) {
      continue;
    }
    if (std::error_code error; std::filesystem::is_directory(path, error)) {
      collect_names(common_dir, name + '/', prefix, names);
    } else if (name.starts_with(prefix) && git::is_valid_ref_name(name)) {
      names.insert(name);
    }
  }
}

// The file of refs/heads/feature/b is in refs/heads/Feature if that directory existed first.
void apply_packed_spelling(const GitDirectory& directory, std::string_view prefix,
                           std::set<std::string, std::less<>>& names) {
  const PackedRefs packed(directory);
  absl::flat_hash_map<std::string, std::string> unpacked_names;  // By folded name.
  for (const std::string& name : names) {
    if (!packed.find(name)) {
      unpacked_names.emplace(fold_path_case(name), name);
    }
  }
  packed.for_each(prefix, [&](std::string_view name, const git::ObjectId& /*id*/) {
    if (const auto entry = unpacked_names.extract(fold_path_case(name))) {
      names.erase(entry.mapped());
      names.emplace(name);
    }
  });
}

void remove_empty_directories(const Path& path) {
  for (const Path& child : list_directory(path)) {
    remove_empty_directories(child);
  }
  try_remove_empty_directory(path);
}

}  // namespace

bool is_local_ref_name(std::string_view name) {
  return git::is_valid_ref_name(name) ||
         (name.ends_with("HEAD") &&
          name.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_") == name.npos);
}

bool is_per_worktree_ref(std::string_view name) {
  return !name.starts_with("refs/") || name.starts_with("refs/bisect/") ||
         name.starts_with("refs/worktree/") || name.starts_with("refs/rewritten/");
}

Path get_reflog_path(const GitDirectory& directory, std::string_view name) {
  return get_base_directory(directory, name) / "logs" / name;
}

Path get_loose_ref_path(const GitDirectory& directory, std::string_view name) {
  return get_base_directory(directory, name) / name;
}

std::optional<LooseRef> read_loose_ref(const GitDirectory& directory, std::string_view name) {
  const Path path = get_loose_ref_path(directory, name);
  std::error_code error;
  // Git writes a symbolic ref in this form under core.preferSymlinkRefs.
  if (const std::string target = try_read_symbolic_link(path).value_or("");
      git::is_valid_ref_name(target)) {
    return LooseRef{.target = target};
  }
  const auto content = is_regular_file(path, error) ? read_file_if_exists(path) : std::nullopt;
  if (!content) {
    return std::nullopt;
  }
  constexpr std::string_view kSymbolicPrefix = "ref: ";
  const size_t start = content->starts_with(kSymbolicPrefix) ? kSymbolicPrefix.size() : 0;
  const std::string word = content->substr(start, content->find_first_of(" \t\r\n", start) - start);
  if (start > 0 && is_local_ref_name(word)) {
    return LooseRef{.target = word};
  }
  const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(word);
  if (!id || id->get_algorithm() != directory.algorithm) {
    throw Error(ErrorCode::corruption, "the ref file {} is malformed", quote_text(path.string()));
  }
  return LooseRef{.id = *id};
}

std::set<std::string, std::less<>> list_loose_refs(const GitDirectory& directory,
                                                   std::string_view prefix) {
  std::set<std::string, std::less<>> names;
  collect_names(directory.common_dir, "refs/", prefix, names);
  if (!get_system_capabilities().accepts_all_names) {
    apply_packed_spelling(directory, prefix, names);
  }
  return names;
}

void remove_blocking_directories(const GitDirectory& directory, std::string_view name) {
  remove_empty_directories(get_loose_ref_path(directory, name));
  remove_empty_directories(get_reflog_path(directory, name));
}

}  // namespace weir::client
