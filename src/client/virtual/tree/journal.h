// The file of a mount's transactions. It tells a torn tail from damage.
//
// Safety argument. The header has a synced size, which is written only after that many bytes have
// become durable. A power loss can therefore tear only the records after it. A bad or missing byte
// before it is damage, and then no record is replayed. The header itself lies in one sector, so a
// power loss leaves its old or its new content.

#pragma once

#include "client/virtual/state/record_file.h"

namespace weir::client {

inline constexpr char kJournalName[] = "journal";

enum class JournalCondition : uint8_t { absent, intact, torn, damaged };

// Failures throw std::system_error. Not thread-safe, except as sync() says.
class Journal {
 public:
  // The records that had been appended at one moment.
  struct Position {
    std::shared_ptr<StateFile> file;
    uint64_t size = 0;
  };

  // `storage` must outlive it.
  explicit Journal(StateStorage& storage) : file_(storage, kJournalName) {}

  // Call it first. It removes a torn tail. It visits nothing in an absent or damaged journal, which
  // has to be replaced. `is_synced` says that the header covers the record. Throws invalid_input
  // for the format of a later release.
  JournalCondition replay(absl::FunctionRef<void(ByteView record, bool is_synced)> visit);
  // Visits every intact record, and the bytes of each damaged range in place of its records.
  void salvage(absl::FunctionRef<void(ByteView record, bool is_intact)> visit) const;
  // Whether the file is in format 1, which has no synced size until it is replaced.
  bool has_old_format() const { return has_old_format_; }

  // As those of RecordFile.
  void append(ByteView record) { file_.append(record); }
  void append_or_defer(ByteView record) { file_.append_or_defer(record); }
  void replace(const std::vector<Bytes>& records);

  Position get_position() const { return {file_.get_file(), file_.get_size()}; }
  // Makes `position` durable, and then a header that covers it.
  // It may run beside append(), append_or_defer() and get_position().
  void sync(const Position& position);

 private:
  RecordFile file_;
  uint64_t synced_size_ = 0;
  bool has_old_format_ = false;
};

}  // namespace weir::client
