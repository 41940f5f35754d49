// The rules are those of a checkout of real files (workspace/checkout). A path whose checked-out
// version changes is written or removed. Then each empty directory above a removed path goes, even
// if the user had deleted that file already. Nothing else is touched.

#include "client/virtual/tree/tree_switch.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/virtual/tree/switch_entry.h"
#include "util/algorithm.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

struct SwitchResult {
  bool is_present = false;
  bool is_replaced = false;
  bool has_removal = false;       // Of a checked-out path, at or below the name.
  bool holds_files = is_present;  // False for directories with nothing else in them.
};

bool holds_files(NodeTable& nodes, const VirtualNode& node) {
  return !node.directory || std::ranges::any_of(nodes.list_names(node), [&](const auto& name) {
    const auto entry = node.directory->entries.find(name);
    return entry == node.directory->entries.end() || holds_files(nodes, *entry->second);
  });
}

// Whether anything at or below `node` comes from a Git object.
bool uses_objects(const VirtualNode* node) {
  return node != nullptr &&
         (!node->object_id.is_zero() ||
          (node->directory && std::ranges::any_of(node->directory->entries, [](const auto& entry) {
             return uses_objects(entry.second);
           })));
}

std::string get_prefix(const std::string& directory_path) {
  return directory_path.empty() ? "" : directory_path + '/';
}

template <typename Value>
bool has_path_below(const absl::btree_map<std::string, Value>& paths, const std::string& path) {
  if (paths.empty()) {
    return false;
  }
  const std::string prefix = get_prefix(path);
  const auto next = paths.lower_bound(prefix);
  return next != paths.end() && next->first.starts_with(prefix);
}

class SwitchPlanner {
 public:
  SwitchPlanner(NodeTable& nodes, const proto::SwitchRequest& request, FileTime time,
                const ReadOnlyPolicy& policy)
      : nodes_(nodes),
        policy_(policy),
        old_selection_(SelectedTree::decode(request.old_selection())),
        new_selection_(SelectedTree::decode(request.checkout().selection())),
        is_forced_(request.is_forced()),
        releases_local_files_(request.releases_local_files()),
        kept_(request.kept_paths().begin(), request.kept_paths().end()),
        time_(time) {
    for (const proto::LocalPath& local : request.discarded()) {
      discarded_[local.change().path()] = local.version();
    }
    for (const proto::PathChange& change : request.index_changes()) {
      index_changes_[change.path()] = &change;
    }
    for (int index = 0; index < request.converted_paths_size(); ++index) {
      converted_[request.converted_paths(index)] = index;
    }
  }

  SwitchPlan plan() {
    const auto get_root = [](const SelectedTree& tree) {
      return EntryVersion{git::kModeTree, tree.id, tree.cone.get_coverage("")};
    };
    VirtualNode& root = nodes_.get_node(kRootNodeId);
    plan_directory(&root, root.to_record(), "", get_root(old_selection_), get_root(new_selection_));
    return std::move(plan_);
  }

