// Windows has no daemon. So only commands renew pins, nothing follows, and hosts share no pieces.

#include "client/daemon/daemon.pb.h"
#include "client/daemon/daemon_client.h"
#include "client/following/follow_client.h"
#include "client/location/workspace_id.h"
#include "client/swarm/swarm.h"
#include "platform/environment.h"
#include "platform/file_names.h"
#include "platform/process.h"

namespace weir::client {
namespace {

constexpr char kNoFollowingMessage[] = "following is not available on Windows";

}  // namespace

Path get_host_state_path(std::string_view name) {
  const Path state_directory = get_user_directory("XDG_STATE_HOME", "~/.local/state");
  return Path(normalize_separators(state_directory)) / "weir" /
         fmt::format("{}-{}", name, get_host_name());
}

Bytes encode_workspace_request(const Path& work_tree, const std::vector<std::string>&) {
  proto::WorkspaceRequest request;
  request.set_work_tree(work_tree.string());
  request.set_workspace_id(read_workspace_id(work_tree));
  return request.SerializeAsString();
}

// Portable code only asks for later renewals of the pins that it has just renewed.
Bytes call_daemon(std::string_view, ByteView, std::chrono::seconds) {
  return {};
}

void request_following(const LocalRepository& repository, Progress& progress, bool) {
  if (!repository.get_config().list(std::string(kFollowKey)).empty()) {
    progress.warn(fmt::format("{} has no effect: {}", kFollowKey, kNoFollowingMessage));
  }
}

void check_follow_settings(std::span<const std::string>, std::string_view, const std::string&,
                           const HostStore*) {
  throw Error(ErrorCode::invalid_input, kNoFollowingMessage);
}

std::optional<FollowStatus> get_follow_status(LocalRepository&, ObjectFetcher&,
                                              std::optional<Deadline>) {
  return std::nullopt;
}

SwarmSettings SwarmSettings::load(const Config&) {
  return {};
}

std::shared_ptr<PieceSource> create_swarm(SwarmSettings, Remote, Path,
                                          std::function<void(std::string_view)>) {
  return nullptr;
}

}  // namespace weir::client
