#include "client/store/config_backup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "client/store/lock_file.h"
#include "platform/environment.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "platform/process.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kBlockBytes = 4 * kKibibyte;
constexpr std::string_view kOmissionComment = "# weir omitted a credential here.\n";

std::array<Path, 2> list_config_paths(const GitDirectory& directory) {
  return {directory.common_dir / "config", directory.git_dir / "config.worktree"};
}

// The backup is the result of read_boot_line(), followed by the file's content.
Path get_backup_path(const Path& path) {
  return path.parent_path() / ("weir-saved-" + path.filename().string());
}

Bytes read_first_line(const Path& path) {
  const Bytes content = read_file_if_exists(path).value_or("");
  return content.substr(0, content.find('\n'));
}

Bytes read_boot_line() {
  return read_boot_id() + '\n';
}

bool is_certainly_damaged(const Path& path, ByteView content) {
  return content.find('\0') != ByteView::npos || (content.empty() && path.filename() == "config");
}

// Whether `line` has an HTTP URL with a user, which may be a token, or any URL with a password.
bool has_url_credential(std::string_view line) {
  const size_t separator = line.find("://");
  return line.find('@', line.find("://", line.find("http"))) != line.npos ||
         (separator != line.npos && line.find('@', line.find(':', separator + 1)) != line.npos);
}

bool may_hold_credential(const Bytes& content) {
  const std::string text = absl::StrReplaceAll(absl::AsciiStrToLower(content), {{"\\\n", ""}});
  return std::ranges::any_of(split_trimmed_lines(text), [](std::string_view line) {
    // A section header may have the name of a branch.
    const size_t key_start = line.starts_with('[') ? line.rfind(']') + 1 : 0;
    const std::string_view key = line.substr(key_start, line.find('=', key_start) - key_start);
    const auto is_in_key = [&](const char* word) { return key.find(word) != key.npos; };
    const auto is_in_line = [&](const char* word) { return line.find(word) != line.npos; };
    // A proxy needs no scheme, and a command, such as a credential helper, may have assignments.
    return has_url_credential(line) || (is_in_key("proxy") && is_in_line("@")) ||
           std::ranges::any_of(std::array{"extraheader", "pass", "token", "secret"}, is_in_key) ||
           std::ranges::any_of(std::array{"password=", "token=", "secret=", "sshpass"}, is_in_line);
  });
}

// Removes the user and the password of each URL in `line`.
Bytes remove_url_users(Bytes line) {
  constexpr std::string_view kSeparator = "://";
  for (size_t start = line.find(kSeparator); start != line.npos;
       start = line.find(kSeparator, start)) {
    start += kSeparator.size();
    const size_t end = line.rfind('@', line.find_first_of("/ \t\"\n", start));
    if (end != line.npos && end >= start) {
      line.erase(start, end + 1 - start);
    }
  }
  return line;
}

// Returns the substitute of a `line` that may hold a credential, which is valid in its place.
Bytes redact_line(const Bytes& line) {
  Bytes redacted = remove_url_users(line);
  if (!may_hold_credential(redacted)) {
    return redacted;
  }
  // The later keys of a section must not join the previous one.
  if (const size_t start = redacted.find_first_not_of(" \t"); redacted[start] == '[') {
    const size_t last_quote = redacted.find('"') < redacted.find(']') ? redacted.find("\"]") : 0;
    const Bytes header = redacted.substr(0, redacted.find(']', last_quote)) + "]\n";
    return may_hold_credential(header) ? "[weir-omitted]\n" : header;
  }
  return "";
}

Bytes redact_credentials(const Bytes& content) {
  if (!may_hold_credential(content)) {
    return content;
  }
  Bytes result;
  const std::vector<Bytes> lines = absl::StrSplit(content, '\n');
  for (size_t index = 0; index < lines.size(); ++index) {
    Bytes line = lines[index];
    // An odd number of backslashes continues the line.
    while (index + 1 < lines.size() && (line.size() - line.find_last_not_of('\\')) % 2 == 0) {
      line.pop_back();
      line += lines[++index];
    }
    line += index + 1 < lines.size() ? "\n" : "";
    result += may_hold_credential(line) ? Bytes(kOmissionComment) + redact_line(line) : line;
  }
  return result;
}

