#include "client/workspace/checkout/preflight.h"

#include <algorithm>
#include <atomic>
#include <climits>
#include <map>
#include <mutex>

#include "util/text.h"
#include "util/threads.h"

namespace weir::client {
namespace {

constexpr uint64_t kBlockBytes = 4 * kKibibyte;
// For the index, the refs and new directories.
constexpr uint64_t kReservedBytes = 256 * kKibibyte;
constexpr uint64_t kIndexEntryBytes = 128;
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

void check_filter_driver(const Config& config, const std::string& driver, std::string_view path,
                         Progress& progress) {
  const auto get_key = [&](std::string_view name) {
    return fmt::format("filter.{}.{}", driver, name);
  };
  if (std::ranges::count(config.get_all("weir.skipfilter"), driver) > 0) {
    return;
  }
  if (config.get_string(get_key("smudge")) || config.get_string(get_key("process")) ||
      config.get_bool(get_key("required")).value_or(false)) {
    throw Error(ErrorCode::invalid_input,
                "{} needs the filter driver {}, which Weir cannot run; to write the stored bytes "
                "instead, set weir.skipFilter to the driver's name in Git's configuration",
                quote_text(path), quote_text(driver));
  }
  if (!config.get_string(get_key("clean"))) {
    progress.warn(
        fmt::format("filter driver {} is not configured, so files such as {} are written as "
                    "stored, as Git does",
                    quote_text(driver), quote_text(path)));
  }
}

void check_link_target(const ObjectStore& objects, const FileChange& change, uint64_t size) {
  if (size == 0 || size >= PATH_MAX ||
      objects.read(change.new_version->id, git::ObjectType::blob).find('\0') != Bytes::npos) {
    throw Error(ErrorCode::invalid_input,
                "cannot check out link {}: its target is empty, too long or contains a NUL byte",
                quote_text(change.path));
  }
}

uint64_t get_blob_size(const ObjectStore& objects, const FileChange& change) {
  if (change.new_content) {
    return change.new_content->size();
  }
  const std::optional<git::ObjectHeader> header = objects.try_read_header(change.new_version->id);
  if (!header || header->type != git::ObjectType::blob) {
    throw Error(ErrorCode::not_found, "blob {} of {} is missing", change.new_version->id,
                quote_text(change.path));
  }
  return header->size;
}

}  // namespace

void check_writable(const CheckoutContext& context, const Config& config,
                    std::span<FileChange> changes, Progress& progress) {
  FirstUses drivers;
  FirstUses encodings;
  std::atomic<uint64_t> added_bytes = 0;
  std::atomic<uint64_t> removed_bytes = 0;
  const size_t thread_count = choose_thread_count(changes.size(), kChangesPerThread);
  run_on_threads(changes.size(), thread_count, [&](size_t index) {
    FileChange& change = changes[index];
    if (!change.writes_blob()) {
      removed_bytes += change.old_stat.size;
      return;
    }
    const uint64_t size = get_blob_size(context.tree.objects, change);
    change.new_size = size;
    if (change.new_version->mode == git::kModeSymlink) {
      check_link_target(context.tree.objects, change, size);
    } else {
      const Conversion conversion = context.new_attributes.get_conversion(change.path);
      drivers.add(conversion.filter_driver, change.path);
      encodings.add(conversion.encoding, change.path);
    }
    const uint64_t old_size = std::min<uint64_t>(change.old_stat.size, size);
    const uint64_t growth = round_up_to_block(size) - round_up_to_block(old_size);
    added_bytes += (change.new_file ? 0 : growth) + kIndexEntryBytes;
  });

  for (const auto& [driver, path] : drivers.get_paths()) {
    check_filter_driver(config, driver, path, progress);
  }
  for (const auto& [encoding, path] : encodings.get_paths()) {
    if (!is_encoding_supported(encoding)) {
      throw Error(ErrorCode::invalid_input, "{} needs the unknown working-tree-encoding {}",
                  quote_text(path), quote_text(encoding));
    }
  }
  // Removals come first, so their space is available to the writes.
  const uint64_t needed_bytes =
      added_bytes - std::min<uint64_t>(added_bytes, removed_bytes) + kReservedBytes;
  const uint64_t free_bytes = context.tree.root.get_free_bytes();
  if (!changes.empty() && needed_bytes > free_bytes) {
    throw Error(ErrorCode::io_failure,
                "no space left on device: the checkout needs {} and {} is free",
                format_byte_count(needed_bytes), format_byte_count(free_bytes));
  }
}

}  // namespace weir::client
