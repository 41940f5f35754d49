#include "client/workspace/checkout/real_working_tree.h"

#include "client/workspace/checkout/checkout.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/files/clean.h"
#include "client/workspace/files/index_edits.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {

CheckoutResult RealWorkingTree::check_out(const CheckoutTarget& target,
                                          const CheckoutOptions& options) {
  repository_.get_directory().check_not_moved();
  if (options.is_forced) {
    // This makes the files that it added tracked, so that the forced checkout removes them.
    try {
      complete_interrupted_checkout();
    } catch (const Error& error) {
      fetcher_.get_progress().warn(
          fmt::format("abandoning the interrupted checkout: {}", error.what()));
      clear_all_stat_data(repository_);
    }
  }
  CheckoutResult result = client::check_out(repository_, fetcher_, target, options);
  if (options.clean_mode != CleanMode::none) {
    const auto index =
        EncodedIndex::read(repository_.get_index_path(), repository_.get_algorithm());
    remove_untracked_files(repository_.get_directory(), options.clean_mode, result.sparse.cone,
                           index, options.flush_mode);
    result.gitlink_paths = index.list_gitlink_paths();
    fetcher_.get_progress().finish_phase("clean");
  }
  return result;
}

void RealWorkingTree::complete_interrupted_checkout() {
  if (const std::optional<CheckoutIntent> intent = read_intent(repository_.get_directory());
      intent && !is_intent_current(repository_, *intent)) {
    clear_all_stat_data(repository_);  // The next call gives that checkout up.
  }
  client::complete_interrupted_checkout(repository_, fetcher_);
}

}  // namespace weir::client
