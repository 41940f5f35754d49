#include "server/locks/routes.h"

#include "server/http/native_pattern.h"
#include "server/locks/lock_service.h"
#include "wire/locks.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using replication::Lock;

wire::Lock to_wire(const Lock& lock) {
  return {lock.path, lock.owner, lock.unix_time};
}

wire::LockList make_list(const net::Request& request, const std::vector<Lock>& locks) {
  wire::LockList list{.caller = request.identity};
  std::ranges::transform(locks, std::back_inserter(list.locks), to_wire);
  return list;
}

wire::LockList serve_acquire(Services& services, Repository& repository, net::Request& request,
                             const net::Response& response) {
  auto query = wire::AcquireLocksRequest::decode(request.read_body(wire::kMaxRequestBytes));
  if (query.is_forced && !request.is_administrator) {
    throw Error(ErrorCode::permission_denied, "only an administrator can lock with --force");
  }
  const LockRequest lock_request{
      .paths = {query.paths.begin(), query.paths.end()},
      .owner = request.identity,
      .workspace_id = query.workspace_id,
      .bases = query.is_forced ? std::nullopt : std::optional(std::move(query.bases))};
  return make_list(request, acquire_locks(services, repository, lock_request, response));
}

wire::LockList serve_release(Services& services, Repository& repository, net::Request& request,
                             const net::Response& response) {
  const auto query = wire::ReleaseLocksRequest::decode(request.read_body(wire::kMaxRequestBytes));
  const replication::StatePtr state = repository.read_refs().state;
  std::vector<Lock> locks;
  for (const std::string& path : PathSet(query.paths.begin(), query.paths.end())) {
    if (std::optional<Lock> lock = find_lock(*state, repository.get_id(), path)) {
      locks.push_back(std::move(*lock));
    }
  }
  release_locks(services, repository, request, locks, query.is_forced, response);
  return make_list(request, locks);
}

wire::LockList serve_list(Services& services, Repository& repository, net::Request& request,
                          const net::Response& /*response*/) {
  const auto query = wire::ListLocksRequest::decode(request.read_body(wire::kMaxRequestBytes));
  const replication::StatePtr state = repository.read_refs().state;
  const auto ticket = services.admission.admit(CostClass::small);
  wire::LockList list{.caller = request.identity};
  visit_locks(*state, repository.get_id(), query.path, [&](const Lock& lock) {
    const bool is_below =
        query.path.empty() || lock.path == query.path || lock.path[query.path.size()] == '/';
    if (is_below && (!query.is_own_only || lock.owner == request.identity)) {
      list.locks.push_back(to_wire(lock));
    }
    return true;
  });
  return list;
}

}  // namespace

void register_lock_routes(Router& router, Services& services) {
  const auto add_route = [&](std::string_view endpoint, Access access, auto* serve) {
    router.add_route({"POST", make_native_pattern(endpoint), access,
                      [&services, serve](net::Request& request, net::Response& response) {
                        const RepositoryPointer repository =
                            services.repositories.get_repository(request);
                        response.send(wire::kContentType,
                                      serve(services, *repository, request, response).encode());
                      }});
  };
  add_route(wire::kAcquireLocksEndpoint, Access::write, serve_acquire);
  add_route(wire::kReleaseLocksEndpoint, Access::write, serve_release);
  add_route(wire::kListLocksEndpoint, Access::read, serve_list);
}

}  // namespace weir::server
