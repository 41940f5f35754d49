// Reads an etcd member's write-ahead log, whether or not the member is running. etcd answers no
// query before it has joined a quorum, and the rejoin rules need its position before it starts.
//
// A file is a series of frames: a little-endian length word, a protobuf record and padding. Each
// record carries the CRC-32C of all record data so far. Reading stops at the first frame that is
// incomplete or damaged, so a bad disk can only understate the position.

#pragma once

#include <functional>

#include "platform/file.h"
#include "replication/rejoin/rejoin_controller.h"

namespace weir::replication {

// The file whose presence means DiskStatus::is_joining.
Path get_joining_flag_path(const Path& etcd_directory);

// If the Raft entry is a transaction that starts with a put of `key`, returns the value, and
// otherwise an empty view.
ByteView find_put_value(ByteView raft_entry_data, std::string_view key);

// Not thread-safe.
class WalReader {
 public:
  // Receives Raft entries in file order. An entry replaces any earlier ones from its index on.
  using EntryVisitor = std::function<void(uint64_t index, ByteView data)>;

  // With a `visitor` every file is read; without one, only as many as the position needs.
  explicit WalReader(const Path& etcd_directory, EntryVisitor visitor = nullptr);

  // Reads what was written since the last call and syncs it, so the result survives a power loss.
  // Starts over if the files have been replaced. Throws io_failure.
  const DiskStatus& refresh();
  // Of the etcd cluster that wrote the log, as of the last refresh(). Zero if there is no log.
  uint64_t get_cluster_id() const { return cluster_id_; }

 private:
  void open_file(const Path& path, const Bytes& identity);
  void read_frames();
  // Returns false if the frame at `offset_` is incomplete or damaged.
  bool read_frame();
  bool apply_record(ByteView encoded_record);

  const Path etcd_directory_;
  const EntryVisitor visitor_;
  DiskStatus status_;
  uint64_t cluster_id_ = 0;
  std::optional<File> file_;
  Bytes file_identity_;
  uint64_t offset_ = 0;  // Of the next frame in `file_`.
  uint64_t synced_offset_ = 0;
  uint32_t crc_ = 0;
  Bytes buffer_;
};

}  // namespace weir::replication
