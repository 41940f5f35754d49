#include "client/workspace/checkout/move_head.h"

namespace weir::client {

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