 private:
  // Gives the directory of `record` the new tree as its source, and returns the sum of its
  // names' outcomes. `directory` is its node, or null if it is to be created.
  SwitchResult plan_directory(VirtualNode* directory, proto::NodeRecord record,
                              const std::string& path, const EntryVersion& old_tree,
                              const EntryVersion& new_tree) {
    const git::ObjectId source_id = directory ? directory->object_id : git::ObjectId();
    const git::ObjectId new_source_id = new_tree.is_checked_out() ? new_tree.id : git::ObjectId();
    const bool has_index_changes = has_path_below(index_changes_, path);
    // Then only the durable entries can need work.
    const bool is_source_current = old_tree == new_tree && new_tree.is_full() &&
                                   source_id == new_tree.id && !has_index_changes &&
                                   !has_path_below(converted_, path);
    // The root keeps its mode, which may be what protects the workspace.
    const bool has_new_mode = is_forced_ && !path.empty() && new_tree.is_checked_out() &&
                              reset_mode(record, path, git::kModeTree);
    if (is_source_current && !has_new_mode && directory != nullptr &&
        directory->directory->entries.empty()) {
      return {.is_present = true};
    }
    TreeSource& trees = nodes_.get_tree_source();
    const std::array listings = {trees.get_listing(new_tree.id), trees.get_listing(old_tree.id),
                                 trees.get_listing(source_id)};
    const auto& [new_listing, old_listing, source] = listings;
    const size_t listing_count = listings.size() - (source == old_listing ? 1 : 0);

    SwitchResult total;
    size_t unvisited_count = new_listing->get_entries().size();
    for (const std::string_view name : list_names(
             directory, path, std::span(listings).first(is_source_current ? 0 : listing_count))) {
      SwitchEntry entry{directory, record.id(), record.inode_key(), std::string(name),
                        join_path(path, name)};
      if (directory != nullptr && directory->directory->entries.contains(entry.name)) {
        entry.node = directory->directory->entries.at(entry.name);
        entry.is_removed = entry.node == nullptr;
      } else {
        entry.source = to_version(source->find(name));
      }
      const EntryVersion new_version = to_version(new_listing->find(name));
      unvisited_count -= new_version.exists() ? 1 : 0;
      entry.new_source = new_tree.is_checked_out() ? new_version : EntryVersion();
      set_versions(entry,
                   apply_cone(to_version(old_listing->find(name)), old_tree, old_selection_.cone,
                              entry.path),
                   apply_cone(new_version, new_tree, new_selection_.cone, entry.path));
      const SwitchResult outcome = plan_name(entry);
      total.is_present |= outcome.is_present;
      total.has_removal |= outcome.has_removal;
      total.holds_files |= outcome.holds_files;
      total.is_replaced |= outcome.is_replaced;
    }
    total.is_present |= unvisited_count > 0;
    if (total.is_replaced) {
      record.set_modification_time(time_);
      record.set_change_time(time_);
      plan_.stale_directories.push_back(record.id());
    }
    if (total.is_replaced || has_new_mode || directory == nullptr || source_id != new_source_id) {
      record.set_object_id(encode_id(new_source_id));
      *plan_.changes.transaction.add_nodes() = std::move(record);
    }
    return total;
  }

  // Gives `record` the mode of a new checkout, and returns whether that changes it.
  bool reset_mode(proto::NodeRecord& record, const std::string& path, uint32_t git_mode) {
    const uint32_t mode = nodes_.get_checkout_mode(policy_, path, git_mode);
    if (mode == record.mode()) {
      return false;
    }
    record.set_mode(mode);
    record.set_change_time(time_);
    plan_.stale_files.push_back(record.id());
    return true;
  }

  std::vector<std::string_view> list_names(const VirtualNode* directory, const std::string& path,
                                           std::span<const ListingPointer> listings) const {
    std::vector<std::string_view> names;
    if (directory != nullptr) {
      for (const auto& [name, node] : directory->directory->entries) {
        names.push_back(name);
      }
    }
    for (const ListingPointer& listing : listings) {
      for (const ListedEntry& entry : listing->get_entries()) {
        names.push_back(entry.name);
      }
    }
    const std::string prefix = get_prefix(path);
    for (auto change = index_changes_.lower_bound(prefix);
         change != index_changes_.end() && change->first.starts_with(prefix); ++change) {
      const std::string_view rest = std::string_view(change->first).substr(prefix.size());
      names.push_back(rest.substr(0, rest.find('/')));
    }
    sort_and_deduplicate(names);
    return names;
  }

  void set_versions(SwitchEntry& entry, const EntryVersion& old_version,
                    const EntryVersion& new_version) const {
    entry.old_tree = old_version.get_tree();
    entry.new_tree = new_version.get_tree();
    entry.has_skipped_blob = new_version.get_file().exists() && !new_version.is_submodule() &&
                             !new_version.is_checked_out() &&
                             (is_forced_ || old_version.is_checked_out() ||
                              old_version.get_file() != new_version.get_file());
    if (const auto change = index_changes_.find(entry.path); change != index_changes_.end()) {
      entry.old_file = to_version(change->second->old_file());
      entry.new_file = to_version(change->second->new_file());
      return;
    }
    entry.new_file = new_version.is_checked_out() ? new_version.get_file() : EntryVersion();
    // Git tracks a file that a user has put at a path outside the cone.
    const bool is_affected = old_version.get_file() != new_version.get_file() ||
                             (is_forced_ && !new_version.is_checked_out());
    if (old_version.is_checked_out() || (entry.exists() && is_affected)) {
      entry.old_file = old_version.get_file();
    }
    if (is_forced_ && entry.exists() && !entry.old_file.exists() && !new_version.is_checked_out()) {
      entry.old_file = new_version.get_file();
    }
  }

