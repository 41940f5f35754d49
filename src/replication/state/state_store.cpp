#include "replication/state/state_store.h"

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/linux/system_call.h"

namespace weir::replication {
namespace {

// Holds the format version and a checksum of all other pairs. The checksum catches what RocksDB's
// own do not: a directory whose files were copied at different times.
constexpr ByteView kChecksumKey = "\xff";

// Bounds a batch's header, the framing of one of its records, and the pair of kChecksumKey.
constexpr size_t kMaxRecordOverheadBytes = 32;

// RocksDB reports an unreadable block like a full disk, and only the text differs.
bool is_unreadable(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  return status.IsIOError() && text.ends_with(std::generic_category().message(EIO)) &&
         (text.find("While reading file") != text.npos || text.find("While pread") != text.npos);
}

void check_status(const rocksdb::Status& status, const Path& directory) {
  if (status.ok()) {
    return;
  }
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() || is_unreadable(status);
  throw Error(is_damaged ? ErrorCode::corruption : ErrorCode::io_failure, "state database {}: {}",
              directory.string(), status.ToString());
}

// RocksDB's own logger keeps writing to its file after a failure, which on a full disk trips an
// assertion that Debian's build has enabled.
class InfoLogger final : public rocksdb::Logger {
 public:
  InfoLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, kKibibyte> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::debug("RocksDB: {}", text.data());
  }
};

// RocksDB lists its directory by path, and deletes the table files that it does not know. If a file
// system is mounted over the data directory, those are another database's. So it gets a path that
// keeps naming the open directory, unless /proc is unavailable.
Path get_stable_path(const File& directory_file) {
  const Path path = fmt::format("/proc/self/fd/{}", directory_file.get_descriptor());
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored) ? path : directory_file.get_path();
}

std::unique_ptr<rocksdb::DB> open_database(const File& directory_file) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.allow_fallocate = false;
  options.write_buffer_size = 16 * kMebibyte;
  options.info_log = std::make_shared<InfoLogger>();
  options.max_file_opening_threads = 1;
  rocksdb::DB* database = nullptr;
  check_status(rocksdb::DB::Open(options, get_stable_path(directory_file).string(), &database),
               directory_file.get_path());
  return std::unique_ptr<rocksdb::DB>(database);
}

uint64_t compute_pair_checksum(ByteView key, ByteView value) {
  return compute_checksum(value, compute_checksum(key));
}

}  // namespace

StateStore::StateStore(Path directory) : directory_(std::move(directory)) {}

StateStore::~StateStore() = default;

State StateStore::load() {
  // With an empty directory no file is created, which a restore would mix with its own.
  create_directories_durably(directory_);
  if (!list_file_times().empty()) {
    open_or_discard();
  }
  database_.reset();
  const std::scoped_lock lock(mutex_);
  closed_files_ = list_file_times();
  return State(stored_map_);
}

bool StateStore::has_foreign_files() const {
  const std::scoped_lock lock(mutex_);
  if (!closed_files_) {
    return false;
  }
  // A deletion alone brings no other database.
  return std::ranges::any_of(list_file_times(), [&](const auto& file) {
    const auto closed_file = closed_files_->find(file.first);
    return closed_file == closed_files_->end() || closed_file->second != file.second;
  });
}

StateStore::FileTimes StateStore::list_file_times() const {
  FileTimes times;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    if (const std::optional<FileStatus> status = try_get_file_status(entry.path())) {
      times.emplace(entry.path(), status->modification_time);
    }
  }
  return times;
}

void StateStore::open_or_discard() {
  database_.reset();
  try {
    open_and_read();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    // With one voter this may be the only copy of the entries that the log has trimmed.
    const Path damaged_directory = directory_.string() + ".damaged";
    spdlog::warn("moving the stored replicated state to {}: {}", damaged_directory.string(),
                 error.what());
    std::filesystem::remove_all(damaged_directory);
    std::filesystem::rename(directory_, damaged_directory);
    open_and_read();
  }
}

void StateStore::open_and_read() {
  create_directories_durably(directory_);
  directory_file_ = open_with_flags(directory_, O_RDONLY | O_DIRECTORY);
  std::unique_ptr<rocksdb::DB> database = open_database(*directory_file_);
  OrderedMap map;
  uint64_t checksum = 0;
  uint64_t expected_checksum = 0;
  rocksdb::ReadOptions read_options;
  read_options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator(read_options));
  for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
    const ByteView key = iterator->key().ToStringView();
    const ByteView value = iterator->value().ToStringView();
    if (key == kChecksumKey) {
      expected_checksum = deserialize<uint64_t>(unwrap_envelope(value, "state database"));
    } else {
      checksum ^= compute_pair_checksum(key, value);
      map.put(Bytes(key), Bytes(value));
    }
  }
  check_status(iterator->status(), directory_);
  if (checksum != expected_checksum) {
    throw Error(ErrorCode::corruption, "state database {} does not match its checksum",
                directory_.string());
  }
  database_ = std::move(database);
  stored_map_ = std::move(map);
  stored_checksum_ = checksum;
}

void StateStore::save(const State& state) {
  if (!database_) {
    if (has_foreign_files()) {
      throw Error(ErrorCode::conflict,
                  "files have been copied into {} while this node was running. Restart it when the "
                  "copy is complete",
                  directory_.string());
    }
    std::unique_lock lock(mutex_);
    const bool is_unchanged = std::exchange(closed_files_, std::nullopt) == list_file_times();
    lock.unlock();
    if (is_unchanged && directory_file_) {
      database_ = open_database(*directory_file_);
    } else {
      open_or_discard();
    }
  }
  // A batch that fails to grow trips an assertion in Debian's build of RocksDB.
  size_t batch_bytes = 2 * kMaxRecordOverheadBytes;
  state.get_map().visit_changes_since(
      stored_map_, [&](ByteView key, std::optional<ByteView> value) {
        batch_bytes += key.size() + value.value_or(ByteView()).size() + kMaxRecordOverheadBytes;
      });
  rocksdb::WriteBatch batch(batch_bytes);
  uint64_t checksum = stored_checksum_;
  state.get_map().visit_changes_since(
      stored_map_, [&](ByteView key, std::optional<ByteView> value) {
        if (const std::optional<ByteView> stored_value = stored_map_.find(key)) {
          checksum ^= compute_pair_checksum(key, *stored_value);
        }
        if (value) {
          checksum ^= compute_pair_checksum(key, *value);
        }
        check_status(value ? batch.Put(key, *value) : batch.Delete(key), directory_);
      });
  const Bytes envelope = wrap_in_envelope(serialize(checksum), get_format_level(state));
  check_status(batch.Put(kChecksumKey, envelope), directory_);

  rocksdb::WriteOptions write_options;
  write_options.sync = true;
  const rocksdb::Status status = database_->Write(write_options, &batch);
  if (!status.ok()) {
    database_.reset();  // The batch may or may not be stored, so the next save() reads again.
    check_status(status, directory_);
  }
  stored_map_ = state.get_map();
  stored_checksum_ = checksum;
}

}  // namespace weir::replication
