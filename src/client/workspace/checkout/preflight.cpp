#include "client/workspace/checkout/preflight.h"

#include <algorithm>
#include <atomic>
#include <climits>
#include <map>
#include <mutex>

#include "client/workspace/files/batches.h"
#include "platform/threads.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kMaxLinkTargetBytes = 4095;  // That of Linux.

constexpr uint64_t kBlockBytes = 4 * kKibibyte;
// For the refs, and for directories that grow.
constexpr uint64_t kReservedBytes = 256 * kKibibyte;
constexpr uint64_t kDirectoryEntryBytes = 128;
// Bounds what `ident`, CRLF and UTF-32 together make of a byte.
constexpr uint64_t kMaxConversionFactor = 64;
constexpr size_t kChangesPerThread = 2048;

uint64_t round_up_to_block(uint64_t size) {
  return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

// Remembers the first path that uses each name, such as that of a filter driver. Thread-safe.
class FirstUses {
 public:
  void add(const std::string& name, std::string_view path) {
    if (!name.empty()) {
      const std::scoped_lock lock(mutex_);
      std::string_view& first = paths_.try_emplace(name, path).first->second;
      first = std::min(first, path);
    }
  }
  const std::map<std::string, std::string_view>& get_paths() const { return paths_; }

 private:
  std::mutex mutex_;
  std::map<std::string, std::string_view> paths_;
};

void check_link_target(const ObjectStore& objects, const FileChange& change, uint64_t size) {
  if (size == 0 || size > kMaxLinkTargetBytes ||
      objects.read(change.new_record->get_id(), git::ObjectType::blob).find('\0') != Bytes::npos) {
    throw Error(ErrorCode::invalid_input,
                "cannot check out link {}: its target is empty, too long or contains a NUL byte",
                quote_text(change.get_path()));
  }
}

uint64_t get_blob_size(const ObjectStore& objects, const FileChange& change) {
  if (change.new_size) {
    return *change.new_size;
  }
  const std::optional<git::ObjectHeader> header =
      objects.try_read_header(change.new_record->get_id());
  if (!header || header->type != git::ObjectType::blob) {
    if (header) {
      objects.verify_object(change.new_record->get_id());  // Damage can explain the type.
    }
    throw Error(ErrorCode::not_found, "blob {} of {} is missing", change.new_record->get_id(),
                quote_text(change.get_path()));
  }
  return header->size;
}

// The old file stays until the new one is complete.
uint64_t measure_index(const EncodedIndex& index) {
  uint64_t size = 0;
  for (const IndexRecord& record : index.records) {
    size += record.get_bytes().size();
  }
  constexpr uint64_t kRecordBytesPerExtensionByte = 4;  // For the padding and the tree cache.
  return size + size / kRecordBytesPerExtensionByte + index.format.untracked_cache.size();
}

uint64_t count_new_directories(const Directory& root, std::span<FileChange> changes) {
  const auto is_new_path = [](const FileChange& change) {
    return !change.is_removal() && change.disk_state == DiskState::absent;
  };
  return std::ranges::count_if(list_ancestors(changes, is_new_path), [&](std::string_view prefix) {
    return !root.open_below(prefix).has_value();
  });
}

// Returns the space that the converted files take beyond that of their blobs.
uint64_t measure_conversions(const CheckoutContext& context, std::span<FileChange> changes) {
  std::atomic<uint64_t> added_bytes = 0;
  run_on_threads(changes.size(), get_core_count(), [&](size_t index) {
    const FileChange& change = changes[index];
    if (change.is_converted && change.new_size &&
        context.tree.objects.contains(change.new_record->get_id())) {
      uint64_t size = 0;
      CallbackSink counter([&](ByteView data) { size += data.size(); });
      write_converted_blob(context.tree.objects, change.new_record->get_id(),
                           context.new_attributes.get_conversion(change.get_path()), counter);
      added_bytes += round_up_to_block(size) - round_up_to_block(std::min(size, *change.new_size));
    }
  });
  return added_bytes;
}

}  // namespace

