#include "client/workspace/checkout/blob_consumers.h"

#include <absl/container/flat_hash_map.h>

#include "client/large_files/unnamed_file.h"
#include "client/store/paths.h"
#include "client/workspace/files/file_comparison.h"
#include "platform/capabilities.h"
#include "platform/page_cache.h"

namespace weir::client {
namespace {

// Each holds a descriptor. Further large blobs are written from their packs.
constexpr size_t kMaxUnnamedFileCount = 256;
constexpr size_t kMinPrefetchedBaseCount = 8;

// A new file inherits its group and access control list from the directory in which it is opened,
// and so do the directories that will be created between that one and `path`.
std::string_view find_existing_parent(const Directory& root, std::string_view path) {
  std::string_view prefix = get_parent_prefix(path);
  while (!prefix.empty() && !root.open_below(prefix)) {
    prefix = get_parent_prefix(prefix.substr(0, prefix.size() - 1));
  }
  return prefix;
}

}  // namespace

std::optional<File> open_regular_file(const Directory& root, std::string_view path) {
  const std::optional<Directory> directory = root.open_below(get_parent_prefix(path));
  const std::string name(get_base_name(path));
  const auto status = directory ? directory->get_status(name.c_str()) : std::nullopt;
  return status && status->is_regular_file() ? directory->try_open_for_reading(name.c_str())
                                             : std::nullopt;
}

std::optional<ByteView> ChangeConsumer::read_base(size_t index, const git::ObjectId& base_id,
                                                  Bytes& buffer) {
  const std::optional<IndexRecord>& record = get_change(index).old_record;
  const std::optional<File> file =
      record && record->get_id() == base_id
          ? target_.root.try_open_for_reading(record->get_path().data())
          : std::nullopt;
  if (!file) {
    return std::nullopt;
  }
  const FileStatus status = get_file_status(*file);
  const auto size = status.size;
  if (!status.is_regular_file() || size > kMaxRewrittenBytes ||
      !(trusts_any_file_ || record->matches(status))) {
    return std::nullopt;
  }
  return read_file_range(*file, 0, size, buffer);
}

// Reads that are in flight together take a third of the time, and half of the CPU time,
// of serial ones (journal/single-pass.md). Two files stand for the others, since cached ones need
// no second open.
void ChangeConsumer::prefetch_bases(std::span<const size_t> indexes) {
  const auto open_base = [this](size_t index) {
    const std::optional<IndexRecord>& record = get_change(index).old_record;
    return record && record->get_stat().size <= kMaxRewrittenBytes
               ? target_.root.try_open_for_reading(record->get_path().data())
               : std::nullopt;
  };
  const auto is_uncached = [&](size_t index) {
    const std::optional<File> file = open_base(index);
    return file && is_file_uncached(*file);
  };
  if (!get_system_capabilities().can_prefetch_files || indexes.size() < kMinPrefetchedBaseCount ||
      !(is_uncached(indexes.front()) || is_uncached(indexes.back()))) {
    return;
  }
  for (const size_t index : indexes) {
    if (const std::optional<File> file = open_base(index)) {
      start_reading_file(*file);
    }
  }
}

std::optional<File> ChangeConsumer::open_base_file(size_t index) {
  return open_regular_file(target_.root, get_change(index).get_path());
}

bool ChangeConsumer::trusts_base_file(size_t index) {
  const FileChange& change = get_change(index);
  const std::optional<FileStatus> status =
      change.old_record ? target_.root.get_status_below(change.get_path()) : std::nullopt;
  return status && change.old_record->matches(*status);
}

std::unique_ptr<BlobStream> ChangeConsumer::open_stream(size_t index, uint64_t /*size*/) {
  FileChange& change = get_change(index);
  return unnamed_file_count_++ < kMaxUnnamedFileCount
             ? open_unnamed_file(
                   target_.work_tree / find_existing_parent(target_.root, change.get_path()),
                   change.get_new_permissions(), change.new_file,
                   target_.flush_mode != FlushMode::defer)
             : nullptr;
}

void KeepingConsumer::consume(size_t index, ByteView content) {
  FileChange& change = get_change(index);
  change.new_size = content.size();
  change.kept_bytes = arena_.try_copy(content);
}

void KeepingConsumer::consume_delta(size_t index, ByteView content, ByteView delta) {
  FileChange& change = get_change(index);
  change.new_size = content.size();
  change.kept_bytes = arena_.try_copy(delta);
  change.is_kept_as_delta = change.kept_bytes.has_value();
  change.blob_checksum = compute_checksum(content);
}

WritingConsumer::WritingConsumer(const ConsumerTarget& target, std::span<FileChange* const> changes,
                                 bool stores_blobs)
    : ChangeConsumer(target, changes, !stores_blobs), next_with_same_blob_(changes.size()) {
  absl::flat_hash_map<git::ObjectId, uint32_t> last_indexes;
  last_indexes.reserve(changes.size());
  for (uint32_t index = 0; index < changes.size(); ++index) {
    const auto [last, is_first] =
        last_indexes.try_emplace(changes[index]->new_record->get_id(), index);
    if (!is_first) {
      next_with_same_blob_[std::exchange(last->second, index)] = index;
    }
  }
}

// A file with converted content is no base, and every conversion changes the size.
bool WritingConsumer::has_base(size_t index, uint64_t size) {
  const FileChange& change = get_change(index);
  const std::optional<IndexRecord>& record = change.old_record;
  if (!record || !record->is_regular_file() || record->is_dirty() || size > kMaxRewrittenBytes) {
    return false;
  }
  if (!is_inspected_) {
    // The size is zero if the index has no stat data.
    return record->get_stat().size == size || record->get_stat().size == 0;
  }
  return (change.disk_state == DiskState::rewritable ||
          change.disk_state == DiskState::replaceable) &&
         !change.has_new_content && change.disk_stat.size == size;
}

void WritingConsumer::expect_blob(size_t index, uint64_t size) {
  get_change(index).new_size = size;
  while ((index = next_with_same_blob_[index]) != 0) {
    get_change(index).new_size = size;
  }
}

std::optional<ByteView> WritingConsumer::read_base(size_t index, const git::ObjectId& base_id,
                                                   Bytes& buffer) {
  const FileChange& change = get_change(index);
  const std::optional<ByteView> content =
      change.old_record && change.old_record->get_id() == base_id
          ? writer_->read_old_file(change, buffer)
          : std::nullopt;
  return content ? content : ChangeConsumer::read_base(index, base_id, buffer);
}

void WritingConsumer::open_bases(std::span<const size_t> indexes) {
  std::vector<const FileChange*> rewritten_changes;
  std::vector<size_t> other_indexes;
  for (const size_t index : indexes) {
    if (get_change(index).disk_state == DiskState::rewritable) {
      rewritten_changes.push_back(&get_change(index));
    } else {
      other_indexes.push_back(index);
    }
  }
  writer_->prefetch_old_files(rewritten_changes);
  prefetch_bases(other_indexes);
}

void WritingConsumer::write_files(size_t index, ByteView content, bool resembles_old_file) {
  writer_->write_blob(get_change(index), content, resembles_old_file);
  while ((index = next_with_same_blob_[index]) != 0) {
    writer_->write_blob(get_change(index), content, false);
  }
}

}  // namespace weir::client
