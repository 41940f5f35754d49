#include "server/locks/routes.h"

#include "server/auth/lock_rights.h"
#include "server/http/native_pattern.h"
#include "server/locks/lock_service.h"
#include "server/metrics/work_counters.h"
#include "server/repository/push_cancellation.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"

namespace weir::server {
namespace {

using replication::LockRecord;

// One request of the native protocol.
struct LockExchange {
  Repository& repository;
  AdmissionController& admission;
  net::Request& request;
  const net::Response& response;

  Bytes read_body() const { return request.read_body(wire::kMaxRequestBytes); }
};

void check_path_count(size_t count) {
  if (count > wire::kMaxPathsPerLockRequest) {
    throw Error(ErrorCode::limit_exceeded, "the request names {} paths, and the limit is {}", count,
                wire::kMaxPathsPerLockRequest);
  }
}

proto::LockResponse make_response(const LockExchange& exchange,
                                  const std::vector<LockRecord>& locks) {
  proto::LockResponse response;
  response.set_caller(exchange.request.identity);
  for (const LockRecord& lock : locks) {
    proto::HeldLock& held = *response.add_locks();
    held.set_path(lock.path);
    held.set_owner(lock.owner);
    held.set_unix_time(lock.unix_time);
    held.set_scope(lock.scope);
    held.set_id(lock.id);
    held.set_workspace_id(lock.owner == exchange.request.identity ? lock.workspace_id : 0);
  }
  return response;
}

std::vector<LockRecord> list_released_locks(const LockExchange& exchange,
                                            const proto::LockRequest& query) {
  const RefSnapshot refs = exchange.repository.read_refs();
  std::vector<LockRecord> locks;
  if (query.releases_all()) {
    for (const std::string& scope : list_lock_scopes(*refs.state, refs.record.id)) {
      visit_locks(*refs.state, refs.record.id, scope, "", [&](const LockRecord& lock) {
        if (lock.owner == exchange.request.identity) {
          locks.push_back(lock);
        }
        return true;
      });
    }
    return locks;
  }
  const std::string scope = get_lock_scope(refs, query.branch());
  for (const auto& path : PathSet(query.released_paths().begin(), query.released_paths().end())) {
    if (std::optional<LockRecord> lock = find_lock(*refs.state, refs.record.id, path, scope)) {
      locks.push_back(std::move(*lock));
    }
  }
  return locks;
}

proto::LockResponse change_locks(const LockExchange& exchange, const proto::LockRequest& query) {
  check_path_count(query.acquired_paths_size() + query.released_paths_size());
  cancel_pushes(exchange.repository, exchange.request.identity,
                {query.cancelled_push_nonces().data(),
                 static_cast<size_t>(query.cancelled_push_nonces_size())});
  LockTransaction transaction(exchange.repository, exchange.admission,
                              {exchange.request.identity,
                               may_break_locks(*exchange.repository.get_replica().get_state(),
                                               exchange.repository.get_id(), exchange.request),
                               query.workspace_id(), query.request_number(), query.command_id()},
                              exchange.response);
  std::vector<LockRecord> locks;
  if (query.acquired_paths().empty()) {
    transaction.supersede_earlier_requests();
    locks = list_released_locks(exchange, query);
    std::erase_if(locks, [&](const LockRecord& lock) {
      const bool is_own =
          lock.owner == exchange.request.identity && lock.workspace_id == query.workspace_id();
      return lock.id > query.max_lock_id() &&
             (query.keeps_later_locks() || (query.max_lock_id() != 0 && !is_own));
    });
    transaction.release_locks(locks, query.is_forced());
  } else {
    std::vector<git::ObjectId> bases;
    for (const Bytes& base : query.bases()) {
      bases.push_back(git::ObjectId::from_bytes(base));
      exchange.repository.check_algorithm(bases.back().get_algorithm());
    }
    locks =
        transaction.acquire_locks({query.acquired_paths().begin(), query.acquired_paths().end()},
                                  query.branch(), bases, query.is_forced(), query.local_branch());
  }
  proto::LockResponse response = make_response(exchange, locks);
  response.set_superseding_number(transaction.get_superseding_number());
  response.set_kept_lock_count(transaction.get_kept_lock_count());
  return response;
}

proto::LockResponse query_locks(const LockExchange& exchange, const proto::LockQuery& query) {
  check_path_count(query.paths_size());
  const RefSnapshot refs = exchange.repository.read_refs();
  const auto ticket = exchange.admission.admit(CostClass::small);
  const PathSet paths =
      query.paths().empty() ? PathSet{""} : PathSet(query.paths().begin(), query.paths().end());
  std::map<std::pair<std::string, std::string>, LockRecord> locks;  // By path and scope.
  uint64_t scanned_count = 0;
  const auto add_lock = [&](const LockRecord& lock) {
    ++scanned_count;
    if (!query.is_own_only() || lock.owner == exchange.request.identity) {
      locks.try_emplace({lock.path, lock.scope}, lock);
    }
    return true;
  };
  for (const std::string& scope : query.has_branch()
                                      ? std::vector{get_lock_scope(refs, query.branch())}
                                      : list_lock_scopes(*refs.state, refs.record.id)) {
    for (const std::string& path : paths) {
      if (const std::optional<LockRecord> lock =
              find_lock(*refs.state, refs.record.id, path, scope)) {
        add_lock(*lock);
      }
      visit_locks(*refs.state, refs.record.id, scope, path.empty() ? "" : path + '/', add_lock);
    }
  }
  get_work_counters().scanned_lock_count += scanned_count;
  std::vector<LockRecord> sorted_locks;
  sorted_locks.reserve(locks.size());
  for (auto& [key, lock] : locks) {
    sorted_locks.push_back(std::move(lock));
  }
  return make_response(exchange, sorted_locks);
}

Bytes serve_change(const LockExchange& exchange) {
  return change_locks(exchange, parse_message<proto::LockRequest>(exchange.read_body()))
      .SerializeAsString();
}

Bytes serve_query(const LockExchange& exchange) {
  return query_locks(exchange, parse_message<proto::LockQuery>(exchange.read_body()))
      .SerializeAsString();
}

}  // namespace

void register_lock_routes(Router& router, const LockRouteParts& parts) {
  const auto add_route = [&](std::string_view endpoint, Access access, auto* serve) {
    router.add_route({"POST", make_native_pattern(endpoint), access,
                      [parts, serve](net::Request& request, net::Response& response) {
                        const RepositoryPointer repository =
                            parts.repositories.get_repository(request);
                        response.send(wire::kContentType,
                                      serve({*repository, parts.admission, request, response}));
                      }});
  };
  add_route(wire::kChangeLocksEndpoint, Access::write, serve_change);
  add_route(wire::kQueryLocksEndpoint, Access::read, serve_query);
}

}  // namespace weir::server
