#include "client/workspace/checkout/attribute_changes.h"

#include "client/store/paths.h"

namespace weir::client {
namespace {

// Returns the directories whose .gitattributes changes, without those that are below another.
std::vector<std::string_view> list_affected_prefixes(std::span<const FileChange> changes) {
  std::set<std::string_view> prefixes;
  for (const FileChange& change : changes) {
    if (get_base_name(change.get_path()) == kAttributeFileName) {
      prefixes.insert(get_parent_prefix(change.get_path()));
    }
  }
  std::vector<std::string_view> outermost;
  for (const std::string_view prefix : prefixes) {
    if (outermost.empty() || !prefix.starts_with(outermost.back())) {
      outermost.push_back(prefix);
    }
  }
  return outermost;
}

}  // namespace

std::vector<AttributeChange> list_attribute_changes(const WorkingDirectory& tree,
                                                    const LockablePolicy& lockable,
                                                    const EncodedIndex& old_index,
                                                    const WorkingTreePlan& plan) {
  const std::vector<std::string_view> prefixes = list_affected_prefixes(plan.changes);
  if (prefixes.empty() || old_index.records.empty()) {
    return {};
  }
  const Attributes old_attributes = tree.get_checkout_attributes(old_index, plan.index);
  const Attributes new_attributes = tree.get_checkout_attributes(plan.index, old_index);
  std::vector<AttributeChange> changes;
  for (const std::string_view prefix : prefixes) {
    for (const IndexRecord& record : find_records_below(plan.index.records, prefix)) {
      if (record.skips_worktree() || !record.is_regular_file()) {
        continue;
      }
      AttributeChange change{record.get_path()};
      const Conversion before = old_attributes.get_conversion(change.path);
      const Conversion after = new_attributes.get_conversion(change.path);
      change.changes_content = !before.writes_same_bytes(after);
      const bool is_read_only = lockable.is_read_only(change.path, after);
      if (is_read_only != lockable.is_read_only(change.path, before)) {
        change.is_read_only = is_read_only;
      }
      if (change.changes_content || change.is_read_only.has_value()) {
        changes.push_back(change);
      }
    }
  }
  return changes;
}

}  // namespace weir::client
