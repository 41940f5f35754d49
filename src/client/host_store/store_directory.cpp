#include "client/host_store/store_directory.h"

#include "client/host_store/eviction.h"
#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "platform/permissions.h"
#include "platform/pinned_directory.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A process that runs for long reports each time that it has added this part of the bound.
constexpr uint64_t kReportDivisor = 64;
// Two changes within this time may give a directory the same mtime.
constexpr Milliseconds kFileTimeResolution{20};
// No file that the store writes by itself is larger, but for copies of packs.
constexpr uint64_t kMinFreeBytes = 16 * kMebibyte;
// Subtracted from the mtime of a followed file, so that eviction, which orders by mtime, takes it
// first.
constexpr std::chrono::seconds kFollowedFileAge = std::chrono::years(20);

}  // namespace

void create_private_directory(const Path& path) {
  std::error_code error;
  create_directories(path.parent_path(), error);
  if (!ensure_private_directory(path, "the host store")) {
    throw Error(ErrorCode::permission_denied,
                "the host store {} must be a directory of this user with mode 700",
                quote_text(path.string()));
  }
}

bool ChangeDetector::check_for_change(const Path& directory) {
  const auto now = std::chrono::file_clock::now();
  std::error_code absent;
  const auto time = last_write_time(directory, absent);
  const bool is_final = time < now - kFileTimeResolution;
  return std::exchange(write_time_, is_final ? std::optional(time) : std::nullopt) != time;
}

StoreDirectory::StoreDirectory(StoreOptions options, const Path& name)
    : options_(std::move(options)), path_(options_.user_directory / name) {}

StoreDirectory::~StoreDirectory() {
  if (unreported_bytes_ > 0) {
    report_added_bytes(options_.user_directory, unreported_bytes_, options_.max_bytes);
  }
}

bool StoreDirectory::has_file(const Path& name) const {
  return is_readable(get_path(name));
}

std::optional<File> StoreDirectory::try_open_file(const Path& name, OpenMode mode) const {
  std::optional<File> file = File::try_open(get_path(name), mode);
  try {
    // Setting the time writes to the file system's journal, so it is done once a second at most.
    if (file && options_.use == StoreUse::foreground &&
        get_file_status(*file).modification_time.seconds != get_unix_time()) {
      try_touch_file(*file);
    }
  } catch (const Error&) {
    return std::nullopt;
  }
  return file;
}

bool StoreDirectory::try_read_file(const Path& name, Bytes& output) const {
  const size_t start = output.size();
  try {
    if (const std::optional<File> file = try_open_file(name, OpenMode::read)) {
      output.resize(start + file->get_size());
      file->read_at(0, MutableByteView(output).subspan(start));
      return true;
    }
  } catch (const Error&) {
    output.resize(start);
  }
  return false;
}

std::optional<File> StoreDirectory::try_create_lock_file(const Path& name) const {
  try {
    create_parent_directories(get_path(name));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  return try_open_file(name, OpenMode::read_write_or_create);
}

bool StoreDirectory::add_file(const Path& name, ByteView content) {
  return add_file(name, [&](File& file) { file.write(content); });
}

bool StoreDirectory::add_file(const Path& name, absl::FunctionRef<void(File&)> write_content) {
  try {
    const Path path = get_path(name);
    create_parent_directories(path);
    // If the store is deleted now, a StagedFile at the path would create it again, not private.
    const PinnedDirectory parent(path.parent_path());
    StagedFile file(parent.get_path());
    write_content(file.get_file());
    if (options_.use == StoreUse::following) {
      try_touch_file(file.get_file(),
                     FileTime{.seconds = get_unix_time() - kFollowedFileAge.count()});
    }
    file.rename_to(path);
    count_added_file(file.get_file().get_size());
    return true;
  } catch (const std::runtime_error&) {
    evict_if_disk_full();
    return false;
  }
}

bool StoreDirectory::add_link(const Path& name, const Path& source) {
  const Path path = get_path(name);
  try {
    create_parent_directories(path);
  } catch (const std::runtime_error&) {
    return false;
  }
  remove(name);
  const bool is_linked = try_create_hard_link(source, path);
  if (!is_linked && options_.keeps_copies) {
    return add_file(name, [&](File& file) {
      File input = File::open(source, OpenMode::read);
      copy_stream(input, file);
    });
  }
  // A hard link counts with its full size, which it occupies once the workspace deletes its own
  // link.
  count_added_file(is_linked ? try_get_file_status(source).value_or(FileStatus()).size : 0);
  return is_linked || try_create_symbolic_link(weakly_canonical(source), path);
}

void StoreDirectory::mark_used(const Path& name) const {
  if (options_.use == StoreUse::foreground) {
    try_touch_entry(get_path(name));
  }
}

void StoreDirectory::remove(const Path& name) const {
  try_remove_file(get_path(name));
}

bool StoreDirectory::is_shared(const Path& name) const {
  const Path path = get_path(name);
  const uint64_t link_count = count_hard_links(path);
  return link_count > 1 || (link_count == 1 && try_get_entry_type(path) == FileType::link);
}

bool StoreDirectory::is_eviction_due() const {
  return is_background_eviction_due(options_.user_directory, unreported_bytes_, options_.max_bytes);
}

void StoreDirectory::evict_if_due() {
  if (is_eviction_due()) {
    report_added_bytes(options_.user_directory, unreported_bytes_.exchange(0), options_.max_bytes,
                       EvictionTrigger::background);
  }
}

void StoreDirectory::evict_if_disk_full() {
  std::error_code error;
  const int64_t now = get_unix_time();
  if (space(options_.user_directory, error).available < kMinFreeBytes &&
      full_disk_time_.exchange(now) != now) {
    report_added_bytes(options_.user_directory, options_.max_bytes, options_.max_bytes);
  }
}

// The store may have been deleted since it was opened, and must come back private.
void StoreDirectory::create_parent_directories(const Path& path) const {
  const Path parent = path.parent_path();
  if (parent == options_.user_directory) {
    create_private_directory(parent);
  } else if (!is_directory(parent)) {
    create_parent_directories(parent);
    create_directory(parent);
  }
}

void StoreDirectory::count_added_file(uint64_t size) {
  unreported_bytes_ += get_charged_bytes(size, options_.max_bytes);
  if (unreported_bytes_ > options_.max_bytes / kReportDivisor) {
    report_added_bytes(options_.user_directory, unreported_bytes_.exchange(0), options_.max_bytes);
  }
}

}  // namespace weir::client
