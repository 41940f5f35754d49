#include "client/store/pack_writer.h"

#include <algorithm>

#include "platform/direct_writer.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

constexpr Permissions kPackFileMode = 0444;
constexpr uint32_t kMaxReservedEntryCount = 4'000'000;  // The count may come from a server.

// Git also moves a pack into place before its index, and takes no lock that would show it is alive.
constexpr std::chrono::hours kMinOrphanAge{1};

Path get_pack_directory(const ObjectStore& store) {
  return store.get_directory() / "pack";
}

std::unique_ptr<Sink> create_output(File& file, bool bypasses_cache) {
  if (bypasses_cache) {
    return std::make_unique<DirectWriter>(file);
  }
  return std::make_unique<BufferedSink>(file);
}

bool is_old_orphan(const Path& path) {
  if (!path.filename().string().starts_with("pack-") ||
      (path.extension() != ".pack" && path.extension() != ".promisor") ||
      exists(Path(path).replace_extension(".idx")) ||
      !exists(Path(path).replace_extension(".promisor"))) {
    return false;
  }
  std::error_code error;
  const auto write_time = last_write_time(path, error);
  return !error && std::chrono::file_clock::now() - write_time > kMinOrphanAge;
}

}  // namespace

PackWriter::PackWriter(const ObjectStore& store, PackWriterOptions options)
    : store_(store),
      options_(options),
      file_(get_pack_directory(store), kPackFileMode),
      hasher_(store.get_algorithm()),
      output_(create_output(file_.get_file(), options.bypasses_cache)) {
  entries_.reserve(std::min(options_.expected_entry_count.value_or(0), kMaxReservedEntryCount));
  append_run(git::encode_pack_header(options_.expected_entry_count.value_or(0)), {});
}

uint64_t PackWriter::append_run(ByteView run, std::span<const git::PackIndexEntry> entries) {
  std::unique_lock hash_lock(hash_mutex_);
  const uint64_t offset = size_;
  hash_locked(run);
  {
    // Locking before `hash_lock` is released makes runs reach the file in the order of hashing.
    const std::scoped_lock output_lock(output_mutex_);
    hash_lock.unlock();
    write_locked(run);
  }
  add_index_entries(entries, offset);
  return offset;
}

void PackWriter::append_entry(const git::ObjectId& id, ByteView entry) {
  const git::PackIndexEntry index_entry{id, git::compute_entry_crc(entry), 0};
  append_run(entry, {&index_entry, 1});
}

void PackWriter::append_object(const git::ObjectId& id, git::ObjectType type, ByteView content,
                               int level) {
  Bytes entry;
  git::append_object_entry(entry, type, content, level);
  append_entry(id, entry);
}

void PackWriter::append_streamed_entry(absl::FunctionRef<git::ObjectId(Sink&)> write_entry) {
  const std::scoped_lock hash_lock(hash_mutex_);
  const std::scoped_lock output_lock(output_mutex_);
  git::PackIndexEntry entry{.offset = size_};
  CallbackSink sink([&](ByteView data) {
    entry.crc = git::compute_entry_crc(data, entry.crc);
    hash_locked(data);
    write_locked(data);
  });
  entry.id = write_entry(sink);
  add_index_entries({&entry, 1}, 0);
}

size_t PackWriter::get_entry_count() const {
  const std::scoped_lock lock(entries_mutex_);
  return entries_.size();
}

uint64_t PackWriter::get_size() const {
  const std::scoped_lock lock(hash_mutex_);
  return size_;
}

std::optional<Path> PackWriter::commit() {
  if (entries_.empty()) {
    return std::nullopt;
  }
  const git::ObjectId checksum = write_header_and_trailer();
  std::vector<git::PackIndexEntry> entries = std::move(entries_);
  return publish_pack(store_, file_.get_file(), entries, checksum, options_.is_promisor,
                      options_.syncs_directory);
}

void PackWriter::hash_locked(ByteView data) {
  if (options_.expected_entry_count) {
    hasher_.write(data);
  }
  size_ += data.size();
}

void PackWriter::write_locked(ByteView data) {
  output_->write(data);
  writeback_.add_written_bytes(file_.get_file(), data.size());
}

void PackWriter::add_index_entries(std::span<const git::PackIndexEntry> entries,
                                   uint64_t base_offset) {
  const std::scoped_lock lock(entries_mutex_);
  for (const git::PackIndexEntry& entry : entries) {
    entries_.push_back({entry.id, entry.crc, base_offset + entry.offset});
  }
}

git::ObjectId PackWriter::write_header_and_trailer() {
  output_->flush();
  File& file = file_.get_file();
  if (options_.expected_entry_count != entries_.size()) {
    file.write_at(0, git::encode_pack_header(entries_.size()));
    hasher_ = git::Hasher(store_.get_algorithm());
    File reader = File::open(file.get_path(), OpenMode::read);
    copy_stream(reader, hasher_);
  }
  const git::ObjectId checksum = hasher_.finish();
  file.write(checksum.get_bytes());
  return checksum;
}

std::optional<Path> install_pack(const ObjectStore& store, const git::ObjectId& checksum,
                                 bool is_promisor, PackFileInstaller install_data,
                                 PackFileInstaller install_index, bool syncs_directory) {
  const Path directory = get_pack_directory(store);
  const std::string stem = directory / fmt::format("pack-{}", checksum);
  Path pack_path = stem + ".pack";
  create_directories_durably(directory);
  // Readers find a pack through its index, so the other two files are durable before that appears.
  // The marker is first, since it is how remove_stale_pack_files() knows what a crash has left.
  if (is_promisor) {
    write_file(stem + ".promisor", "");
  }
  if (!install_data(pack_path)) {
    return std::nullopt;
  }
  if (syncs_directory) {
    sync_directory(directory);
  }
  if (!install_index(stem + ".idx")) {
    remove_pack_files(pack_path);
    return std::nullopt;
  }
  if (syncs_directory) {
    sync_directory(directory);
  }
  store.refresh();
  return pack_path;
}

Path publish_pack(const ObjectStore& store, const File& file,
                  std::span<git::PackIndexEntry> entries, const git::ObjectId& checksum,
                  bool is_promisor, bool syncs_directory) {
  StagedFile index_file(get_pack_directory(store), kPackFileMode);
  git::write_pack_index(index_file.get_file(), entries, checksum);
  file.sync();
  index_file.get_file().sync();
  const auto rename_data = [&](const Path& path) {
    publish_immutable_file(file.get_path(), path);
    return true;
  };
  const auto rename_index = [&](const Path& path) {
    index_file.publish_immutable(path);
    return true;
  };
  return install_pack(store, checksum, is_promisor, rename_data, rename_index, syncs_directory)
      .value();
}

void remove_stale_pack_files(const ObjectStore& store) {
  const Path directory = get_pack_directory(store);
  std::vector<Path> paths = list_stale_staged_files(directory);
  std::ranges::copy_if(list_directory(directory), std::back_inserter(paths), is_old_orphan);
  std::ranges::for_each(paths, remove_file);
}

}  // namespace weir::client