void apply_attributes(const CheckoutContext& context, const LockablePolicy& lockable,
                      std::span<FileChange> changes, Progress& progress) {
  FirstUses drivers;
  FirstUses encodings;
  const auto is_file = [](const FileChange& change) {
    return change.new_record && change.new_record->is_regular_file();
  };
  const auto apply_to_batch = [&](const DirectoryBatch<FileChange>& batch) {
    for (FileChange* change : batch.items) {
      const std::string_view path = change->get_path();
      const Conversion conversion = context.new_attributes.get_conversion(path);
      change->is_read_only = lockable.is_read_only(path, conversion);
      change->is_converted = conversion.may_change_blob();
      change->is_filtered = context.tree.filters.has_smudge_command(conversion.filter_driver);
      drivers.add(conversion.filter_driver, path);
      encodings.add(conversion.encoding, path);
    }
  };
  for_each_batch(changes, is_file, apply_to_batch, kChangesPerThread);

  for (const auto& [driver, path] : drivers.get_paths()) {
    if (!context.tree.filters.is_known(driver)) {
      progress.warn(
          fmt::format("filter driver {} is not configured, so files such as {} are written as "
                      "stored, as Git does",
                      quote_text(driver), quote_text(path)));
    }
  }
  for (const auto& [encoding, path] : encodings.get_paths()) {
    if (!git::is_encoding_supported(encoding)) {
      throw Error(ErrorCode::invalid_input, "{} needs the unknown working-tree-encoding {}",
                  quote_text(path), quote_text(encoding));
    }
  }
}

void check_blobs(const CheckoutContext& context, std::span<FileChange> changes,
                 const EncodedIndex& new_index, bool allows_absent_blobs) {
  if (changes.empty()) {
    return;
  }
  const WorkingDirectory& tree = context.tree;
  std::atomic<uint64_t> converted_bytes = 0;
  std::atomic<uint64_t> added_bytes = 0;
  std::atomic<uint64_t> removed_bytes = 0;
  const size_t thread_count = choose_thread_count(changes.size(), kChangesPerThread);
  run_on_threads(changes.size(), thread_count, [&](size_t index) {
    FileChange& change = changes[index];
    const uint64_t old_size = change.old_record ? change.old_record->get_stat().size : 0;
    if (!change.writes_blob()) {
      removed_bytes += old_size;
      return;
    }
    if (allows_absent_blobs && !change.new_size &&
        !tree.objects.contains(change.new_record->get_id())) {
      return;
    }
    const uint64_t size = get_blob_size(tree.objects, change);
    change.new_size = size;
    if (change.new_record->get_mode() == git::kModeSymlink) {
      check_link_target(tree.objects, change, size);
    }
    const uint64_t growth = round_up_to_block(size) - round_up_to_block(std::min(old_size, size));
    added_bytes += (change.new_file ? 0 : growth) + kDirectoryEntryBytes;
    converted_bytes += change.is_converted ? size : 0;
  });
  added_bytes += measure_index(new_index) + count_new_directories(tree.root, changes) * kBlockBytes;
  const uint64_t free_bytes = tree.root.get_free_bytes();
  if (added_bytes + kReservedBytes + converted_bytes * kMaxConversionFactor > free_bytes) {
    added_bytes += measure_conversions(context, changes);
  }
  // Removals come first, so their space is available to the writes.
  const uint64_t needed_bytes =
      added_bytes - std::min<uint64_t>(added_bytes, removed_bytes) + kReservedBytes;
  if (needed_bytes > free_bytes) {
    throw Error(ErrorCode::io_failure,
                "no space left on device: the checkout needs {} and {} is free",
                format_byte_count(needed_bytes), format_byte_count(free_bytes));
  }
}

}  // namespace weir::client
