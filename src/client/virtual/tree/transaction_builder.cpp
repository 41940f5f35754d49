#include "client/virtual/tree/transaction_builder.h"

namespace weir::client {

proto::NodeRecord& TransactionBuilder::set_node(const VirtualNode& node) {
  return *transaction.add_nodes() = node.to_record();
}

proto::NodeRecord& TransactionBuilder::add_node(NodeId id, uint64_t inode_key, uint32_t mode,
                                                FileTime time) {
  proto::NodeRecord& record = set_node({.id = id,
                                        .inode_key = inode_key,
                                        .mode = mode,
                                        .modification_time = time,
                                        .change_time = time});
  record.set_source_time(S_ISDIR(mode) ? time : 0);
  return record;
}

proto::NodeRecord& TransactionBuilder::set_node_durably(const VirtualNode& node) {
  if (!node.is_durable && !node.links.empty()) {
    link_node(node.links.front().directory->id, node.links.front().name, node.id);
  }
  return set_node(node);
}

void TransactionBuilder::link_node(NodeId directory, std::string_view name, NodeId node) {
  add_entry(directory, name).set_node_id(node);
}

void TransactionBuilder::remove_entry(NodeId directory, std::string_view name, bool is_in_source) {
  add_entry(directory, name).set_is_removed(is_in_source);
}

void TransactionBuilder::follow_source(NodeId directory, std::string_view name, FileTime time) {
  add_entry(directory, name).set_source_time(time);
}

proto::EntryRecord& TransactionBuilder::add_entry(NodeId directory, std::string_view name) {
  proto::EntryRecord& record = *transaction.add_entries();
  record.set_directory_id(directory);
  record.set_name(std::string(name));
  return record;
}

// Each name with a node has a record of its own, so that damage costs few names.
void encode_snapshot(const VirtualNode& directory, std::vector<Bytes>& records) {
  TransactionBuilder other_names;
  for (const auto& [name, child] : directory.directory->entries) {
    if (child == nullptr) {
      other_names.remove_entry(directory.id, name, /*is_in_source=*/true);
      continue;
    }
    TransactionBuilder changes;
    changes.set_node(*child);
    changes.link_node(directory.id, name, child->id);
    records.push_back(changes.transaction.SerializeAsString());
    if (child->directory) {
      encode_snapshot(*child, records);
    }
  }
  for (const auto& [name, time] : directory.directory->source_times) {
    other_names.follow_source(directory.id, name, time);
  }
  if (!other_names.transaction.entries().empty()) {
    records.push_back(other_names.transaction.SerializeAsString());
  }
}

}  // namespace weir::client
