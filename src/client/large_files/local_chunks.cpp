#include "client/large_files/local_chunks.h"

#include "git/chunking/chunk.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kPartialDirectoryName = "weir-partial-v1";
constexpr std::chrono::days kMaxPartialAge{7};
// An insertion of up to this size makes no chunk be read from the disk again.
constexpr uint64_t kReleaseStepBytes = 16 * kMebibyte;

Path get_partial_path(const ObjectStore& store, const git::ObjectId& id) {
  return store.get_directory() / kPartialDirectoryName / (id.to_hex() + ".partial");
}

bool try_read_at(const File& file, uint64_t offset, MutableByteView buffer) {
  try {
    file.read_at(offset, buffer);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// False if the previous holder of the lock published the file after this process opened it.
bool is_still_at_path(const File& file) {
  return is_file_at(file, file.get_path());
}

void remove_abandoned_files(const Path& directory) {
  for (const Path& path : list_directory(directory)) {
    std::error_code error;
    const auto write_time = last_write_time(path, error);
    if (!error && std::chrono::file_clock::now() - write_time > kMaxPartialAge) {
      remove_file(path);
    }
  }
}

}  // namespace

PreviousVersion::PreviousVersion(File file, const git::Manifest& manifest)
    : file_(std::move(file)) {
  for (const git::ChunkReference& chunk : manifest.chunks) {
    offsets_.emplace(chunk.id, blob_size_);
    blob_size_ += chunk.size;
  }
}

bool PreviousVersion::try_read(const git::ObjectId& chunk_id, MutableByteView content) const {
  const auto offset = offsets_.find(chunk_id);
  return offset != offsets_.end() && try_read_at(file_, offset->second, content);
}

void PreviousVersion::release_pages(uint64_t byte_count) {
  replaced_bytes_ += byte_count;
  if (replaced_bytes_ - released_bytes_ >= 2 * kReleaseStepBytes) {
    file_.drop_cached_pages(released_bytes_, kReleaseStepBytes);
    released_bytes_ += kReleaseStepBytes;
  }
}

PartialDownload::PartialDownload(const ObjectStore& store, const git::ObjectId& id,
                                 uint64_t blob_size) {
  const Path directory = store.get_directory() / kPartialDirectoryName;
  create_directories_durably(directory);
  create_directories_durably(store.get_directory() / "pack");
  remove_abandoned_files(directory);
  pack_file_ = File::open(get_partial_path(store, id), OpenMode::read_write_or_create);
  if (!pack_file_->try_lock() || !is_still_at_path(*pack_file_)) {
    pack_file_.reset();
    private_file_.emplace(store.get_directory() / "pack");
    return;
  }
  sizes_file_ = File::open(directory / (id.to_hex() + ".sizes"), OpenMode::read_write_or_create);
  const Bytes sizes = read_file(sizes_file_->get_path());
  offsets_.push_back(BlobPack::get_chunks_offset(blob_size));
  for (size_t position = 0; position + sizeof(uint32_t) <= sizes.size();
       position += sizeof(uint32_t)) {
    const auto size = load_big_endian<uint32_t>(sizes.data() + position);
    if (size > git::kMaxEncodedChunkBytes) {
      break;
    }
    offsets_.push_back(offsets_.back() + size);
  }
}

bool PartialDownload::exists(const ObjectStore& store, const git::ObjectId& id) {
  return try_get_entry_status(get_partial_path(store, id)).has_value();
}

bool PartialDownload::try_read(size_t chunk_index, Bytes& encoded) const {
  if (chunk_index + 1 >= offsets_.size()) {
    return false;
  }
  const size_t start = encoded.size();
  encoded.resize(start + offsets_[chunk_index + 1] - offsets_[chunk_index]);
  if (try_read_at(*pack_file_, offsets_[chunk_index], MutableByteView(encoded).subspan(start))) {
    return true;
  }
  encoded.resize(start);
  return false;
}

void PartialDownload::record_batch(const ChunkBatch& batch) const {
  if (sizes_file_) {
    Bytes sizes;
    for (const uint32_t size : batch.encoded_sizes) {
      Encoder(sizes).write_fixed(size);
    }
    sizes_file_->write_at(batch.first_chunk_index * sizeof(uint32_t), sizes);
  }
}

void PartialDownload::finish() const {
  if (sizes_file_) {
    remove_file(sizes_file_->get_path());
  }
}

}  // namespace weir::client
