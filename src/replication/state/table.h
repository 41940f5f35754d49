// Typed keys of the replicated state.

#pragma once

#include "util/codec.h"

namespace weir::replication {

// Assigned at creation and never reused, so a new repository under an old name has a new id.
using RepositoryId = uint64_t;

// The values are stored in keys: append, never renumber.
enum class TableId : uint8_t {
  repository_scope = 0,  // The common prefix of every RepositoryTable.
  log_position = 1,
  last_id = 2,
  request_outcomes = 3,
  request_parts = 4,
  repository_names = 6,
  repositories = 7,
  refs = 8,
  ref_changes = 9,
  latest_ref_changes = 10,
  segments = 11,
  segment_indexes = 12,
  pins = 13,
  retention_clock = 14,
  membership = 15,
  locks = 16,
  lock_paths = 17,
  tokens = 18,
  protection_patterns = 19,
  push_finalizations = 20,
  format_level = 21,
  format_level_start_ids = 22,
  ref_change_nonces = 23,
  last_expired_change_id = 24,
  repository_deletions = 25,
  rules = 26,
  groups = 27,
  lock_spelling_keys = 28,
  lock_spellings = 29,
  lock_requests = 30,
  locked_edits = 31,
  landed_commits = 32,
  incarnations = 40,
  durable_segments = 41,
  entry_deletions = 42,
  entry_deletion_indexes = 43,
  due_rewrites = 44,
  deleted_bytes = 45,
  tier = 46,
  offloaded_segments = 47,
  scheduled_deletions = 48,
  open_uploads = 49,
  landed_commit_order = 33,
  commit_originals = 85,
  merged_branches = 86,
  groups_by_identity = 34,
  members_by_group = 35,
  ref_history_start_id = 36,
  chunk_mark = 37,
  voter_retentions = 38,
  history_id = 60,
  voter_changes = 110,
  writer_tokens = 61,
  users = 95,
  identities_by_account = 96,
  sign_in_tokens = 97,
  sign_in_token_ids = 98,
  expired_change_ids = 62,
  first_history_id = 63,
  replaced_voter_urls = 64,
  clone_round = 65,
  replaced_histories = 66,
  restore_parts = 67,
  original_clusters = 68,
  erased_repositories = 70,
  last_backup = 71,
  former_default_branches = 72,
  last_pin_removal_clock = 73,
  pin_removal_count = 74,
  sites = 90,
  site_version = 91,
};

// A key, or a key prefix, under which values of type Record are stored.
template <typename Record>
struct Key {
  Bytes bytes;
};

inline void append_key_part(Bytes& key, uint64_t part) {
  Encoder(key).write_fixed(part);
}
inline void append_key_part(Bytes& key, ByteView part) {
  key.append(part);
}

// Keys sort by their parts: integers numerically, strings bytewise. Strings are not delimited, so
// only the last part may vary in length.
template <typename Record>
struct Table {
  TableId id;

  Key<Record> make_key(const auto&... parts) const {
    Key<Record> key{Bytes(1, static_cast<char>(id))};
    (append_key_part(key.bytes, parts), ...);
    return key;
  }
};

inline Bytes make_repository_prefix(RepositoryId repository_id) {
  return Table<Bytes>{TableId::repository_scope}.make_key(repository_id).bytes;
}

// A table whose records belong to one repository and are erased with it.
template <typename Record>
struct RepositoryTable {
  TableId id;

  Key<Record> make_key(RepositoryId repository_id, const auto&... parts) const {
    return {make_repository_prefix(repository_id) + Table<Record>{id}.make_key(parts...).bytes};
  }
};

}  // namespace weir::replication
