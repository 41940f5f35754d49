#include "server/locks/last_fetches.h"

#include "replication/model/refs.h"
#include "replication/model/repositories.h"
#include "server/http/native_pattern.h"
#include "wire/protocol.h"

namespace weir::server {

void LastFetches::observe_routes(const std::shared_ptr<LastFetches>& fetches, Router& router,
                                 const LockRouteParts& parts) {
  for (Route& route : router.get_routes()) {
    const bool is_fetch =
        route.service == "git-upload-pack" || route.pattern.ends_with("/git-upload-pack");
    if (!is_fetch && !route.pattern.ends_with("/git-receive-pack") &&
        route.pattern != make_native_pattern(wire::kRefsEndpoint)) {
      continue;
    }
    route.handler = [fetches, parts, is_fetch, serve = std::move(route.handler)](
                        net::Request& request, net::Response& response) {
      const replication::RepositoryId id = parts.repositories.get_repository(request)->get_id();
      // The client may lock as soon as it has the response, and then no older value may be left.
      fetches->erase_tip(id, request.identity);
      serve(request, response);
      if (is_fetch) {
        fetches->record_fetch(*parts.replica.get_state(), id, request.identity);
      }
    };
  }
}

std::optional<git::ObjectId> LastFetches::find_tip(replication::RepositoryId repository,
                                                   const std::string& identity) {
  const auto tip = tips_.find({repository, identity});
  return tip ? std::optional(*tip) : std::nullopt;
}

void LastFetches::erase_tip(replication::RepositoryId repository, const std::string& identity) {
  tips_.erase({repository, identity});
}

void LastFetches::record_fetch(const replication::State& state,
                               replication::RepositoryId repository, const std::string& identity) {
  const auto record = find_repository(state, repository);
  if (const auto head =
          record ? find_ref(state, repository, get_head_branch(state, *record)) : std::nullopt) {
    tips_.insert({repository, identity}, std::make_shared<git::ObjectId>(head->value),
                 identity.size());
  }
}

}  // namespace weir::server
