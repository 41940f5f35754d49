// Reads the database of a stopped etcd member. It has the entries that arrived in a Raft snapshot,
// which the write-ahead log lacks.
//
// The file is a bbolt B+tree of nested buckets. The bucket "key" maps each revision that has not
// been compacted to an mvccpb.KeyValue.

#pragma once

#include <map>

#include "platform/file.h"

namespace weir::replication {

struct EtcdDatabaseContent {
  std::map<uint64_t, Bytes> values_by_revision;
  uint64_t raft_index = 0;  // Of the last Raft entry that the database reflects.
};

// Returns every stored value of `key`, or none if the member has no database. Throws corruption if
// the tree is malformed. It does not detect damage within a value.
EtcdDatabaseContent read_etcd_database(const Path& etcd_directory, std::string_view key);

}  // namespace weir::replication
