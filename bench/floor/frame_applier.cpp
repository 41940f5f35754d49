#include "bench/floor/frame_applier.h"

#include <fcntl.h>
#include <unistd.h>

#include "git/delta.h"

namespace weir::bench::floor {
namespace {

constexpr size_t kMaxQueuedSegmentCount = 64;
constexpr size_t kMaxQueuedBaseBytes = 2 * kSegmentBytes;

}  // namespace

FrameApplier::FrameApplier(const PathSet& skipped_paths)
    : skipped_paths_(skipped_paths),
      decompressor_(ZSTD_createDCtx()),
      bases_(kMaxQueuedBaseBytes, '\0') {
  errno = -io_uring_queue_init(kMaxQueuedSegmentCount, &ring_, 0);
  if (errno != 0) {
    throw_system_error("create", "an io_uring");
  }
}

PathSet FrameApplier::apply_frame(ByteView frame) {
  PathSet listed_paths;
  Decoder records(decompress_frame(frame), "frame");
  while (!records.is_at_end()) {
    const auto kind = static_cast<RecordKind>(records.read_fixed<uint8_t>());
    if (kind == RecordKind::remove_file) {
      std::filesystem::remove(records.read_string());
    } else if (kind == RecordKind::skip_file) {
      listed_paths.emplace(records.read_string());
    } else if (kind == RecordKind::begin_file) {
      begin_file(records);
    } else if (kind != RecordKind::end_header) {
      queue_segment(records.read_string(), kind == RecordKind::delta_segment);
    }
  }
  write_queued_segments();
  return listed_paths;
}

ByteView FrameApplier::decompress_frame(ByteView frame) {
  const ByteView payload = frame.substr(kFrameHeaderBytes);
  const size_t size = load_big_endian<uint32_t>(frame.data() + sizeof(uint32_t));
  if (size == payload.size()) {
    return payload;
  }
  records_.resize(std::max(records_.size(), size));
  if (ZSTD_decompressDCtx(decompressor_.get(), records_.data(), size, payload.data(),
                          payload.size()) != size) {
    throw Error(ErrorCode::corruption, "a frame does not decompress to {} bytes", size);
  }
  return {records_.data(), size};
}

void FrameApplier::begin_file(Decoder& records) {
  constexpr auto kAlgorithm = git::HashAlgorithm::sha1;
  const std::string path(records.read_string());
  const auto creation_mode = static_cast<mode_t>(records.read_varint());
  const uint64_t old_size = records.read_varint();
  const uint64_t size = records.read_varint();
  const git::ObjectId id(kAlgorithm, records.read_raw(git::get_hash_size(kAlgorithm)).data());
  file_.reset();
  if (skipped_paths_.contains(path)) {
    return;
  }
  file_ = std::make_shared<OpenFile>(
      OpenFile{.descriptor = open_file(path, creation_mode),
               .old_size = old_size,
               .size = size,
               .id = id,
               .hasher = git::Hasher(kAlgorithm, git::ObjectType::blob, size)});
  if (size == 0) {
    write_segment(*file_, {});
  }
}

FileDescriptor FrameApplier::open_file(const std::string& path, mode_t creation_mode) {
  const size_t name_offset = path.rfind('/') + 1;
  const std::string_view directory_path(path.data(), name_offset);
  if (!directory_.is_open() || directory_path != directory_path_) {
    directory_path_ = directory_path;
    const std::string relative_path = "./" + directory_path_;
    if (creation_mode != 0) {
      std::filesystem::create_directories(relative_path);
    }
    directory_ = FileDescriptor(open(relative_path.c_str(), O_PATH));
  }
  const int flags = O_RDWR | O_NOATIME | (creation_mode != 0 ? O_CREAT : 0);
  FileDescriptor file(openat(directory_.get(), &path[name_offset], flags, creation_mode));
  if (!file.is_open()) {
    throw_system_error("open", path);
  }
  return file;
}

void FrameApplier::queue_segment(ByteView data, bool is_delta) {
  if (!file_) {
    return;
  }
  const uint64_t offset = kSegmentBytes * file_->queued_segment_count++;
  const size_t base_size = is_delta ? std::min(file_->old_size - offset, kSegmentBytes) : 0;
  if (queued_segments_.size() == kMaxQueuedSegmentCount ||
      queued_base_bytes_ + base_size > bases_.size()) {
    write_queued_segments();
  }
  char* base = &bases_[queued_base_bytes_];
  queued_base_bytes_ += base_size;
  queued_segments_.push_back({.file = file_, .data = data, .base = {base, base_size}});
  if (is_delta) {
    io_uring_prep_read(io_uring_get_sqe(&ring_), file_->descriptor.get(), base, base_size, offset);
  }
}

// A read that has failed shows as a wrong id.
void FrameApplier::write_queued_segments() {
  const unsigned read_count = io_uring_sq_ready(&ring_);
  while (io_uring_cq_ready(&ring_) < read_count) {
    errno = -std::min(0, io_uring_submit_and_wait(&ring_, read_count));
    if (errno != 0 && errno != EINTR) {
      throw_system_error("read", "the bases of deltas");
    }
  }
  io_uring_cq_advance(&ring_, read_count);
  for (const auto& [file, data, base] : queued_segments_) {
    if (!base.empty()) {
      git::apply_delta(base, data, result_);
    }
    write_segment(*file, base.empty() ? data : result_);
  }
  queued_segments_.clear();
  queued_base_bytes_ = 0;
}

void FrameApplier::write_segment(OpenFile& file, ByteView content) {
  file.hasher.write(content);
  if (pwrite(file.descriptor.get(), content.data(), content.size(), file.written_bytes) !=
      static_cast<ssize_t>(content.size())) {
    throw_system_error("write the file of blob", file.id.to_hex());
  }
  file.written_bytes += content.size();
  if (file.written_bytes < file.size) {
    return;
  }
  if (file.hasher.finish() != file.id) {
    throw Error(ErrorCode::corruption, "the file of blob {} has another id", file.id);
  }
  if (file.old_size > file.size && ftruncate(file.descriptor.get(), file.size) != 0) {
    throw_system_error("truncate the file of blob", file.id.to_hex());
  }
}

}  // namespace weir::bench::floor
