#include "server/repository/registry.h"

#include <spdlog/spdlog.h>

#include "graph/history_index.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

// Lets a burst of pushes share one pass over the repositories.
constexpr Milliseconds kCatalogPassInterval = 10ms;
// A catalog that failed to load is tried again after this time, whether the log is busy or idle.
constexpr Milliseconds kCatalogRetryInterval = 1s;
// Each change of a catalog also wakes the task.
constexpr Milliseconds kHistoryUpdateInterval = 10s;

constexpr Milliseconds kChunkIndexInterval = 1s;

bool try_pass_barrier(replication::Replica& replica) {
  try {
    replica.read_current_state(kCatalogRetryInterval);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

RepositoryRegistry::RepositoryRegistry(Path directory, replication::Replica& replica,
                                       SegmentSupplier& supplier,
                                       std::shared_ptr<storage::StorageCaches> caches)
    : directory_(std::move(directory)),
      replica_(replica),
      supplier_(supplier),
      caches_(std::move(caches)),
      path_task_("path indexing", kHistoryUpdateInterval,
                 [this](const auto& stop_token) { extend_path_indexes(stop_token); }),
      history_task_("history indexing", kHistoryUpdateInterval,
                    [this](const auto& stop_token) { update_history_indexes(stop_token); }),
      chunk_task_("chunk indexing", kChunkIndexInterval,
                  [this](const auto& stop_token) { maintain_chunk_indexes(stop_token); }),
      catalog_task_("catalog update", kCatalogPassInterval,
                    [this](const auto& stop_token) { follow_catalogs(stop_token); }) {}

RepositoryPointer RepositoryRegistry::get_repository(std::string_view name) {
  const auto record = replication::find_repository(*replica_.get_state(), name);
  return open_repository(
      record ? *record : replication::get_repository(*replica_.read_current_state(), name));
}

RepositoryPointer RepositoryRegistry::get_repository(replication::RepositoryId id) {
  const auto record = replication::find_repository(*replica_.get_state(), id);
  return open_repository(record ? *record
                                : replication::get_repository(*replica_.read_current_state(), id));
}

RepositoryPointer RepositoryRegistry::get_known_repository(replication::RepositoryId id) {
  return open_repository(replication::get_repository(*replica_.get_state(), id));
}

RepositoryPointer RepositoryRegistry::get_repository(const net::Request& request) {
  RepositoryPointer repository = get_repository(request.get_parameter("repository"));
  if (request.headers.find(wire::kIfCurrentHeader) && repository->is_copying_large_push()) {
    throw Error(ErrorCode::overloaded,
                "the node is still copying a push, and the request has the header {}",
                wire::kIfCurrentHeader);
  }
  return repository;
}

std::vector<RepositoryPointer> RepositoryRegistry::list_repositories() {
  std::vector<RepositoryPointer> repositories;
  for (const auto& record : replication::list_repositories(*replica_.get_state())) {
    repositories.push_back(open_repository(record));
  }
  return repositories;
}

RepositoryPointer RepositoryRegistry::open_repository(const replication::RepositoryRecord& record) {
  const std::scoped_lock lock(mutex_);
  if (const auto position = repositories_.find(record.id); position != repositories_.end()) {
    return position->second;
  }
  auto repository = std::make_shared<Repository>(record, directory_ / std::to_string(record.id),
                                                 replica_, supplier_, caches_);
  repositories_.emplace(record.id, repository);
  return repository;
}

// The first pass loads what the disk has, which needs no quorum. The second waits for a read
// barrier, because a node that replays the log passes through catalogs whose segments are gone.
void RepositoryRegistry::follow_catalogs(const std::stop_token& stop_token) {
  const bool is_first_pass = !std::exchange(has_started_, true);
  if (!is_first_pass && !is_loaded_ && !try_pass_barrier(replica_)) {
    return;
  }
  const replication::StatePtr state = replica_.get_state();
  for (const replication::RepositoryRecord& record : replication::list_repositories(*state)) {
    if (!stop_token.stop_requested() && apply_catalog({state, record})) {
      history_task_.wake();
    }
  }
  if (is_first_pass) {
    retry_deadlines_.clear();
    return;
  }
  if (!is_loaded_.exchange(true)) {
    history_task_.wake();
    remove_erased_directories();
  }
  remove_deleted_repositories();
  replica_.wait_for_change(state->get_position().sequence,
                           get_deadline_after(kCatalogRetryInterval), stop_token);
}

bool RepositoryRegistry::apply_catalog(const RefSnapshot& refs) {
  if (const auto retry = retry_deadlines_.find(refs.record.id); retry != retry_deadlines_.end()) {
    if (Clock::now() < retry->second) {
      return false;
    }
    retry_deadlines_.erase(retry);
  }
  try {
    const RepositoryPointer repository = open_repository(refs.record);
    if (repository->has_catalog(refs.record)) {
      return repository->is_cold();  // A request may have applied it.
    }
    repository->catch_up(refs);
    return true;
  } catch (const Error& error) {
    spdlog::warn("the catalog of repository {} is not applied: {}", refs.record.name, error.what());
    retry_deadlines_[refs.record.id] = get_deadline_after(kCatalogRetryInterval);
    return false;
  }
}

// The log has recorded each of these as erased. A directory that it merely does not name stays:
// after a recovery, that may be the last copy of a repository.
void RepositoryRegistry::remove_erased_directories() {
  const replication::StatePtr state = replica_.get_state();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::optional<uint64_t> id = parse_unsigned(entry.path().filename().string());
    if (!id || replication::find_repository(*state, *id) || is_open(*id)) {
      continue;
    }
    if (replication::is_repository_erased(*state, *id)) {
      std::filesystem::remove_all(entry.path());
      spdlog::info("removed the files of erased repository {}", *id);
    } else {
      spdlog::warn("{} is kept: the log has no record of that repository", entry.path().string());
    }
  }
}

bool RepositoryRegistry::is_open(replication::RepositoryId id) {
  const std::scoped_lock lock(mutex_);
  return repositories_.contains(id);
}

void RepositoryRegistry::remove_deleted_repositories() {
  std::vector<RepositoryPointer> deleted;
  std::unique_lock lock(mutex_);
  const replication::StatePtr state = replica_.get_state();
  std::erase_if(repositories_, [&](const auto& entry) {
    // A repository that is still in use is removed by a later call.
    if (entry.second.use_count() > 1 || replication::find_repository(*state, entry.first)) {
      return false;
    }
    deleted.push_back(entry.second);
    return true;
  });
  lock.unlock();
  for (const RepositoryPointer& repository : deleted) {
    std::filesystem::remove_all(directory_ / std::to_string(repository->get_id()));
    spdlog::info("removed the files of deleted repository {}", repository->get_name());
  }
}

void RepositoryRegistry::maintain_chunk_indexes(const std::stop_token& stop_token) {
  for (const RepositoryPointer& repository : list_repositories()) {
    try {
      repository->maintain_chunk_index(stop_token);
    } catch (const Error& error) {
      spdlog::warn("the chunk index of repository {} is not up to date: {}", repository->get_name(),
                   error.what());
    }
  }
}

void RepositoryRegistry::extend_path_indexes(const std::stop_token& stop_token) {
  if (!is_indexed_) {
    return;
  }
  for (const RepositoryPointer& repository : list_repositories()) {
    try {
      while (!stop_token.stop_requested() && repository->extend_path_index()) {
      }
    } catch (const Error& error) {
      spdlog::warn("the path index of repository {} is not extended: {}", repository->get_name(),
                   error.what());
    }
  }
}

void RepositoryRegistry::update_history_indexes(const std::stop_token& stop_token) {
  const bool was_loaded = is_loaded_;
  for (const RepositoryPointer& repository : list_repositories()) {
    if (stop_token.stop_requested()) {
      return;
    }
    try {
      repository->update_history(stop_token);
    } catch (const Error& error) {
      spdlog::warn("the history index of repository {} is not extended: {}", repository->get_name(),
                   error.what());
    }
  }
  is_indexed_ = was_loaded;
  path_task_.wake();
}

}  // namespace weir::server
