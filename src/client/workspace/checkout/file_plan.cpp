#include "client/workspace/checkout/file_plan.h"

#include <algorithm>

#include "client/store/paths.h"
#include "util/text.h"

namespace weir::client {
namespace {

using Version = std::optional<git::PathEntry>;

void check_name_lengths(std::string_view path) {
  for (std::string_view part = path; part.size() > kMaxFileNameBytes;
       part = get_parent_prefix(part)) {
    if (get_base_name(part).size() > kMaxFileNameBytes) {
      throw Error(ErrorCode::invalid_input, "cannot check out {}: a name is longer than {} bytes",
                  quote_text(path), kMaxFileNameBytes);
    }
  }
}

}  // namespace

FilePlan plan_file(const PlanOptions& options, const FileLocation& location,
                   const MergedEntry& file, std::pmr::memory_resource& memory) {
  const std::optional<IndexRecord> old_record =
      file.records.empty() ? std::nullopt : std::optional(file.records.front());
  const Version staged = old_record ? old_record->get_version() : Version();
  const bool is_intent_to_add = old_record && old_record->is_intent_to_add();
  const bool has_staged_change =
      !options.is_forced && (is_intent_to_add || (staged != file.head && staged != file.target));
  const auto get_path = [&] { return std::string(location.prefix).append(file.name); };
  const bool keeps_staged = has_staged_change || (!options.is_forced && file.head == file.target) ||
                            (!options.kept_staged_paths.empty() &&
                             std::ranges::binary_search(options.kept_staged_paths, get_path()));
  const Version result = keeps_staged ? staged : file.target;
  const bool is_changed = result != staged || (old_record && old_record->is_dirty());

  const bool was_skipped = old_record && old_record->skips_worktree();
  const bool was_checked_out =
      was_skipped ? (is_changed || (options.is_forced && !location.is_included)) &&
                        location.may_be_present && options.is_present(old_record->get_path())
                  : old_record.has_value();
  const bool follows_profile = is_changed || options.reapplies_profile;
  const bool is_checked_out = result && (follows_profile ? location.is_included : was_checked_out);

  FilePlan plan{.record = old_record,
                .equals_target = result == file.target && !(keeps_staged && is_intent_to_add)};
  plan.loses_staged_change =
      has_staged_change && (file.head != file.target || (was_checked_out && !is_checked_out));
  plan.adopts_staged_change = !options.is_forced && staged != file.head && staged == file.target;
  if (plan.loses_staged_change || (!is_changed && is_checked_out == was_checked_out)) {
    return plan;
  }

  plan.record.reset();
  if (result) {
    const bool stays_skipped = was_skipped && !options.is_sparse && !options.reapplies_profile;
    plan.record =
        IndexRecord::create({.path = get_path(),
                             .id = result->id,
                             .mode = result->mode,
                             .skips_worktree = !is_checked_out || stays_skipped,
                             .is_assumed_unchanged = is_checked_out && options.assumes_unchanged},
                            memory);
  }
  if (is_checked_out) {
    check_name_lengths(plan.record->get_path());
  }
  if (was_checked_out || is_checked_out) {
    plan.change = {.old_record = was_checked_out ? old_record : std::nullopt,
                   .new_record = is_checked_out ? plan.record : std::nullopt};
  } else if (!old_record && result && location.may_be_present &&
             (options.is_forced ? options.is_present(plan.record->get_path())
                                : result->mode != git::kModeGitlink &&
                                      options.is_directory(plan.record->get_path()))) {
    // Git would show the untracked entry as an edit or a deletion of the target's file.
    plan.change = {.old_record = plan.record};
    plan.change->old_record->mark_dirty();
  }
  if (plan.change && result && !is_checked_out) {
    plan.change->skipped_mode = result->mode;
  }
  return plan;
}

}  // namespace weir::client
