#include "client/following/follow_state.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/fetch/followed_history.h"
#include "client/workspace/sparse/selection.h"

namespace weir::client {
namespace {

constexpr std::string_view kStateFileName = "state";

}  // namespace

proto::FollowState read_follow_state(const Path& followed_directory) {
  return parse_message<proto::FollowState>(
      read_checked_file(followed_directory / kStateFileName).value_or(""));
}

void write_follow_state(const Path& followed_directory, const proto::FollowState& state) {
  write_checked_file(followed_directory / kStateFileName, state.SerializeAsString());
}

FollowedFiles survey_followed_files(const Path& followed_directory) {
  FollowedFiles files;
  for (const char* name : {"history/pack", "blobs/pack", "pieces"}) {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(followed_directory / name, error);
         entry != end(entry); entry.increment(error)) {
      if (const uint64_t size = entry->file_size(error); !error) {
        files.checksum +=
            compute_checksum(entry->path().lexically_relative(followed_directory).string(), size);
        files.byte_count += size;
      }
    }
  }
  return files;
}

uint64_t compute_workspace_checksum(const LocalRepository& repository) {
  const git::ObjectId head = repository.read_head().commit.value_or(git::ObjectId());
  const SparseState sparse = read_sparse_state(repository).value_or(SparseState());
  return compute_checksum(
      fmt::format("{}\n{}\n{}", head, repository.get_filter(), sparse.to_sparse_checkout()));
}

uint64_t compute_follow_basis(const Path& followed_directory, uint64_t workspace_checksum) {
  return workspace_checksum + survey_followed_files(followed_directory).checksum;
}

uint64_t count_pending_refs(const proto::FollowState& state, uint64_t basis,
                            std::span<const wire::Ref> refs) {
  if (state.basis() != basis) {
    return refs.size();
  }
  const absl::flat_hash_set<ByteView> complete_tips(state.complete_tips().begin(),
                                                    state.complete_tips().end());
  return std::ranges::count_if(
      refs, [&](const wire::Ref& ref) { return !complete_tips.contains(ref.id.get_bytes()); });
}

}  // namespace weir::client
