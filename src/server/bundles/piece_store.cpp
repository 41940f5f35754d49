#include "server/bundles/piece_store.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/file_system.h"
#include "util/codec.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kVersion = "1";
constexpr size_t kKeyHashBytes = 16;
constexpr size_t kFooterBytes = sizeof(uint32_t) + sizeof(uint64_t);
// A piece is checksummed and sent in blocks, which stay in the core's cache.
constexpr uint64_t kBlockBytes = 256 * kKibibyte;
// Bounds the number of files, and the memory of their entries.
constexpr uint64_t kMinFileCostBytes = 32 * kKibibyte;

struct Footer {
  uint64_t piece_size = 0;
  uint32_t key_size = 0;
  uint64_t checksum = 0;
};

Footer read_footer(const File& file) {
  const uint64_t file_size = file.get_size();
  Bytes bytes(kFooterBytes, '\0');
  file.read_at(std::max<uint64_t>(file_size, kFooterBytes) - kFooterBytes, bytes);
  Decoder decoder(bytes, "footer of a piece", ErrorCode::corruption);
  const auto key_size = decoder.read_fixed<uint32_t>();
  if (key_size > file_size - kFooterBytes) {
    decoder.fail("the key is longer than the file");
  }
  return {.piece_size = file_size - kFooterBytes - key_size,
          .key_size = key_size,
          .checksum = decoder.read_fixed<uint64_t>()};
}

Bytes read_key(const Path& path) {
  const File file = File::open(path, OpenMode::read);
  const Footer footer = read_footer(file);
  Bytes key(footer.key_size, '\0');
  file.read_at(footer.piece_size, key);
  return key;
}

uint64_t compute_file_checksum(const Path& path, const PieceContent& content) {
  return compute_checksum(path.filename().string(), content.get_checksum());
}

}  // namespace

PieceContent::PieceContent(std::shared_ptr<const Bytes> bytes)
    : size_(bytes->size()), bytes_(std::move(bytes)) {
  checksum_ = compute_content_checksum();
}

uint64_t PieceContent::compute_content_checksum() const {
  uint64_t checksum = 0;
  CallbackSink sink([&](ByteView block) { checksum = compute_checksum(block, checksum); });
  write_to(sink);
  return checksum;
}

void PieceContent::write_to(Sink& output) const {
  const auto buffer =
      bytes_ ? nullptr : std::make_unique_for_overwrite<char[]>(std::min(size_, kBlockBytes));
  for (uint64_t offset = 0; offset < size_; offset += kBlockBytes) {
    const size_t length = std::min(size_ - offset, kBlockBytes);
    if (buffer) {
      file_->read_at(offset, {buffer.get(), length});
    }
    output.write({buffer ? buffer.get() : bytes_->data() + offset, length});
  }
}

PieceStore::PieceStore(Path directory, uint64_t capacity_bytes, const DiskSpace& disk,
                       Metrics& metrics)
    : directory_(std::move(directory)),
      capacity_bytes_(capacity_bytes),
      disk_(disk),
      damaged_count_(metrics.add_counter("weir_bundle_damaged_pieces_total",
                                         "Stored pieces of bundles that were unreadable")) {
  std::error_code error;
  std::filesystem::create_directories(directory_, error);
  std::vector<std::pair<std::filesystem::file_time_type, Entry>> files;
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    std::optional<Entry> entry = parse_file_name(file.path().filename().string());
    const uint64_t size = file.file_size(error);
    if (entry && !error) {
      entry->cost_bytes = std::max(size, kMinFileCostBytes);
      files.emplace_back(file.last_write_time(error), std::move(*entry));
    } else {
      try_remove_file(file.path());
    }
  }
  std::ranges::sort(files, {}, [](const auto& file) { return file.first; });
  for (auto& [write_time, entry] : files) {
    remove_entry(entry.address);
    add_entry(std::move(entry));
  }
  enforce_limit();
}

std::optional<PieceContent> PieceStore::find_piece(replication::RepositoryId repository,
                                                   ByteView key) {
  const Address address = make_address(repository, key);
  std::unique_lock lock(mutex_);
  const auto position = positions_.find(address);
  if (position == positions_.end()) {
    return std::nullopt;
  }
  entries_.splice(entries_.begin(), entries_, position->second);
  const Entry entry = entries_.front();
  lock.unlock();
  try {
    return read_piece(entry);
  } catch (const Error& error) {
    drop_damaged_piece(address, error);
    return std::nullopt;
  }
}

bool PieceStore::has_piece(replication::RepositoryId repository, ByteView key) const {
  const Address address = make_address(repository, key);
  const std::scoped_lock lock(mutex_);
  return positions_.contains(address);
}

