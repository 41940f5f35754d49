#include "replication/etcd/workarounds/wal_reader.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "replication/etcd/workarounds/protobuf.h"

namespace weir::replication {
namespace {

enum class RecordType : uint8_t { metadata = 1, entry = 2, hard_state = 3, crc = 4, snapshot = 5 };

// Field numbers in etcd's walpb and raftpb packages.
constexpr uint64_t kRecordType = 1;
constexpr uint64_t kRecordCrc = 2;
constexpr uint64_t kRecordData = 3;
constexpr uint64_t kMetadataClusterId = 2;
constexpr uint64_t kEntryTerm = 2;
constexpr uint64_t kEntryIndex = 3;
constexpr uint64_t kEntryData = 4;
constexpr uint64_t kHardStateCommit = 3;
constexpr uint64_t kSnapshotIndex = 1;
constexpr uint64_t kSnapshotTerm = 2;

// The low 56 bits of a length word are the record's size. A frame is padded to 8 bytes.
constexpr uint64_t kRecordSizeMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kFrameAlignment = 8;
constexpr uint64_t kMaxRecordBytes = 16 * kMebibyte;

// The newest file may have no entry yet.
constexpr size_t kFilesNeededForPosition = 2;

const Bytes& get_boot_id() {
  static const Bytes boot_id = [] {
    File file = File::open("/proc/sys/kernel/random/boot_id", OpenMode::read);
    return read_all(file, kKibibyte, "boot id");
  }();
  return boot_id;
}

// Returns nullopt if etcd has just purged the file. The birth time tells apart two files that got
// the same inode number, on the file systems that record it.
std::optional<Bytes> get_file_identity(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    if (errno == ENOENT) {
      return std::nullopt;
    }
    throw_system_error("inspect", path.string());
  }
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return fmt::format("{} {} {}.{} {}", path.filename().string(), status.stx_ino, birth_time.tv_sec,
                     birth_time.tv_nsec, get_boot_id());
}

// Returns the identity of each file. Names begin with a sequence number, so the order is by age.
std::map<Path, Bytes> list_wal_files(const Path& directory) {
  std::map<Path, Bytes> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") {
      if (std::optional<Bytes> identity = get_file_identity(entry.path())) {
        files.emplace(entry.path(), std::move(*identity));
      }
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw Error(ErrorCode::io_failure, "cannot list {}: {}", directory.string(), error.message());
  }
  return files;
}

uint32_t update_crc(uint32_t crc, ByteView data) {
  // ISA-L does not write to the buffer, but its signature lacks const.
  return ~crc32_iscsi(const_cast<uint8_t*>(to_unsigned(data.data())), static_cast<int>(data.size()),
                      ~crc);
}

}  // namespace

Path get_joining_flag_path(const Path& etcd_directory) {
  return etcd_directory / "joining";
}

ByteView find_put_value(ByteView raft_entry_data, std::string_view key) {
  // InternalRaftRequest.txn, TxnRequest.success, RequestOp.request_put, PutRequest.key and value.
  const ProtobufMessage put =
      ProtobufMessage(raft_entry_data).get_message(6).get_message(2).get_message(2);
  return put.get_bytes(1) == key ? put.get_bytes(2) : ByteView();
}

WalReader::WalReader(const Path& etcd_directory, EntryVisitor visitor)
    : etcd_directory_(etcd_directory), visitor_(std::move(visitor)) {}

const DiskStatus& WalReader::refresh() {
  const std::map<Path, Bytes> files = list_wal_files(etcd_directory_ / "member" / "wal");
  auto current =
      std::ranges::find_if(files, [&](const auto& file) { return file.second == file_identity_; });
  if (current == files.end()) {
    status_ = {};
    cluster_id_ = 0;
    file_.reset();
    file_identity_.clear();
    current = std::prev(files.end(),
                        visitor_ ? files.size() : std::min(files.size(), kFilesNeededForPosition));
  }
  for (; current != files.end(); ++current) {
    if (current->second != file_identity_) {
      open_file(current->first, current->second);
    }
    read_frames();
  }
  status_.is_joining = std::filesystem::exists(get_joining_flag_path(etcd_directory_));
  status_.file_identities.clear();
  for (const auto& [path, identity] : files) {
    status_.file_identities.push_back(identity);
  }
  return status_;
}

void WalReader::open_file(const Path& path, const Bytes& identity) {
  file_ = File::open(path, OpenMode::read);
  file_identity_ = identity;
  offset_ = 0;
  synced_offset_ = 0;
}

void WalReader::read_frames() {
  try {
    while (read_frame()) {
    }
  } catch (const Error& error) {
    // An unreadable block ends the log as a damaged one does. A visitor must not miss entries.
    const bool is_unreadable = error.get_code() == ErrorCode::io_failure && !visitor_;
    if (error.get_code() != ErrorCode::corruption && !is_unreadable) {
      throw;
    }
  }
  if (synced_offset_ != offset_) {
    file_->sync();
    synced_offset_ = offset_;
  }
}

bool WalReader::read_frame() {
  std::array<char, sizeof(uint64_t)> length_word{};
  file_->read_at(offset_, length_word);
  const uint64_t size =
      boost::endian::load_little_u64(to_unsigned(length_word.data())) & kRecordSizeMask;
  if (size == 0 || size > kMaxRecordBytes) {
    return false;
  }
  buffer_.resize((size + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment);
  file_->read_at(offset_ + length_word.size(), buffer_);
  if (!apply_record(ByteView(buffer_).substr(0, size))) {
    return false;
  }
  offset_ += length_word.size() + buffer_.size();
  return true;
}

bool WalReader::apply_record(ByteView encoded_record) {
  const ProtobufMessage record(encoded_record);
  const auto type = static_cast<RecordType>(record.get_integer(kRecordType));
  const auto crc = static_cast<uint32_t>(record.get_integer(kRecordCrc));
  const ByteView data = record.get_bytes(kRecordData);
  if (type != RecordType::crc && update_crc(crc_, data) != crc) {
    return false;
  }
  const ProtobufMessage message(data);
  if (type == RecordType::entry) {
    status_.position = {message.get_integer(kEntryTerm), message.get_integer(kEntryIndex)};
    if (visitor_) {
      visitor_(status_.position.index, message.get_bytes(kEntryData));
    }
  } else if (type == RecordType::metadata) {
    cluster_id_ = message.get_integer(kMetadataClusterId);
  } else if (type == RecordType::hard_state) {
    status_.commit_index = message.get_integer(kHardStateCommit);
  } else if (type == RecordType::snapshot) {
    status_.position = std::max(
        status_.position,
        RaftPosition{message.get_integer(kSnapshotTerm), message.get_integer(kSnapshotIndex)});
  }
  crc_ = crc;
  return true;
}

}  // namespace weir::replication
