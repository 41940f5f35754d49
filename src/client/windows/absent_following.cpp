// Nothing follows on Windows.

#include "client/following/follow_client.h"

namespace weir::client {
namespace {

constexpr char kNoFollowingMessage[] = "following is not available on Windows";

}  // namespace

void request_following(const LocalRepository& repository, Progress& progress, bool) {
  if (!repository.get_config().list(std::string(kFollowKey)).empty()) {
    progress.warn(fmt::format("{} has no effect: {}", kFollowKey, kNoFollowingMessage));
  }
}

void check_follow_settings(std::span<const std::string>, std::string_view, const HostStore*) {
  throw Error(ErrorCode::invalid_input, kNoFollowingMessage);
}

std::optional<FollowStatus> get_follow_status(LocalRepository&, ObjectFetcher&,
                                              std::optional<Deadline>) {
  return std::nullopt;
}

}  // namespace weir::client
