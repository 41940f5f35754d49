#include "client/store/linux/git_workarounds.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "platform/child_process.h"
#include "platform/linux/process_info.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

using GitVersion = std::array<uint64_t, 3>;

constexpr GitVersion kFirstGitWithFixedDiff = {2, 42, 1};
constexpr GitVersion kFirstGitWithFixedReset = {2, 54, 0};
constexpr std::string_view kDashedPrefix = "git-";
// The options of git(1) whose value may be the next word. Git takes no abbreviation of them.
constexpr std::array<std::string_view, 9> kOptionsWithValue = {
    "-C",         "-c",          "--attr-source",  "--config-env",
    "--git-dir",  "--namespace", "--shallow-file", "--super-prefix",
    "--work-tree"};
constexpr std::array<std::string_view, 12> kTreeWritingCommands = {
    "am",     "checkout", "cherry-pick", "commit", "merge",  "read-tree",
    "rebase", "reset",    "revert",      "stash",  "switch", "write-tree"};
// Long-running commands that lock nothing but the ref of a textconv cache. A lazy fetch or a driver
// is another process.
constexpr std::array<std::string_view, 11> kLockFreeCommands = {"blame",
                                                                "cat-file",
                                                                "check-attr",
                                                                "check-ignore",
                                                                "credential-cache--daemon",
                                                                "fsmonitor--daemon",
                                                                "grep",
                                                                "log",
                                                                "rev-list",
                                                                "shortlog",
                                                                "show"};
// A remote helper is a child of `git remote-weir`, which is a child of `git fetch`.
constexpr int kMaxAncestorCount = 4;

struct GitCommandLine {
  std::string command;             // Never an alias, since Git runs one as a new process.
  std::vector<std::string> words;  // Between the command and "--".
  std::vector<std::string> paths;  // From "--" on.

  // Whether a word is the long option `name` or a prefix of it, with or without a value. Git fails
  // if the prefix is ambiguous.
  bool has_option(std::string_view name) const {
    return std::ranges::any_of(words, [&](std::string_view word) {
      return word.starts_with("--") && name.starts_with(word.substr(0, word.find('=')));
    });
  }
};

// The command is empty unless `pid` is Git.
GitCommandLine read_command_line(pid_t pid) {
  const std::vector<std::string> words = read_process_arguments(std::to_string(pid));
  if (words.empty() || !is_git_process(pid)) {
    return {};
  }
  // A wrapper may have renamed the program, as to git.real or git-2.39.
  const std::string program = Path(words.front()).filename();
  const bool is_dashed =
      program.starts_with(kDashedPrefix) && std::islower(program[kDashedPrefix.size()]) != 0;
  size_t index = is_dashed ? 0 : 1;
  while (!is_dashed && index < words.size() && words[index].starts_with('-')) {
    index += 1 + std::ranges::count(kOptionsWithValue, words[index]);
  }
  if (index >= words.size()) {
    return {};
  }
  const auto first = words.begin() + static_cast<ptrdiff_t>(index) + 1;
  const auto separator = std::find(first, words.end(), "--");
  return {is_dashed ? program.substr(kDashedPrefix.size()) : words[index],
          {first, separator},
          {separator, words.end()}};
}

// Returns zeros if it cannot be read.
GitVersion read_git_version(pid_t pid) {
  constexpr std::string_view kPrefix = "git version ";
  Bytes output;
  try {
    output = run_process({.arguments = {fmt::format("/proc/{}/exe", pid), "version"}}).output;
  } catch (const Error&) {
    return {};
  }
  const std::vector<std::string> parts =
      absl::StrSplit(absl::ClippedSubstr(output, kPrefix.size()), absl::ByAnyChar(". \n"));
  GitVersion version{};
  for (size_t index = 0; index < std::min(version.size(), parts.size()); ++index) {
    version.at(index) = parse_unsigned(parts[index]).value_or(0);
  }
  return version;
}

// Whether `word` is an option of `git diff` that is known to name no tree and take no next word.
bool is_diff_output_option(std::string_view word) {
  constexpr std::array<std::string_view, 5> kOptions = {"--name-only", "--no-relative",
                                                        "--no-renames", "-O/dev/null", "-z"};
  return std::ranges::count(kOptions, word) > 0 || word.starts_with("--diff-filter=") ||
         word.starts_with("--ignore-submodules=");
}

}  // namespace

bool is_git_process(pid_t pid) {
  const Bytes name = read_process_file(std::to_string(pid), "comm");
  return (name == "git\n" || name.starts_with(kDashedPrefix) || name.starts_with("git.")) &&
         !name.starts_with("git-remote-");
}

bool is_git_commit_process(pid_t pid) {
  return read_command_line(pid).command == "commit";
}

