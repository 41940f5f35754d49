#include "client/virtual/state/record_file.h"

#include <fcntl.h>

#include "util/codec.h"

namespace weir::client {
namespace {

// Allocated ahead, so that the user of a full disk can still remove files.
constexpr uint64_t kReserveBytes = kMebibyte;

void append_framed(Bytes& output, ByteView record) {
  Encoder encoder(output);
  encoder.write_fixed<uint32_t>(record.size());
  encoder.write_fixed(compute_checksum(record));
  encoder.write_raw(record);
}

}  // namespace

std::optional<ByteView> find_record(ByteView data) {
  if (data.size() < kRecordPrefixBytes) {
    return std::nullopt;
  }
  const auto size = load_big_endian<uint32_t>(data.data());
  const ByteView record = data.substr(kRecordPrefixBytes, size);
  const bool is_intact =
      record.size() == size &&
      compute_checksum(record) == load_big_endian<uint64_t>(data.data() + sizeof(uint32_t));
  return is_intact ? std::optional(record) : std::nullopt;
}

size_t visit_records(ByteView data, RecordVisitor visit) {
  size_t offset = 0;
  while (const std::optional<ByteView> record = find_record(data.substr(offset))) {
    visit(*record);
    offset += kRecordPrefixBytes + record->size();
  }
  return offset;
}

RecordFile::RecordFile(StateStorage& storage, std::string name)
    : storage_(storage), name_(std::move(name)), file_(storage.try_open_file(name_)) {}

Bytes RecordFile::read_content() const {
  return file_ ? file_->read_at(0, storage_.find_status(name_).value().st_size) : Bytes();
}

void RecordFile::resume_at(uint64_t size) {
  // Truncation would also free the reserved space.
  if (std::cmp_less(size, storage_.find_status(name_).value().st_size)) {
    file_->truncate(size);
  }
  size_ = size;
}

void RecordFile::load_cache(ByteView header, RecordVisitor visit) {
  if (const Bytes content = read_content(); content.starts_with(header)) {
    resume_at(header.size() + visit_records(ByteView(content).substr(header.size()), visit));
  } else {
    replace(header, {});
  }
}

void RecordFile::replace(ByteView header, const std::vector<Bytes>& records) {
  Bytes data(header);
  for (const Bytes& record : records) {
    append_framed(data, record);
  }
  const std::string new_name = name_ + ".new";
  std::shared_ptr<StateFile> file = storage_.create_file(new_name);
  file->write_at(0, data);
  file->sync();
  storage_.rename_file(new_name, name_);
  // Once the new file has the name, it is the one to append to, whatever fails afterwards.
  file_ = std::move(file);
  size_ = data.size();
  reserved_size_ = 0;
  deferred_.clear();
  storage_.sync_directory(".");
}

void RecordFile::append(ByteView record) {
  Bytes data = deferred_;
  append_framed(data, record);
  reserve_space();
  // The next record overwrites what a failed write has left.
  file_->write_at(size_, data);
  size_ += data.size();
  deferred_.clear();
}

void RecordFile::append_or_defer(ByteView record) {
  try {
    append(record);
  } catch (const std::system_error&) {
    append_framed(deferred_, record);
  }
}

void RecordFile::reserve_space() {
  if (size_ + kReserveBytes / 2 <= reserved_size_) {
    return;
  }
  try {
    file_->allocate_range(FALLOC_FL_KEEP_SIZE, size_, kReserveBytes);
    reserved_size_ = size_ + kReserveBytes;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the old reserve may do.
  }
}

}  // namespace weir::client
