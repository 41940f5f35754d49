#include "storage/ingest/pending_segments.h"

#include "storage/index/ordinal_table.h"
#include "storage/ingest/push_output.h"

namespace weir::storage {
namespace {

void check_same_content(const EntryLocation& left, const EntryLocation& right) {
  const git::ObjectId id = left.segment->get_table().get_id(left.index);
  const Entry& left_entry = left.get_entry();
  const Entry& right_entry = right.get_entry();
  if (left_entry.type != right_entry.type || left_entry.content_size != right_entry.content_size) {
    throw_hash_collision(id);
  }
  if (left_entry.kind != EntryKind::manifest && right_entry.kind != EntryKind::manifest) {
    if (*read_entry_content(*left.segment, left.index) !=
        *read_entry_content(*right.segment, right.index)) {
      throw_hash_collision(id);
    }
    return;
  }
  // The chunks may not be on this voter. Ingest compares the contents when the push is repeated.
  if (left.segment->read_entry(left.index) != right.segment->read_entry(right.index)) {
    throw Error(ErrorCode::conflict, "another push has just sent blob {} with other chunks", id);
  }
}

}  // namespace

// The objects of one segment, by id. Immutable.
class PendingSegments::SegmentObjects {
 public:
  explicit SegmentObjects(SegmentPointer segment)
      : segment_(std::move(segment)), table_(get_entry_count()) {
    for_each_object([&](const git::ObjectId& id, const EntryLocation& location) {
      table_.insert(absl::HashOf(id), location.index, [](EntryIndex) { return false; });
    });
  }

  void compare_with(const SegmentObjects& other) const {
    if (other.get_entry_count() < get_entry_count()) {
      other.compare_with(*this);
      return;
    }
    const EntryTable& other_entries = other.segment_->get_table();
    for_each_object([&](const git::ObjectId& id, const EntryLocation& location) {
      const auto has_id = [&](EntryIndex index) { return other_entries.get_id(index) == id; };
      if (const std::optional<EntryIndex> index = other.table_.find(absl::HashOf(id), has_id)) {
        check_same_content(location, {other.segment_.get(), *index});
      }
    });
  }

  // An unreadable entry is not compared, so that a push can replace it.
  void compare_with(const ObjectReader& reader) const {
    CopyChecker checker([](const SegmentId& /*id*/) { return false; });
    for_each_object([&](const git::ObjectId& id, const EntryLocation& location) {
      if (const std::optional<Ordinal> ordinal = reader.find(id)) {
        if (const EntryLocation other = reader.locate(*ordinal);
            other.segment != segment_.get() && checker.is_entry_readable(other)) {
          check_same_content(location, other);
        }
      }
    });
  }

 private:
  EntryIndex get_entry_count() const { return segment_->get_info().history.end; }

  void for_each_object(
      absl::FunctionRef<void(const git::ObjectId&, const EntryLocation&)> visit) const {
    const EntryTable& entries = segment_->get_table();
    for (EntryIndex index = 0; index < get_entry_count(); ++index) {
      if (entries.get_entry(index).kind != EntryKind::chunk) {
        visit(entries.get_id(index), {segment_.get(), index});
      }
    }
  }

  const SegmentPointer segment_;
  OrdinalTable table_;
};

void PendingSegments::admit(const SegmentPointer& segment) {
  const auto objects = std::make_shared<const SegmentObjects>(segment);
  const ObjectReader reader = committed_.open_reader();
  std::vector<std::shared_ptr<const SegmentObjects>> earlier;
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(segments_, [&](const auto& entry) { return reader.has_segment(entry.first); });
    for (const auto& [id, other] : segments_) {
      if (id.find_push_nonce() != segment->get_id().find_push_nonce()) {
        earlier.push_back(other);
      }
    }
    segments_.emplace(segment->get_id(), objects);
  }
  // Ingest has compared the segments of one push with each other. A segment that is refused stays
  // pending, since an earlier call may have admitted it.
  for (const std::shared_ptr<const SegmentObjects>& other : earlier) {
    objects->compare_with(*other);
  }
  objects->compare_with(reader);
}

void PendingSegments::release(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  segments_.erase(id);
}

}  // namespace weir::storage
