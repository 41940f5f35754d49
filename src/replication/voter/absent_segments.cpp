#include "replication/voter/absent_segments.h"

#include <algorithm>
#include <ranges>

#include "replication/model/offloaded_segments.h"
#include "replication/model/repository_image.h"

namespace weir::replication {
namespace {

std::vector<Bytes> list_absent_segments(const State& state, RepositoryId repository_id,
                                        SegmentFileCheck has_file) {
  std::vector<Bytes> ids;
  for (SegmentRecord& segment : list_segments(state, repository_id)) {
    if (!has_file(repository_id, segment.id) &&
        !find_offloaded_segment(state, repository_id, segment.id)) {
      ids.push_back(std::move(segment.id));
    }
  }
  return ids;
}

std::optional<State> find_complete_state(std::span<const State> states, RepositoryId repository_id,
                                         SegmentFileCheck has_file) {
  std::vector<Bytes> absent_ids;
  for (const State& state : std::views::reverse(states)) {
    const auto is_listed = [&](const Bytes& id) {
      return find_segment(state, repository_id, id).has_value();
    };
    if (find_repository(state, repository_id) && std::ranges::none_of(absent_ids, is_listed)) {
      absent_ids = list_absent_segments(state, repository_id, has_file);
      if (absent_ids.empty()) {
        return state;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<IncompleteRepository> find_incomplete_repositories(std::span<const State> states,
                                                               SegmentFileCheck has_file) {
  std::vector<IncompleteRepository> repositories;
  for (const RepositoryRecord& record : list_repositories(states.back())) {
    std::vector<Bytes> ids = list_absent_segments(states.back(), record.id, has_file);
    if (!ids.empty()) {
      repositories.push_back(
          {record, std::move(ids), find_complete_state(states, record.id, has_file)});
    }
  }
  return repositories;
}

void roll_back_repository(State& state, RepositoryId repository_id, const State& source) {
  const RepositoryImage image = make_repository_image(source, repository_id);
  const Bytes prefix = make_repository_prefix(repository_id);
  state.erase_prefix(prefix);
  for (const RepositoryImage::Entry& entry : image.entries) {
    state.put_encoded(prefix + entry.key, entry.value);
  }
  put_repository(state, image.record);
}

}  // namespace weir::replication
