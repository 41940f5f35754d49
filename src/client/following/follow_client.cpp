#include "client/following/follow_client.h"

#include "client/daemon/daemon_client.h"
#include "client/fetch/followed_history.h"
#include "client/fetch/remote_nodes.h"
#include "client/following/follow_service.h"
#include "client/following/follow_state.h"
#include "client/following/follower.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kDaemonTimeout{2};

}  // namespace

void request_following(const LocalRepository& repository, Progress& progress, bool is_urgent) {
  if (read_follow_patterns(repository.get_config()).empty()) {
    return;
  }
  try {
    const GitDirectory& directory = repository.get_directory();
    call_daemon(is_urgent ? kFollowNowMethod : kFollowMethod,
                encode_workspace_request(directory.work_tree,
                                         list_token_origins(directory, repository.get_config())),
                kDaemonTimeout);
  } catch (const Error& error) {
    progress.warn(fmt::format("cannot follow refs: {}", error.what()));
  }
}

std::optional<FollowStatus> get_follow_status(LocalRepository& repository, ObjectFetcher& fetcher,
                                              std::optional<Deadline> deadline) {
  FollowStatus status{.patterns = read_follow_patterns(repository.get_config())};
  if (status.patterns.empty()) {
    return std::nullopt;
  }
  status.pending_count = status.patterns.size();
  try {
    FetchContext& context = fetcher.get_context();
    read_follow_rate(repository.get_config());
    check_follow_settings(status.patterns, repository.get_remote_name(), context.host_store.get());
    const Path directory = get_followed_directory(*context.host_store, repository);
    const proto::FollowState state = read_follow_state(directory);
    const uint64_t basis = compute_follow_basis(directory, compute_workspace_checksum(repository));
    status.received_bytes = state.received_bytes();
    status.peer_received_bytes = state.peer_received_bytes();
    status.stored_bytes = survey_followed_files(directory).byte_count;
    if (state.last_success_time() != 0) {
      status.last_success_time = state.last_success_time();
    }
    if (!state.last_error().empty()) {
      status.last_error = state.last_error();
    }
    if (deadline) {
      status.pending_count = count_pending_refs(
          state, basis, FollowedRefLister(status.patterns).list_refs(context.remote, *deadline));
    } else if (state.basis() == basis) {
      status.pending_count = state.pending_count();
    }
  } catch (const Error& error) {
    status.last_error = error.what();
  }
  return status;
}

}  // namespace weir::client
