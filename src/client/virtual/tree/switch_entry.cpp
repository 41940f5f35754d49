#include "client/virtual/tree/switch_entry.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kMaxLookupLatency{1};

void describe_content(const NodeTable& nodes, const SwitchEntry& entry, proto::LocalPath& local) {
  if (!entry.exists()) {
    return;
  }
  const VirtualNode* node = entry.node;
  local.set_mode(node ? node->mode : nodes.to_file_mode(entry.source.mode));
  if (entry.is_directory()) {
    return;
  }
  if (node == nullptr || !node->object_id.is_zero()) {
    local.set_blob_id(encode_id(node ? node->object_id : entry.source.id));
  } else if (node->has_local_file()) {
    local.set_local_file(std::to_string(node->id));
  } else if (S_ISLNK(node->mode)) {
    local.set_link_target(node->link_target);
  }
}

}  // namespace

EntryVersion to_version(const ListedEntry* entry) {
  return entry != nullptr ? EntryVersion{entry->mode, entry->id} : EntryVersion();
}

EntryVersion to_version(const proto::FileVersion& message) {
  return {message.mode(), decode_id(message.object_id())};
}

EntryVersion apply_cone(EntryVersion version, const EntryVersion& parent,
                        const git::SparseProfile& cone, const std::string& path) {
  if (version.is_tree() && parent.is_partial()) {
    version.coverage = cone.get_coverage(path);
  } else if (version.exists() && !parent.is_checked_out()) {
    version.coverage = git::Coverage::none;
  }
  return version;
}

proto::LocalPath describe_local_path(const NodeTable& nodes, const SwitchEntry& entry) {
  proto::LocalPath local;
  local.set_version(get_version_stamp(nodes, entry));
  describe_content(nodes, entry, local);
  proto::PathChange& change = *local.mutable_change();
  change.set_path(entry.path);
  *change.mutable_old_file() = encode_version(entry.old_file.mode, entry.old_file.id);
  *change.mutable_new_file() = encode_version(entry.new_file.mode, entry.new_file.id);
  return local;
}

uint64_t get_version_stamp(const NodeTable& nodes, const SwitchEntry& entry) {
  if (entry.node == nullptr) {
    return 0;
  }
  const struct stat status = nodes.get_status(*entry.node);
  return compute_checksum(fmt::format("{} {} {} {}", entry.node->id, entry.node->write_count,
                                      status.st_mode, to_file_time(status.st_ctim)));
}

void add_stale_entry(const SwitchEntry& entry, bool is_removed, Clock::time_point start_time,
                     SwitchPlan& plan) {
  const VirtualNode* directory = entry.directory;
  if (directory == nullptr ||
      (directory->kernel_reference_count == 0 && directory->id != kRootNodeId)) {
    return;
  }
  const auto cached = directory->directory->cached_files.find(entry.name);
  const VirtualNode* node =
      cached != directory->directory->cached_files.end() ? cached->second : entry.node;
  // The kernel remembers absent names too.
  const bool is_cached = node != nullptr || !entry.exists();
  if (is_cached || directory->directory->requested_names.contains(entry.name)) {
    const bool becomes_directory = !entry.new_file.exists() || entry.new_file.is_submodule();
    plan.changed_names.push_back({directory->id, entry.path, is_removed,
                                  is_removed ? entry.is_directory() : becomes_directory});
  }
  if (is_cached) {
    const bool needs_eviction = node == nullptr || node->directory ||
                                start_time - node->last_lookup_time < kMaxLookupLatency;
    plan.stale_entries.push_back({directory->id, entry.name, needs_eviction});
  }
}

}  // namespace weir::client