void PieceStore::add_piece(replication::RepositoryId repository, ByteView key,
                           const PieceContent& content) {
  Entry entry{
      .address = make_address(repository, key),
      .cost_bytes = std::max(content.get_size() + key.size() + kFooterBytes, kMinFileCostBytes)};
  const Path path = get_path(entry);
  remove_entry(entry.address);
  try {
    if (!make_room(entry.cost_bytes)) {
      return;
    }
    Bytes tail(key);
    Encoder(tail).write_fixed(static_cast<uint32_t>(key.size()));
    Encoder(tail).write_fixed(compute_file_checksum(path, content));
    std::error_code ignored;
    std::filesystem::create_directories(directory_, ignored);
    try_remove_file(path);  // A response may still read the file of an evicted entry.
    File file = File::open(path, OpenMode::overwrite);
    content.write_to(file);
    file.write(tail);
    add_entry(std::move(entry));
  } catch (const Error& error) {
    spdlog::warn("cannot store a piece of a bundle: {}", error.what());
    try_remove_file(path);
  }
}

void PieceStore::remove_piece(replication::RepositoryId repository, ByteView key) {
  remove_entry(make_address(repository, key));
}

void PieceStore::remove_pieces(replication::RepositoryId repository,
                               absl::FunctionRef<bool(ByteView key)> is_obsolete) {
  std::vector<Entry> entries;
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::copy_if(entries_, std::back_inserter(entries),
                         [&](const Entry& entry) { return entry.address.first == repository; });
  }
  for (const Entry& entry : entries) {
    Bytes key;
    try {
      key = read_key(get_path(entry));
    } catch (const Error& error) {
      drop_damaged_piece(entry.address, error);
      continue;
    }
    if (make_address(repository, key) != entry.address || is_obsolete(key)) {
      remove_entry(entry.address);
    }
  }
}

std::vector<replication::RepositoryId> PieceStore::list_repositories() const {
  const std::scoped_lock lock(mutex_);
  std::vector<replication::RepositoryId> repositories;
  repositories.reserve(counts_by_repository_.size());
  for (const auto& [repository, count] : counts_by_repository_) {
    repositories.push_back(repository);
  }
  return repositories;
}

uint64_t PieceStore::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

PieceStore::Address PieceStore::make_address(replication::RepositoryId repository, ByteView key) {
  return {repository, compute_sha256(key).substr(0, kKeyHashBytes)};
}

std::optional<PieceStore::Entry> PieceStore::parse_file_name(std::string_view name) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(name), '-');
  if (fields.size() != 3 || fields[0] != kVersion) {
    return std::nullopt;
  }
  const std::optional<uint64_t> repository = parse_unsigned(fields[1]);
  const std::optional<Bytes> key_hash = decode_hex(fields[2]);
  if (!repository || !key_hash) {
    return std::nullopt;
  }
  return Entry{.address = {*repository, *key_hash}};
}

Path PieceStore::get_path(const Entry& entry) const {
  return directory_ /
         fmt::format("{}-{}-{}", kVersion, entry.address.first, encode_hex(entry.address.second));
}

PieceContent PieceStore::read_piece(const Entry& entry) const {
  PieceContent content;
  content.file_ = std::make_shared<const File>(File::open(get_path(entry), OpenMode::read));
  const Footer footer = read_footer(*content.file_);
  content.size_ = footer.piece_size;
  content.checksum_ = content.compute_content_checksum();
  if (compute_file_checksum(content.file_->get_path(), content) != footer.checksum) {
    throw Error(ErrorCode::corruption, "{} does not match its checksum",
                content.file_->get_path().string());
  }
  return content;
}

bool PieceStore::make_room(uint64_t cost_bytes) {
  const uint64_t limit_bytes = std::min(
      capacity_bytes_, (get_used_bytes() + disk_.get_usable_bytes(SpaceUse::new_data)) / 2);
  if (cost_bytes > limit_bytes) {
    return false;
  }
  while (true) {
    std::unique_lock lock(mutex_);
    if (used_bytes_ + cost_bytes <= limit_bytes) {
      return true;
    }
    const Address oldest = entries_.back().address;
    lock.unlock();
    remove_entry(oldest);
  }
}

void PieceStore::add_entry(Entry entry) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ += entry.cost_bytes;
  ++counts_by_repository_[entry.address.first];
  entries_.push_front(std::move(entry));
  positions_.emplace(entries_.front().address, entries_.begin());
}

void PieceStore::drop_damaged_piece(const Address& address, const Error& error) {
  // An eviction may have removed the file meanwhile.
  if (remove_entry(address)) {
    damaged_count_.Increment();
    spdlog::warn("dropping a piece of a bundle: {}", error.what());
  }
}

bool PieceStore::remove_entry(const Address& address) {
  std::unique_lock lock(mutex_);
  const auto position = positions_.extract(address);
  if (!position) {
    return false;
  }
  const Entry entry = std::move(*position.mapped());
  entries_.erase(position.mapped());
  used_bytes_ -= entry.cost_bytes;
  if (--counts_by_repository_[address.first] == 0) {
    counts_by_repository_.erase(address.first);
  }
  lock.unlock();
  try_remove_file(get_path(entry));
  return true;
}

}  // namespace weir::server
