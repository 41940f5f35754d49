#include "client/store/loose_refs.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/store/config.h"
#include "client/store/staged_file.h"
#include "git/ref_name.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

const Path& get_base_directory(const GitDirectory& directory, std::string_view name) {
  const bool is_per_worktree = !name.starts_with("refs/") || name.starts_with("refs/bisect/") ||
                               name.starts_with("refs/worktree/") ||
                               name.starts_with("refs/rewritten/");
  return is_per_worktree ? directory.git_dir : directory.common_dir;
}

Path get_reflog_path(const GitDirectory& directory, std::string_view name) {
  return get_base_directory(directory, name) / "logs" / name;
}

void collect_names(const Path& common_dir, const std::string& parent, std::string_view prefix,
                   std::set<std::string, std::less<>>& names) {
  for (const Path& path : list_directory(common_dir / parent)) {
    const std::string name = parent + path.filename().native();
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

void remove_empty_directories(const Path& path) {
  for (const Path& child : list_directory(path)) {
    remove_empty_directories(child);
  }
  ::rmdir(path.c_str());
}

}  // namespace

bool is_local_ref_name(std::string_view name) {
  return git::is_valid_ref_name(name) ||
         (name.ends_with("HEAD") &&
          name.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_") == name.npos);
}

Path get_loose_ref_path(const GitDirectory& directory, std::string_view name) {
  return get_base_directory(directory, name) / name;
}

std::optional<LooseRef> read_loose_ref(const GitDirectory& directory, std::string_view name) {
  const Path path = get_loose_ref_path(directory, name);
  std::error_code error;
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
    throw Error(ErrorCode::corruption, "the ref file {} is malformed", quote_text(path.native()));
  }
  return LooseRef{.id = *id};
}

std::set<std::string, std::less<>> list_loose_refs(const GitDirectory& directory,
                                                   std::string_view prefix) {
  std::set<std::string, std::less<>> names;
  collect_names(directory.common_dir, "refs/", prefix, names);
  return names;
}

void remove_loose_ref(const GitDirectory& directory, std::string_view name) {
  remove_blocking_directories(directory, name);
  remove_file(get_reflog_path(directory, name));
  const Path path = get_loose_ref_path(directory, name);
  if (std::error_code error; exists(path, error)) {
    remove_file(path);
    sync_directory(path.parent_path());
  }
}

void remove_blocking_directories(const GitDirectory& directory, std::string_view name) {
  remove_empty_directories(get_loose_ref_path(directory, name));
  remove_empty_directories(get_reflog_path(directory, name));
}

ReflogWriter::ReflogWriter(const GitDirectory& directory, std::string_view message)
    : directory_(directory) {
  const Config config = Config::load(directory);
  line_suffix_ = fmt::format(
      "{} <{}> {} +0000\t{}\n", escape_text(config.get_string("user.name").value_or("weir")),
      escape_text(config.get_string("user.email").value_or("weir@localhost")), get_unix_time(),
      escape_text(message));
}

void ReflogWriter::append(std::string_view name, const git::ObjectId& old_id,
                          const git::ObjectId& new_id) const {
  if (name != "HEAD" && !name.starts_with("refs/heads/") && !name.starts_with("refs/remotes/")) {
    return;
  }
  const Path path = get_reflog_path(directory_, name);
  std::filesystem::create_directories(path.parent_path());
  File::open(path, O_WRONLY | O_CREAT | O_APPEND)
      .write(fmt::format("{} {} {}", old_id, new_id, line_suffix_));
}

}  // namespace weir::client
