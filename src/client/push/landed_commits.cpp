#include "client/push/landed_commits.h"

#include "client/push/landing_query.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/history/tracking.h"
#include "git/commit.h"
#include "platform/file_system.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// About 100 entries, each of which may cost a request.
constexpr uint64_t kMaxQueriedReflogBytes = 16 * kKibibyte;

Path get_record_path(const LocalRepository& repository) {
  return repository.get_directory().get_weir_directory() / "landed-commits";
}

absl::flat_hash_set<git::ObjectId> read_landed_commits(const LocalRepository& repository) {
  const Bytes text = read_file_if_exists(get_record_path(repository)).value_or("");
  absl::flat_hash_set<git::ObjectId> ids;
  for (const std::string_view line : split_trimmed_lines(text)) {
    if (const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(line)) {
      ids.insert(*id);
    }
  }
  return ids;
}

}  // namespace

void record_landed_commits(LocalRepository& repository, const git::ObjectId& tip) {
  const ObjectStore& objects = repository.get_objects();
  const PromisorObjects promisor_objects(objects);
  const auto known_ids = read_landed_commits(repository);
  Bytes lines;
  for (git::ObjectId id = tip; !promisor_objects.contains(id) && !known_ids.contains(id);) {
    const std::optional<git::Object> commit = objects.try_read(id);
    if (!commit) {
      break;
    }
    lines += id.to_hex() + '\n';
    const auto parents = git::parse_commit(objects.get_algorithm(), commit->data).parents;
    if (parents.size() != 1) {
      break;
    }
    id = parents.front();
  }
  ensure_directory(repository.get_directory().get_weir_directory());
  File::open(get_record_path(repository), OpenMode::append).write(lines);
}

absl::flat_hash_set<git::ObjectId> find_landed_commits(LocalRepository& repository,
                                                       ObjectFetcher& fetcher) {
  const std::optional<std::string> branch = repository.read_head().branch;
  const auto upstream = branch ? find_upstream(repository, *branch) : std::nullopt;
  auto landed_ids = read_landed_commits(repository);
  if (!upstream || !upstream->starts_with(kBranchPrefix)) {
    return landed_ids;
  }
  std::vector<git::ObjectId> ids =
      list_reflog_ids(repository.get_directory(), *branch, kMaxQueriedReflogBytes);
  sort_and_deduplicate(ids);
  const PromisorObjects promisor_objects(repository.get_objects());
  for (const git::ObjectId& id : ids) {
    if (!landed_ids.contains(id) && repository.get_objects().contains(id) &&
        !promisor_objects.contains(id) &&
        query_landed_id(fetcher.get_remote(), *upstream, id) != id) {
      landed_ids.insert(id);
    }
  }
  return landed_ids;
}

}  // namespace weir::client
