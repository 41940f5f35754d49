#include "bench/engine/loads/storm/slice_log.h"

#include "client/fetch/history_slices.h"
#include "platform/threads.h"
#include "wire/tree_edits.h"

namespace weir::bench {

void SliceLog::add_slice(const wire::HistorySlice& slice, ByteView body) {
  const uint64_t checksum = compute_checksum(body, slice.object_count);
  std::unique_lock lock(mutex_);
  if (checksums_.insert(checksum).second) {
    lock.unlock();
    Bytes copy(body);
    lock.lock();
    slices_.emplace_back(slice, std::move(copy));
  }
}

void SliceLog::add_tree_edits(Bytes edits) {
  const uint64_t checksum = compute_checksum(edits);
  const std::scoped_lock lock(mutex_);
  if (checksums_.insert(checksum).second) {
    tree_edits_.push_back(std::move(edits));
  }
}

void SliceLog::verify_slices(const SourceRepository& source, FailureLog& failures) const {
  const auto read_tree = [&](const git::ObjectId& id) {
    return std::make_shared<const Bytes>(source.get_objects().read(id, git::ObjectType::tree));
  };
  const auto check_object = [&](const auto& object) {
    if (!source.get_objects().contains(object.id)) {
      throw Error(ErrorCode::corruption, "object {} of a slice is not in the source", object.id);
    }
  };
  run_on_threads(slices_.size(), get_core_count(), [&](size_t index) {
    failures.try_run([&] {
      const auto& [slice, body] = slices_[index];
      client::resolve_history_slice(source.get_algorithm(), slice, body, check_object);
    });
  });
  run_on_threads(tree_edits_.size(), get_core_count(), [&](size_t index) {
    failures.try_run([&] {
      wire::apply_tree_edits(tree_edits_[index], source.get_algorithm(), read_tree, check_object);
    });
  });
}

}  // namespace weir::bench
