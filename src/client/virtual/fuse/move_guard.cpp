#include "client/virtual/fuse/move_guard.h"

#include <absl/strings/str_split.h>

#include <csignal>

#include "client/store/linux/git_workarounds.h"
#include "client/virtual/state/state_storage.h"
#include "platform/linux/process_info.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Returns 0 if the process is unknown.
uint64_t read_start_ticks(pid_t pid) {
  constexpr size_t kStartTimeField = 19;
  return parse_unsigned(read_process_status_field(std::to_string(pid), kStartTimeField))
      .value_or(0);
}

// The value of the option --git-dir, or else of GIT_DIR, or else "".
std::string read_explicit_git_directory(pid_t pid) {
  constexpr std::string_view kOptionPrefix = "--git-dir=";
  constexpr std::string_view kVariablePrefix = "GIT_DIR=";
  const std::vector<std::string> words = read_process_arguments(std::to_string(pid));
  for (size_t index = 1; index < words.size(); ++index) {
    if (words[index - 1] == "--git-dir") {
      return words[index];
    }
    if (words[index].starts_with(kOptionPrefix)) {
      return words[index].substr(kOptionPrefix.size());
    }
  }
  const std::vector<std::string> variables =
      absl::StrSplit(read_process_file(std::to_string(pid), "environ"), '\0');
  for (const std::string& variable : variables) {
    if (variable.starts_with(kVariablePrefix)) {
      return variable.substr(kVariablePrefix.size());
    }
  }
  return {};
}

}  // namespace

void MoveGuard::record_lookup(pid_t pid) {
  if (!is_git_process(pid)) {
    return;
  }
  const FirstLookup lookup{read_start_ticks(pid), monitor_.get_history().move_count};
  const std::scoped_lock lock(mutex_);
  FirstLookup& recorded = lookups_.try_emplace(pid, lookup).first->second;
  if (recorded.start_ticks != lookup.start_ticks) {
    recorded = lookup;
  }
  if (lookups_.size() >= pruning_size_) {
    absl::erase_if(lookups_, [](const auto& entry) { return ::kill(entry.first, 0) != 0; });
    pruning_size_ = 2 * lookups_.size();
  }
}

void MoveGuard::check_removal(pid_t pid) {
  const MoveHistory history = monitor_.get_history();
  if (history.move_count > 0 && is_git_process(pid) && may_have_outdated_path(pid, history)) {
    throw_error_number(ESTALE);
  }
}

bool MoveGuard::may_have_outdated_path(pid_t pid, const MoveHistory& history) {
  const uint64_t start_ticks = read_start_ticks(pid);
  if (start_ticks > history.last_move_ticks) {
    return false;
  }
  if (const std::string path = read_explicit_git_directory(pid);
      path.find(git_directory_name_) != std::string::npos) {
    return start_ticks <= history.previous_move_ticks ||
           !path.starts_with((history.location.parent_path() / git_directory_name_).string());
  }
  const std::scoped_lock lock(mutex_);
  const auto lookup = lookups_.find(pid);
  return lookup != lookups_.end() && lookup->second.start_ticks == start_ticks &&
         lookup->second.move_count != history.move_count;
}

}  // namespace weir::client
