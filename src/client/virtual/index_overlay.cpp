#include "client/virtual/index_overlay.h"

#include "client/store/path_resolver.h"
#include "client/store/paths.h"
#include "client/virtual/tree_comparison.h"
#include "client/workspace/checkout/file_plan.h"
#include "client/workspace/checkout/preconditions.h"

namespace weir::client {
namespace {

using Leaf = std::optional<git::PathEntry>;

// Returns nullopt for a removal.
std::optional<IndexRecord> to_record(const proto::StagedEntry& staged,
                                     std::pmr::memory_resource& memory) {
  return staged.mode() == 0
             ? std::nullopt
             : std::optional(IndexRecord::create(decode_staged_entry(staged), memory));
}

proto::FileVersion encode_version(const std::optional<IndexRecord>& record) {
  return record ? client::encode_version(record->get_mode(), record->get_id())
                : proto::FileVersion();
}

// Whether `target` newly needs the place of the added file `path` for a directory, or that of one
// of its directories for a file.
bool has_type_conflict(const git::ObjectSource& objects, std::string_view path, PathResolver& head,
                       PathResolver& target) {
  if (const auto directory = target.find_entry(path)) {
    const git::ObjectId old_tree = head.find_entry(path).value_or(git::PathEntry()).id;
    return compare_trees(objects, fmt::format("{}/", path), {old_tree}, {directory->id})
               .written_count > 0;
  }
  while (!(path = strip_trailing_slash(get_parent_prefix(path))).empty()) {
    if (const Leaf leaf = target.find_leaf(path); leaf && leaf != head.find_leaf(path)) {
      return true;
    }
  }
  return false;
}

}  // namespace

IndexOverlay read_index_overlay(LocalRepository& repository, const git::ObjectSource& trees,
                                const proto::MountStatus& status, const SelectedTree& head,
                                bool is_forced) {
  const proto::CheckoutState& checkout = status.checkout();
  if (status.is_index_described() && SelectedTree::decode(checkout.selection()) == head) {
    return {checkout.staged_entries().begin(), checkout.staged_entries().end()};
  }
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  if (index.file.empty()) {
    return {};
  }
  if (!is_forced) {
    check_merged(index);
  }
  return compare_index(trees, index, head, is_forced);
}

std::vector<std::string> carry_index_overlay(const git::ObjectSource& objects,
                                             const IndexOverlay& overlay,
                                             const PlanOptions& options,
                                             proto::SwitchRequest& request) {
  PathResolver old_paths(objects, options.head_tree.value_or(git::ObjectId()));
  PathResolver new_paths(objects, options.target_tree);
  std::pmr::monotonic_buffer_resource memory;
  std::vector<std::string> conflicts;
  for (const proto::StagedEntry& staged : overlay) {
    const std::string& path = staged.path();
    std::optional<IndexRecord> record = to_record(staged, memory);
    if (record && options.is_forced) {
      record->mark_dirty();
    }
    const MergedEntry file{.name = get_base_name(path),
                           .records = std::span(record ? &*record : nullptr, record ? 1 : 0),
                           .head = old_paths.find_leaf(path),
                           .target = new_paths.find_leaf(path)};
    const bool is_in_cone = options.profile.includes_file(path);
    const FilePlan plan = plan_file(options, {get_parent_prefix(path), is_in_cone}, file, memory);
    if (plan.loses_staged_change || (plan.record && !file.head && !file.target &&
                                     has_type_conflict(objects, path, old_paths, new_paths))) {
      conflicts.push_back(path);
    }
    if (!plan.equals_target || (plan.record && has_other_flags(*plan.record, is_in_cone))) {
      *request.mutable_checkout()->add_staged_entries() = encode_staged_entry(
          plan.record ? plan.record->decode() : IndexEntry{.path = path, .mode = 0});
    }
    proto::PathChange& change = *request.add_index_changes();
    change.set_path(path);
    if (plan.change) {
      *change.mutable_old_file() = encode_version(plan.change->old_record);
      *change.mutable_new_file() = encode_version(plan.change->new_record);
    }
  }
  return conflicts;
}

}  // namespace weir::client
