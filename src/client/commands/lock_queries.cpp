#include "client/commands/lock_queries.h"

#include "client/commands/lock_patterns.h"
#include "client/location/workspace_id.h"
#include "platform/process.h"
#include "util/schema.h"
#include "wire/locks.h"

namespace weir::client {

proto::LockResponse send_lock_message(ObjectFetcher& fetcher, std::string_view endpoint,
                                      const Bytes& body, Deadline deadline) {
  Bytes buffer;
  proto::LockResponse response;
  fetcher.get_remote().download({.endpoint = std::string(endpoint),
                                 .body = body,
                                 .deadline = deadline,
                                 .is_write = endpoint == wire::kChangeLocksEndpoint},
                                buffer, [&](ByteView bytes) {
                                  response = parse_message<proto::LockResponse>(
                                      bytes, ErrorCode::corruption);
                                });
  return response;
}

std::vector<HeldLock> query_locks(ObjectFetcher& fetcher, const proto::LockQuery& query,
                                  Deadline deadline) {
  const proto::LockResponse response =
      send_lock_message(fetcher, wire::kQueryLocksEndpoint, query.SerializeAsString(), deadline);
  std::vector<HeldLock> locks;
  for (const proto::HeldLock& lock : response.locks()) {
    locks.push_back({lock.path(), lock.owner(), lock.owner() == response.caller(),
                     static_cast<int64_t>(lock.unix_time()), lock.scope(), lock.id(),
                     lock.workspace_id()});
  }
  return locks;
}

uint64_t compute_workspace_id(const std::string& file_id) {
  return compute_checksum(file_id, compute_checksum(get_host_name()));
}

uint64_t get_workspace_id(const LocalRepository& repository) {
  return compute_workspace_id(read_file_id(repository.get_directory().git_dir));
}

std::string get_server_branch(const LocalRepository& repository,
                              const std::optional<std::string>& branch) {
  if (branch) {
    return branch->starts_with("refs/") ? *branch : std::string(kBranchPrefix) + *branch;
  }
  const std::optional<std::string> current = repository.read_head().branch;
  if (!current) {
    return "";
  }
  return repository.get_config()
      .get_string(fmt::format("branch.{}.merge", current->substr(kBranchPrefix.size())))
      .value_or(*current);
}

std::vector<HeldLock> list_locks(ObjectFetcher& fetcher, const std::string& path,
                                 bool is_own_only) {
  proto::LockQuery query;
  query.add_paths(path);
  query.set_is_own_only(is_own_only);
  std::vector<HeldLock> locks = query_locks(fetcher, query);
  if (locks.empty() && is_glob(path)) {
    const Glob glob(fetcher, path);
    query.set_paths(0, glob.get_directory());
    locks = query_locks(fetcher, query);
    std::erase_if(locks, [&](const HeldLock& lock) { return !glob.matches(lock.path); });
  }
  return locks;
}

std::vector<HeldLock> find_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& paths,
                                 const std::optional<std::string>& branch, Deadline deadline) {
  if (paths.empty()) {
    return {};
  }
  proto::LockQuery query;
  const size_t count = std::min(paths.size(), wire::kMaxPathsPerLockRequest);
  query.mutable_paths()->Assign(paths.begin(), paths.begin() + static_cast<ptrdiff_t>(count));
  query.set_branch(get_server_branch(repository, branch));
  return query_locks(fetcher, query, deadline);
}

}  // namespace weir::client