  // As in Git, a file that the user has deleted comes back only if its version changes.
  bool writes_file(const SwitchEntry& entry) const {
    return entry.new_file.exists() && (is_forced_ || entry.old_file != entry.new_file);
  }

  SwitchResult plan_name(SwitchEntry& entry) {
    if (entry.is_directory()) {
      return plan_present_directory(entry);
    }
    return entry.exists() ? plan_present_file(entry) : plan_absent_name(entry);
  }

  SwitchResult plan_present_file(const SwitchEntry& entry) {
    if (is_discarded(entry)) {
      return replace_name(entry);
    }
    if (releases_local_files_ && is_releasable(entry)) {
      return ask_caller(entry);
    }
    if (!writes_file(entry) && !entry.removes_file()) {
      return create_directory(entry).is_present ? ask_caller(entry) : keep_name(entry);
    }
    if (kept_.contains(entry.path)) {
      if (entry.node != nullptr) {
        plan_.kept_files.push_back(entry.node->id);
      }
      return keep_name(entry);
    }
    if (entry.has_version(entry.new_file)) {
      // New attributes may give the blob other bytes.
      return is_forced_ && converted_.contains(entry.path) ? ask_caller(entry) : keep_name(entry);
    }
    return entry.has_version(entry.old_file) || (is_forced_ && entry.removes_file())
               ? replace_name(entry)
               : ask_caller(entry);
  }

  // Whether the source's entry could stand in for a local file, if their bytes are equal.
  bool is_releasable(const SwitchEntry& entry) const {
    const VirtualNode* node = entry.node;
    return node != nullptr && node->has_local_file() && node->links.size() == 1 &&
           S_ISREG(entry.new_file.mode) && entry.old_file == entry.new_file &&
           entry.new_file == entry.new_source && !kept_.contains(entry.path) &&
           node->mode == nodes_.get_checkout_mode(policy_, entry.path, entry.new_file.mode);
  }

  SwitchResult plan_absent_name(const SwitchEntry& entry) {
    if (writes_file(entry)) {
      // The caller has converted only the files that change.
      const bool is_restored = entry.old_file == entry.new_file && !is_discarded(entry);
      return is_restored ? ask_caller(entry) : write_file(entry);
    }
    SwitchResult result = create_directory(entry);
    if (!result.is_present) {
      keep_name(entry);
    }
    result.has_removal |= entry.removes_file();
    return result;
  }

  SwitchResult plan_present_directory(SwitchEntry& entry) {
    const bool has_index_changes = has_path_below(index_changes_, entry.path);
    if (entry.node == nullptr && !has_index_changes && !has_path_below(converted_, entry.path) &&
        entry.source == (entry.source.is_tree() ? entry.old_tree : entry.old_file) &&
        (entry.source.is_submodule() || !entry.old_file.exists())) {
      if (entry.old_tree == entry.new_tree && entry.old_file == entry.new_file) {
        return keep_name(entry);
      }
      entry.old_tree = {};
      return replace_name(entry);
    }
    if (is_forced_ && entry.new_file.is_submodule()) {
      plan_.response.add_gitlink_paths(entry.path);
    }
    const bool is_in_the_way = writes_file(entry)
                                   ? !entry.new_file.is_submodule()
                                   : entry.has_skipped_blob && !entry.new_file.exists();
    const bool loses_submodule = entry.removes_file() && entry.old_file.is_submodule();
    if (is_forced_ && (is_in_the_way || entry.has_skipped_blob ||
                       (loses_submodule && !kept_.contains(entry.path)))) {
      return is_discarded(entry) ? replace_name(entry) : ask_caller(entry);
    }
    const bool has_work_below = has_index_changes || entry.new_tree.is_checked_out() ||
                                entry.old_tree != entry.new_tree ||
                                (is_forced_ && entry.old_tree.exists());
    if (!has_work_below && !is_in_the_way && !loses_submodule) {
      return keep_name(entry);
    }
    entry.node = nodes_.find_child(*entry.directory, entry.name);
    entry.source = {};
    const SwitchResult content = plan_directory(entry.node, entry.node->to_record(), entry.path,
                                                entry.old_tree, entry.new_tree);
    if (is_in_the_way) {
      return content.holds_files ? ask_caller(entry) : replace_name(entry);
    }
    if (!content.is_present && !entry.new_file.exists() &&
        (content.has_removal || loses_submodule)) {
      return remove_name(entry);
    }
    if (!entry.new_file.exists() && (!content.is_present || !entry.new_tree.is_checked_out())) {
      add_untracked_path(entry);
    }
    return {.is_present = true, .holds_files = content.holds_files};
  }

