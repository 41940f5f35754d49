#include "server/admin/voter_holdings.h"

#include <algorithm>

#include "server/admin/member_call.h"
#include "server/peer/voter_range_reader.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;

// A prefix of one repository's segment catalog.
struct CatalogPrefix {
  replication::RepositoryId repository_id = 0;
  uint64_t last_segment_index = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.last_segment_index);
  }
};
using CatalogPrefixes = std::vector<CatalogPrefix>;

// A later segment needs no check: it was stored on a majority when it was committed. With a
// `leaving_name`, an entry is not required if that voter has lost it too.
bool holds_prefix(const MemberRouteParts& parts, Repository& repository, RefSnapshot refs,
                  uint64_t last_segment_index, const std::optional<std::string>& leaving_name) {
  const Snapshot snapshot = repository.catch_up(std::move(refs));
  MissingSegments& missing = repository.get_missing_segments();
  const std::optional<std::string> failure = missing.find_persistent_failure();
  for (const MissingSegments::Segment& segment : missing.list_segments()) {
    const auto record = find_segment(*snapshot.state, repository.get_id(), segment.id.get_bytes());
    // One that the state lacks may have replaced segments of the prefix, but is on a majority.
    if (!record || record->index > last_segment_index || !missing.is_still_missing(segment.id)) {
      continue;
    }
    if (!failure) {
      return false;
    }
    try {
      if (leaving_name &&
          holds_entries_of_voter(parts, repository, *repository.load_segment(segment.id),
                                 *leaving_name)) {
        continue;
      }
    } catch (const Error& error) {
      throw Error(ErrorCode::conflict, "{}; voter {} may have the last intact copy: {}", *failure,
                  quote_text(*leaving_name), error.what());
    }
    throw Error(ErrorCode::conflict, "{}", *failure);
  }
  return true;
}

}  // namespace

Bytes encode_holdings_request(const MemberRouteParts& parts) {
  CatalogPrefixes prefixes;
  for (const auto& repository : list_repositories(*parts.replica.read_current_state())) {
    prefixes.push_back({repository.id, repository.last_segment_index});
  }
  return replication::wrap_in_envelope(replication::serialize(prefixes));
}

bool holds_entries_of_voter(const MemberRouteParts& parts, const Repository& repository,
                            const storage::Segment& segment, const std::string& leaving_name) {
  if (segment.get_local_part() != storage::SegmentPart::whole || !segment.is_synced()) {
    return false;
  }
  const replication::Membership membership = parts.replica.get_membership();
  const Member* const leaving = membership.find_member(leaving_name);
  if (leaving == nullptr) {
    return true;  // The copies were compared before the removal.
  }
  VoterRangeReader reader(parts.peers, repository.get_id());
  const storage::EntryTable& table = segment.get_table();
  Bytes bytes;
  const auto read_local = [&](storage::EntryRange range) {
    bytes.resize(table.get_stored_size(range));
    segment.read_local_range(table.get_offset(range.begin), bytes);
    return table.is_intact(range, bytes);
  };
  for (storage::EntryRange rest{0, segment.get_info().history.end}; rest.get_count() > 0;) {
    const storage::EntryRange block = table.take_block(rest);
    rest.begin = block.end;
    if (read_local(block)) {
      continue;
    }
    for (storage::EntryIndex index = block.begin; index < block.end; ++index) {
      if (!read_local({index, index + 1})) {
        reader.read_voter_copy(*leaving,
                               {.silent = kMemberCallTimeout / 2, .busy = kMemberCallTimeout},
                               segment.get_id(), table.get_offset(index), bytes);
        if (table.is_intact({index, index + 1}, bytes)) {
          return false;
        }
      }
    }
  }
  return true;
}

void send_holdings(const MemberRouteParts& parts, net::Request& request, net::Response& response) {
  const Bytes body = request.read_body(16 * kMebibyte);
  const auto prefixes =
      replication::deserialize<CatalogPrefixes>(replication::unwrap_envelope(body, "peer request"));
  const replication::StatePtr state = parts.replica.read_current_state(kMemberCallTimeout / 2);
  const auto leaving_name = request.parameters.contains(kLeavingParameter)
                                ? std::optional(request.get_parameter(kLeavingParameter))
                                : std::nullopt;
  send_member_value(
      response, std::ranges::all_of(prefixes, [&](const CatalogPrefix& prefix) {
        const auto record = find_repository(*state, prefix.repository_id);
        return !record || holds_prefix(parts, *parts.repositories.get_repository(record->id),
                                       {state, *record}, prefix.last_segment_index, leaving_name);
      }));
}

}  // namespace weir::server
