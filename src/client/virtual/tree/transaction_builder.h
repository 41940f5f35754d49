// Builds the records of a mount's journal. Nothing here changes a node.

#pragma once

#include "client/virtual/tree/node.h"

namespace weir::client {

// Builds a proto::TreeTransaction.
class TransactionBuilder {
 public:
  // The caller may change the returned record.
  proto::NodeRecord& set_node(const VirtualNode& node);
  proto::NodeRecord& add_node(NodeId id, uint64_t inode_key, uint32_t mode, FileTime time);
  // As set_node(). A cached file also gets a durable entry.
  proto::NodeRecord& set_node_durably(const VirtualNode& node);
  void link_node(NodeId directory, std::string_view name, NodeId node);
  // Leaves the name absent, whether or not the source has it.
  void remove_entry(NodeId directory, std::string_view name, bool is_in_source);
  void follow_source(NodeId directory, std::string_view name, FileTime time);

  proto::TreeTransaction transaction;

 private:
  proto::EntryRecord& add_entry(NodeId directory, std::string_view name);
};

// Appends to `records` the transactions that rebuild every durable name below `directory`.
void encode_snapshot(const VirtualNode& directory, std::vector<Bytes>& records);

}  // namespace weir::client
