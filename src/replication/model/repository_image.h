// A copy of one repository's replicated state, for backup and restore.

#pragma once

#include "replication/model/repository_image.pb.h"
#include "replication/model/segments.h"

namespace weir::replication {

struct RepositoryImage {
  // One record of a RepositoryTable. `key` lacks the repository prefix.
  struct Entry {
    Bytes key;
    Bytes value;

    static auto get_fields(auto& self) { return std::tie(self.key, self.value); }
  };

  RepositoryRecord record;
  uint64_t last_id = 0;  // No id in the entries is greater.
  std::vector<Entry> entries;

  // The catalog.
  std::vector<SegmentRecord> list_segments() const;

  static auto get_fields(auto& self) { return std::tie(self.record, self.last_id, self.entries); }
};

// The image holds every RepositoryTable but the staged parts of a restore, so a new table needs no
// change here.
RepositoryImage make_repository_image(const State& state, RepositoryId repository_id);

// Returns images that each have the record of `image` and a range of its entries. A range ends with
// the entry that brings it to `part_bytes`. There is at least one image.
std::vector<RepositoryImage> split_repository_image(RepositoryImage image, uint64_t part_bytes);

// Throws conflict if `target` has a lock, or a rule or a protection that a new repository lacks.
// A restore replaces all of these by those of its image.
void check_no_own_restrictions(const State& state, const RepositoryRecord& target);

// Fills an empty repository from an image, which may come from another cluster. The repository
// keeps its id and name. The retention period of superseded values and pins starts again.
//
// Throws conflict if the repository has ever had objects, and invalid_input if its object format
// differs. At the first format level, nodes delete uncommitted segments of earlier epochs, so it
// also throws conflict if the repository has left its first epoch. From format level 5 on, it also
// throws like check_no_own_restrictions().
struct RestoreRepository {
  static constexpr std::string_view kName = "restore_repository";

  RepositoryId repository_id = 0;
  RepositoryImage image;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.repository_id, self.image); }
};

// Stores a part of an image that is too large for RestoreRepository. No query reads it, so the
// repository stays empty. Part 0 discards the parts of other restores. Throws like
// RestoreRepository.
struct StageRestorePart {
  static constexpr std::string_view kName = "stage_restore_part";
  static constexpr FormatLevel kFormatLevel = 4;

  proto::RestorePart part;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.part); }
};

// RestoreRepository for the entries of `last_part` and of the staged parts before it. Throws
// conflict if one of those has been discarded.
struct CompleteRestore {
  static constexpr std::string_view kName = "complete_restore";
  static constexpr FormatLevel kFormatLevel = StageRestorePart::kFormatLevel;

  proto::RestorePart last_part;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.last_part); }
};

// For commands: erases the staged parts of `repository` if it has objects, so that no restore can
// use them.
void erase_unusable_restore_parts(State& state, const RepositoryRecord& repository);

}  // namespace weir::replication