bool may_commit_from_index_lock(pid_t pid) {
  constexpr std::string_view kFlags[] = {
      "--ahead-behind", "--allow-empty",  "--allow-empty-message",
      "--amend",        "--branch",       "--dry-run",
      "--edit",         "--gpg-sign",     "--long",
      "--null",         "--porcelain",    "--post-rewrite",
      "--quiet",        "--reset-author", "--short",
      "--signoff",      "--status",       "--untracked-files",
      "--verbose",      "--verify"};
  constexpr std::string_view kValueOptions[] = {
      "--author",         "--cleanup",       "--date",   "--file",     "--fixup",  "--message",
      "--reedit-message", "--reuse-message", "--squash", "--template", "--trailer"};
  constexpr std::string_view kShortFlags = "enqsvz";
  constexpr std::string_view kShortValueOptions = "CFcmt";
  const GitCommandLine git = read_command_line(pid);
  if (git.command != "commit") {
    return false;
  }
  for (size_t index = 0; index < git.words.size(); ++index) {
    const std::string_view word = git.words[index];
    if (word.starts_with("--")) {
      const std::string_view name = word.substr(0, word.find('='));
      if (std::ranges::count(kValueOptions, name) > 0) {
        index += name == word ? 1 : 0;
        if (name == "--fixup" && index < git.words.size()) {
          // Git overwrites the colon of "amend:COMMIT" and "reword:COMMIT" with NUL, which splits
          // the word. "reword:" implies --only.
          const std::string_view value =
              name == word ? std::string_view(git.words[index]) : word.substr(name.size() + 1);
          if (value == "reword" || value.starts_with("reword:")) {
            return true;
          }
          if (value == "amend" && index + 1 < git.words.size() &&
              !git.words[index + 1].starts_with('-')) {
            ++index;
          }
        }
      } else if (!name.starts_with("--no-") && std::ranges::count(kFlags, name) == 0) {
        return true;
      }
    } else if (word.size() < 2 || !word.starts_with('-')) {
      return true;
    } else if (const size_t offset = word.find_first_not_of(kShortFlags, 1);
               // -S[KEY] and -u[MODE] end a word.
               offset != std::string_view::npos && word[offset] != 'S' && word[offset] != 'u') {
      if (kShortValueOptions.find(word[offset]) == std::string_view::npos) {
        return true;
      }
      index += offset + 1 == word.size() ? 1 : 0;
    }
  }
  return git.paths.size() > 1;
}

bool may_hold_lock(pid_t pid, std::string_view lock_name) {
  if (!is_git_process(pid)) {
    return false;
  }
  const std::string command = read_command_line(pid).command;
  if (command == "commit-graph") {
    return lock_name.starts_with("commit-graph");
  }
  return std::ranges::count(kLockFreeCommands, command) == 0;
}

AlternateListing choose_alternate_listing(pid_t pid) {
  const GitCommandLine git = read_command_line(pid);
  if (git.command == "fsck" || git.command == "fsck-objects" ||
      (git.command == "cat-file" && git.has_option("--batch-all-objects"))) {
    return AlternateListing::none;
  }
  return std::ranges::count(kTreeWritingCommands, git.command) > 0
             ? AlternateListing::pack
             : AlternateListing::loose_objects;
}

// The other commands refresh the index first. Any other word may name a tree, as --branches does.
bool can_use_file_monitor(pid_t pid) {
  const GitCommandLine git = read_command_line(pid);
  const bool may_compare_tree =
      git.command == "diff-index" ||
      (git.command == "diff" && !std::ranges::all_of(git.words, is_diff_output_option));
  return !may_compare_tree || read_git_version(pid) >= kFirstGitWithFixedDiff;
}

std::optional<std::vector<std::string>> find_unsafe_reset_operands(pid_t pid) {
  constexpr std::array<std::string_view, 6> kOtherModes = {
      "--hard", "--soft", "--merge", "--keep", "--patch", "--pathspec-from-file"};
  GitCommandLine git = read_command_line(pid);
  if (git.command != "reset" || std::ranges::count(git.words, "-p") > 0 ||
      std::ranges::any_of(kOtherModes, [&](auto name) { return git.has_option(name); }) ||
      read_git_version(pid) >= kFirstGitWithFixedReset) {
    return std::nullopt;
  }
  std::erase_if(git.words, [](const std::string& word) { return word.starts_with('-'); });
  git.words.insert(git.words.end(), git.paths.begin(), git.paths.end());
  return std::move(git.words);
}

std::optional<pid_t> find_lazy_fetch_requester() {
  pid_t pid = ::getppid();
  for (int count = 0; count < kMaxAncestorCount && pid != 0; ++count) {
    const bool is_fetch = read_command_line(pid).command == "fetch";
    pid = read_parent_pid(std::to_string(pid));
    if (is_fetch) {
      return is_git_process(pid) ? std::optional(pid) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace weir::client