void back_up_file(const GitDirectory& directory, const Path& path) {
  const Path backup_path = get_backup_path(path);
  const std::optional<Bytes> content = read_file_if_exists(path);
  if (!content) {
    if (std::error_code absent; exists(backup_path, absent)) {
      remove_file(backup_path);
    }
    return;
  }
  const Bytes backup = read_boot_line() + redact_credentials(*content);
  if (!is_certainly_damaged(path, *content) && read_file_if_exists(backup_path) != backup) {
    directory.check_not_moved();
    StagedFile staged(directory.get_weir_directory() / "locks", kPrivatePermissions);
    staged.get_file().write(backup);
    staged.get_file().sync();
    staged.rename_to(backup_path);
    sync_directory(path.parent_path());
  }
}

// Returns the content of the backup if the file at `path` is damaged.
std::optional<Bytes> find_replacement(const Path& path) {
  if (const auto status = try_get_file_status(path); !status || !is_owned_by_user(*status)) {
    return std::nullopt;
  }
  const Bytes content = read_file(path);
  const bool is_damaged = is_certainly_damaged(path, content);
  const std::optional<Bytes> backup = is_damaged || content.size() % kBlockBytes == 0
                                          ? read_file_if_exists(get_backup_path(path))
                                          : std::nullopt;
  if (!backup) {
    return std::nullopt;
  }
  Bytes saved = backup->substr(backup->find('\n') + 1);
  const bool is_truncated = !is_damaged && redact_credentials(content).size() < saved.size() &&
                            !backup->starts_with(read_boot_line());
  return is_damaged || is_truncated ? std::optional(std::move(saved)) : std::nullopt;
}

void restore_file(const GitDirectory& directory, const Path& path) {
  if (!find_replacement(path)) {
    return;
  }
  remove_stale_locks(directory);
  LockSet locks(directory);
  locks.acquire(path);
  if (const std::optional<Bytes> content = find_replacement(path)) {
    const Path damaged_path = path.string() + ".damaged";
    write_file(damaged_path, read_file(path), kPrivatePermissions);
    locks.replace_file(path, *content);
    back_up_file(directory, path);
    fmt::print(
        stderr,
        "weir: warning: {} was damaged, as by a power loss, and was restored as the last "
        "weir command saw it; repeat any later change{}. The damaged file is {}\n",
        quote_text(path.string()),
        content->find(kOmissionComment) == Bytes::npos ? "" : ", and add its credentials again",
        quote_text(damaged_path.string()));
  }
}

}  // namespace

void back_up_config(const GitDirectory& directory) {
  for (const Path& path : list_config_paths(directory)) {
    try {
      back_up_file(directory, path);
    } catch (const Error&) {
      continue;  // A full or read-only disk must not fail the command. The next one repeats this.
    }
  }
}

void restore_damaged_config(const Path& git_dir) {
  try {
    const Bytes common_dir = read_first_line(git_dir / "commondir");
    const GitDirectory directory{.git_dir = git_dir,
                                 .common_dir = common_dir.empty() ? git_dir : git_dir / common_dir};
    for (const Path& path : list_config_paths(directory)) {
      restore_file(directory, path);
    }
  } catch (const Error&) {
    return;  // Opening the repository reports what is wrong with it.
  }
}

void restore_damaged_config_above(const Path& start_directory) {
  constexpr std::string_view kGitFilePrefix = "gitdir: ";
  std::error_code error;
  Path directory = start_directory;
  while (!exists(directory / ".git", error) && directory.has_relative_path()) {
    directory = directory.parent_path();
  }
  const Path entry = directory / ".git";
  if (find_environment_variable("GIT_DIR") || !is_readable(entry)) {
    return;
  }
  if (is_directory(entry, error)) {
    restore_damaged_config(entry);
  } else if (const Bytes line = is_regular_file(entry, error) ? read_first_line(entry) : "";
             line.starts_with(kGitFilePrefix)) {
    restore_damaged_config(directory / line.substr(kGitFilePrefix.size()));
  }
}

}  // namespace weir::client
