#include "bench/floor/frame_applier.h"

#include <fcntl.h>
#include <unistd.h>

#include "git/delta.h"

namespace weir::bench::floor {

FrameApplier::FrameApplier(const PathSet& skipped_paths)
    : skipped_paths_(skipped_paths), decompressor_(ZSTD_createDCtx()), base_(kSegmentBytes, '\0') {}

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
      const ByteView segment = records.read_string();
      if (file_) {
        write_segment(kind == RecordKind::delta_segment ? apply_segment_delta(segment) : segment);
      }
    }
  }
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
  path_ = records.read_string();
  const auto creation_mode = static_cast<mode_t>(records.read_varint());
  const uint64_t old_size = records.read_varint();
  const uint64_t size = records.read_varint();
  const git::ObjectId id(kAlgorithm, records.read_raw(git::get_hash_size(kAlgorithm)).data());
  if (skipped_paths_.contains(path_)) {
    return;
  }
  file_ = {.descriptor = open_file(creation_mode),
           .old_size = old_size,
           .size = size,
           .id = id,
           .hasher = git::Hasher(kAlgorithm, git::ObjectType::blob, size)};
  if (size == 0) {
    write_segment({});
  }
}

FileDescriptor FrameApplier::open_file(mode_t creation_mode) {
  const size_t name_offset = path_.rfind('/') + 1;
  const std::string_view directory_path(path_.data(), name_offset);
  if (!directory_.is_open() || directory_path != directory_path_) {
    directory_path_ = directory_path;
    const std::string relative_path = "./" + directory_path_;
    if (creation_mode != 0) {
      std::filesystem::create_directories(relative_path);
    }
    directory_ = FileDescriptor(open(relative_path.c_str(), O_PATH));
  }
  const int flags = O_RDWR | O_NOATIME | (creation_mode != 0 ? O_CREAT : 0);
  FileDescriptor file(openat(directory_.get(), &path_[name_offset], flags, creation_mode));
  if (!file.is_open()) {
    throw_system_error("open", path_);
  }
  return file;
}

ByteView FrameApplier::apply_segment_delta(ByteView delta) {
  const size_t base_size = std::min(file_->old_size - file_->offset, kSegmentBytes);
  if (pread(file_->descriptor.get(), base_.data(), base_size, file_->offset) !=
      static_cast<ssize_t>(base_size)) {
    throw Error(ErrorCode::corruption, "cannot read {} bytes at offset {} of {}", base_size,
                file_->offset, path_);
  }
  git::apply_delta({base_.data(), base_size}, delta, result_);
  return result_;
}

void FrameApplier::write_segment(ByteView content) {
  const int descriptor = file_->descriptor.get();
  file_->hasher.write(content);
  if (pwrite(descriptor, content.data(), content.size(), file_->offset) !=
      static_cast<ssize_t>(content.size())) {
    throw_system_error("write", path_);
  }
  file_->offset += content.size();
  if (file_->offset < file_->size) {
    return;
  }
  if (file_->hasher.finish() != file_->id) {
    throw Error(ErrorCode::corruption, "{} does not have the id {}", path_, file_->id);
  }
  if (file_->old_size > file_->size && ftruncate(descriptor, file_->size) != 0) {
    throw_system_error("truncate", path_);
  }
  file_.reset();
}

}  // namespace weir::bench::floor