  // Makes the name look the same under the new source.
  SwitchResult keep_name(const SwitchEntry& entry) {
    if (!entry.exists()) {
      if (entry.is_removed != entry.new_source.exists()) {
        plan_.changes.remove_entry(entry.directory_id, entry.name, entry.new_source.exists());
      }
      return {};
    }
    if (!entry.new_file.exists() && !(entry.is_directory() && entry.new_tree.is_checked_out())) {
      add_untracked_path(entry);
    }
    if (entry.node == nullptr && entry.source == entry.new_source) {
      return {.is_present = true};
    }
    const VirtualNode* node = nodes_.find_child(*entry.directory, entry.name);
    if (!node->is_durable) {
      plan_.changes.set_node_durably(*node);
    } else if (is_forced_ && entry.new_file.exists() && (S_ISREG(node->mode) || node->directory)) {
      // Under core.fileMode=false, the caller keeps a file whose executable bit differs.
      const uint32_t file_mode =
          S_ISREG(entry.new_file.mode) ? entry.new_file.mode : node->get_git_mode();
      if (proto::NodeRecord record = node->to_record();
          reset_mode(record, entry.path, node->directory ? git::kModeTree : file_mode)) {
        *plan_.changes.transaction.add_nodes() = std::move(record);
      }
    }
    if (uses_objects(node) && (node->directory || node->object_id != entry.new_source.id)) {
      plan_.response.set_uses_older_trees(true);
    }
    return {.is_present = true, .holds_files = holds_files(nodes_, *node)};
  }

  // Replaces whatever has the name by what the switch writes there.
  SwitchResult replace_name(const SwitchEntry& entry) {
    if (entry.new_file.exists()) {
      return write_file(entry);
    }
    const SwitchResult result = create_directory(entry);
    return result.is_present ? result : remove_name(entry);
  }

  SwitchResult write_file(const SwitchEntry& entry) {
    const EntryVersion& file = entry.new_file;
    if (const auto converted = converted_.find(entry.path); converted != converted_.end()) {
      plan_.converted_files.emplace_back(converted->second, add_node(entry, file.mode).id());
    } else if (file == entry.new_source) {
      plan_.changes.follow_source(entry.directory_id, entry.name, time_);
    } else if (proto::NodeRecord& record = add_node(entry, file.mode); !file.is_submodule()) {
      record.set_object_id(encode_id(file.id));
      record.set_size(index_changes_.at(entry.path)->new_size());
      plan_.response.set_uses_older_trees(true);
    }
    return finish_replacement(entry);
  }

  SwitchResult remove_name(const SwitchEntry& entry) {
    plan_.changes.remove_entry(entry.directory_id, entry.name, entry.new_source.exists());
    add_stale_entry(entry, /*is_removed=*/true, start_time_, plan_);
    return {.is_replaced = true, .has_removal = true};
  }

  // Replaces the name by a directory with the files that the switch writes below it. If there are
  // none, it changes nothing.
  SwitchResult create_directory(const SwitchEntry& entry) {
    EntryVersion old_tree = entry.old_tree;
    const EntryVersion& new_tree = entry.new_tree;
    if (!has_path_below(index_changes_, entry.path)) {
      if (!new_tree.is_checked_out() && !old_tree.is_partial()) {
        return {.has_removal = old_tree.is_checked_out()};
      }
      if (new_tree.is_full() && is_forced_ && old_tree.is_checked_out()) {
        if (!is_discarded(entry)) {
          return ask_caller(entry);  // It has converted only the files that change.
        }
        old_tree = {};
      }
      if (new_tree.is_full() && old_tree == new_tree) {
        return {};
      }
      if (new_tree.is_full() && !old_tree.is_checked_out() &&
          !has_path_below(converted_, entry.path)) {
        plan_.changes.follow_source(entry.directory_id, entry.name, time_);
        return finish_replacement(entry);
      }
    }
    auto& nodes = *plan_.changes.transaction.mutable_nodes();
    auto& entries = *plan_.changes.transaction.mutable_entries();
    const int node_count = nodes.size();
    const int entry_count = entries.size();
    const SwitchResult content =
        plan_directory(nullptr, add_node(entry, git::kModeTree), entry.path, old_tree, new_tree);
    if (content.is_present) {
      return finish_replacement(entry);
    }
    nodes.DeleteSubrange(node_count, nodes.size() - node_count);
    entries.DeleteSubrange(entry_count, entries.size() - entry_count);
    return {.has_removal = content.has_removal};
  }

