#include "client/fetch/history_fetch.h"

#include <algorithm>

#include "client/fetch/history_transfer.h"
#include "client/fetch/workers.h"

namespace weir::client {
namespace {

constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 32;  // Each holds about 20 MB for its slice.

size_t get_thread_count() {
  return std::clamp(get_core_count(), kMinThreadCount, kMaxThreadCount);
}

}  // namespace

HistoryFetchResult download_reachable_objects(FetchContext& context, ObjectStore& store,
                                              const wire::HistoryRequest& request,
                                              TransferProgress& progress,
                                              const HistoryFetchHooks& hooks) {
  if (request.wants.empty()) {
    return {};
  }
  HistoryPlanOptions options;
  if (RequiredTypes::for_request(request).trees) {
    options.max_inlined_tree_bytes = choose_inlined_tree_bytes(context);
  }
  const IncomingPacks incoming(store);
  HistoryFetchResult result;
  bool has_plan = false;
  const auto transfer = [&](bool is_repeated) {
    has_plan = false;
    options.is_repeated = is_repeated;
    const wire::HistoryPlan plan = request_history_plan(context.remote, request, options);
    if (hooks.accept_plan) {
      hooks.accept_plan(plan);
    }
    has_plan = true;
    result = HistoryTransfer(context, store, request, plan, incoming, progress)
                 .run(get_thread_count(), hooks);
  };
  context.remote.run_operation(transfer, [&](const Error& error) {
    const ErrorCode code = error.get_code();
    if (has_plan && !hooks.import_objects &&
        (code == ErrorCode::corruption || code == ErrorCode::invalid_input)) {
      incoming.keep_only({});
      options.max_inlined_tree_bytes.reset();  // The fault may be a local base.
      return RetryAction::other_node;
    }
    return has_plan && code == ErrorCode::not_found ? RetryAction::new_plan : RetryAction::none;
  });
  return result;
}

}  // namespace weir::client
