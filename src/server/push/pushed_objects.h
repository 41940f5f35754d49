#pragma once

#include "git/object.h"
#include "server/metrics/work_counters.h"
#include "storage/ingest/ingested_pack.h"

namespace weir::server {

// The objects that exist once a push is committed, for the walks in src/git.
//  `pack` must outlive it. For one thread.
class PushedObjects final : public git::ObjectSource {
 public:
  PushedObjects(const storage::IngestedPack& pack, git::HashAlgorithm algorithm)
      : pack_(pack), algorithm_(algorithm) {}

  git::HashAlgorithm get_algorithm() const override { return algorithm_; }

  std::optional<git::ObjectType> find_type(const git::ObjectId& id) const override {
    return pack_.find_type(id);
  }

  // Throws limit_exceeded past storage::kMaxBufferedObjectBytes.
  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    const std::optional<git::ObjectType> type = pack_.find_type(id);
    if (!type) {
      return std::nullopt;
    }
    ++get_work_counters().checked_object_count;
    return git::Object{*type, *pack_.read_content(id)};
  }

 private:
  const storage::IngestedPack& pack_;
  const git::HashAlgorithm algorithm_;
};

}  // namespace weir::server
