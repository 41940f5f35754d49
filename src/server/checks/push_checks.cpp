#include "server/checks/push_checks.h"

#include "replication/model/refs.h"
#include "server/checks/path_check.h"
#include "server/checks/rule_check.h"
#include "server/checks/state_size_check.h"
#include "util/clock.h"

namespace weir::server {

void PushChecks::check_updates(std::span<CheckedUpdate> updates) {
  using proto::Rule;
  const bool is_submit = context_.submit_base.has_value();
  for (CheckedUpdate& checked : updates) {
    if (checked.refusal.empty()) {
      checked.refusal =
          check_access(context_.state, context_.repository, context_.rules,
                       is_submit ? Rule::SUBMIT : Rule::PUSH, context_.author, checked.update.name);
    }
    if (checked.refusal.empty() && !is_submit) {
      checked.refusal = check_protection(context_, checked.update, options_.is_import);
    }
  }
  check_state_size(context_.state, updates);
  if (!options_.is_import) {
    check_file_sizes(context_, updates);
  }
  // The first push is an import too. A submit's paths are checked on the tree that it lands on.
  if (find_rule(context_.rules, Rule::PORTABLE_PATHS) != nullptr && !options_.is_import &&
      has_refs(context_.state, context_.repository.id) && !is_submit) {
    check_portable_paths(context_, updates);
  }
  lock_check_.check_updates(updates);
}

replication::CommitPush PushChecks::make_command(std::span<const CheckedUpdate> updates) const {
  replication::CommitPush command{{.repository_id = context_.repository.id,
                                   .epoch = context_.repository.epoch,
                                   .author = std::string(context_.author),
                                   .unix_time = static_cast<uint64_t>(get_unix_time())}};
  for (const CheckedUpdate& checked : updates) {
    if (checked.refusal.empty()) {
      command.push.updates.push_back(checked.update);
    }
  }
  // A push that is refused in part keeps its locks.
  if (command.push.updates.size() == updates.size()) {
    command.push.released_lock_ids = lock_check_.list_released_locks(options_);
  }
  lock_check_.add_to_command(command);
  command.details.set_policy_checksum(
      compute_policy_checksum(context_.state, context_.repository, context_.author));
  return command;
}

}  // namespace weir::server