  SwitchResult finish_replacement(const SwitchEntry& entry) {
    add_stale_entry(entry, /*is_removed=*/false, start_time_, plan_);
    return {.is_present = true, .is_replaced = true};
  }

  proto::NodeRecord& add_node(const SwitchEntry& entry, uint32_t git_mode) {
    const NodeId id = nodes_.allocate_id();
    plan_.changes.link_node(entry.directory_id, entry.name, id);
    return plan_.changes.add_node(id,
                                  derive_inode_key(entry.directory_inode_key, entry.name, time_),
                                  nodes_.get_checkout_mode(policy_, entry.path, git_mode), time_);
  }

  // It replaces the paths below it, which were added last.
  void add_untracked_path(const SwitchEntry& entry) {
    if (!is_forced_ || entry.path == ".git") {
      return;
    }
    auto& paths = *plan_.response.mutable_untracked_paths();
    while (!paths.empty() && paths.rbegin()->starts_with(get_prefix(entry.path))) {
      paths.RemoveLast();
    }
    *paths.Add() = entry.path;
  }

  // Lists `entry` as undecided. It counts as absent, so that its directory is not listed as
  // undecided too.
  SwitchResult ask_caller(const SwitchEntry& entry) {
    *plan_.response.add_undecided() = describe_local_path(nodes_, entry);
    return {};
  }

  bool is_discarded(const SwitchEntry& entry) const {
    const auto discarded = discarded_.find(entry.path);
    return discarded != discarded_.end() &&
           (is_forced_ || discarded->second == get_version_stamp(nodes_, entry));
  }

  NodeTable& nodes_;
  const ReadOnlyPolicy& policy_;
  const SelectedTree old_selection_;
  const SelectedTree new_selection_;
  const bool is_forced_;
  const bool releases_local_files_;
  const absl::flat_hash_set<std::string> kept_;
  const FileTime time_;
  const Clock::time_point start_time_ = Clock::now();
  absl::flat_hash_map<std::string, uint64_t> discarded_;  // With the version stamps.
  absl::btree_map<std::string, const proto::PathChange*> index_changes_;
  absl::btree_map<std::string, int> converted_;
  SwitchPlan plan_;
};

}  // namespace

SwitchPlan plan_switch(NodeTable& nodes, const proto::SwitchRequest& request, FileTime time,
                       const ReadOnlyPolicy& policy) {
  return SwitchPlanner(nodes, request, time, policy).plan();
}

void commit_switch(NodeTable& nodes, const proto::SwitchRequest& request, SwitchPlan& plan,
                   uint64_t generation, FileTime time, ReadOnlyPolicy policy) {
  for (const NodeId id : plan.kept_files) {
    nodes.sync_file_first(nodes.get_node(id));
  }
  for (const auto& [index, id] : plan.converted_files) {
    nodes.get_files().adopt_incoming_file(index, id, time);
  }
  if (!plan.converted_files.empty()) {
    nodes.get_files().sync_names();
  }
  proto::CheckoutState& checkout = *plan.changes.transaction.mutable_checkout();
  checkout = request.checkout();
  checkout.set_generation(generation);
  checkout.set_time(plan.stale_directories.empty() ? nodes.get_checkout().time() : time);
  nodes.commit(plan.changes);
  nodes.set_read_only_policy(std::move(policy));
  if (request.changes_attributes()) {
    std::ranges::copy(nodes.update_cached_modes(), std::back_inserter(plan.stale_files));
  }
}

}  // namespace weir::client
