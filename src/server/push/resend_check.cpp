#include "server/push/resend_check.h"

#include <map>

#include "replication/model/refs.h"
#include "replication/model/submits.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::server {
namespace {

// How far back, in ids of the state, a refused push looks for an earlier copy of itself.
constexpr uint64_t kResendWindowIdCount = 10'000;

bool is_landed_submit(const replication::State& state, replication::RepositoryId repository_id,
                      const replication::RefUpdate& update) {
  return update.name.starts_with(wire::kSubmitRefPrefix) &&
         find_landed_commit(state, repository_id,
                            "refs/heads/" + update.name.substr(wire::kSubmitRefPrefix.size()),
                            update.new_value);
}

}  // namespace

std::optional<Error> find_earlier_copy(Repository& repository, std::string_view author,
                                       std::span<const replication::RefUpdate> updates,
                                       std::string_view cause) {
  const replication::StatePtr state = repository.get_replica().get_state();
  std::map<std::string_view, const replication::RefUpdate*> updates_by_name;
  for (const replication::RefUpdate& update : updates) {
    if (is_landed_submit(*state, repository.get_id(), update)) {
      return Error(ErrorCode::unavailable, "commit {} has landed before; this request: {}",
                   update.new_value, cause);
    }
    // With the current old value it is a new push, whose refusal has a cause to report.
    const auto ref = find_ref(*state, repository.get_id(), update.name);
    if (ref ? ref->value != update.old_value : !update.old_value.is_zero()) {
      updates_by_name.emplace(update.name, &update);
    }
  }
  if (updates_by_name.empty()) {
    return std::nullopt;
  }
  std::optional<Error> outcome;
  const uint64_t last_id = state->get_last_id();
  visit_ref_changes(*state, repository.get_id(), last_id - std::min(last_id, kResendWindowIdCount),
                    [&](const replication::RefChangeRecord& change) {
                      const auto entry = updates_by_name.find(change.name);
                      if (entry != updates_by_name.end() && change.author == author &&
                          change.old_value == entry->second->old_value &&
                          change.new_value == entry->second->new_value) {
                        outcome =
                            Error(ErrorCode::unavailable,
                                  "you have made the same update of {} before; this request: {}",
                                  quote_text(change.name), cause);
                      }
                      return !outcome;
                    });
  return outcome;
}

}  // namespace weir::server
