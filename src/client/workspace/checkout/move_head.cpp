#include "client/workspace/checkout/move_head.h"

#include "client/workspace/history/special_refs.h"
#include "client/workspace/history/tracking.h"

namespace weir::client {
namespace {

void set_upstream_of_new_branch(const LocalRepository& repository, const std::string& branch) {
  const Config& config = repository.get_config();
  const std::string mode = config.get_string("branch.autoSetupMerge").value_or("true");
  const bool has_upstream = get_branch_setting(repository, branch, "remote") &&
                            get_branch_setting(repository, branch, "merge");
  if (try_parse_config_bool(mode) != false && mode != "inherit" && !has_upstream &&
      find_upstream(repository, branch) == branch &&
      !is_excluded(read_fetch_refspecs(repository), branch)) {
    update_config(repository.get_directory(),
                  get_upstream_settings(config, repository.get_remote_name(), branch));
  }
}

}  // namespace

void move_head(const LocalRepository& repository, const Head& old_head,
               const CheckoutTarget& target) {
  const RefStore& refs = repository.get_refs();
  const auto& [branch, commit] = target.head;
  const auto get_name = [](const Head& head) {
    return head.branch ? head.branch->substr(kBranchPrefix.size()) : head.commit->to_hex();
  };
  // `git checkout -` parses this form.
  const std::string message =
      fmt::format("checkout: moving from {} to {}", get_name(old_head), get_name(target.head));
  if (branch && refs.resolve(*branch) != commit) {
    // These precede the update, after which no command repeats them.
    if (target.branch_base) {
      write_orig_head(repository, *target.branch_base);
    } else {
      set_upstream_of_new_branch(repository, *branch);
    }
    const git::ObjectId base =
        target.branch_base.value_or(git::ObjectId(repository.get_algorithm()));
    refs.update({{*branch, *commit, base}}, fmt::format("weir: moving to {}", *commit));
  }
  if (repository.read_head() == target.head) {
    return;
  }
  if (branch) {
    refs.set_symbolic("HEAD", *branch, message);
  } else {
    refs.update({{"HEAD", *commit}}, message);
  }
}

}  // namespace weir::client
