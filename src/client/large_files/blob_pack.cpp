#include "client/large_files/blob_pack.h"

#include <libdeflate.h>

#include "client/store/pack_writer.h"
#include "git/chunking/chunk.h"
#include "platform/permissions.h"

namespace weir::client {
namespace {

Bytes encode_prefix(uint64_t blob_size) {
  Bytes prefix = git::encode_pack_header(1);
  git::append_entry_header(prefix, {git::EntryType::blob, blob_size});
  return prefix.append(git::kZlibStreamHeader);
}

}  // namespace

BlobPack::BlobPack(const File& file, git::HashAlgorithm algorithm, uint64_t blob_size)
    : file_(file), pack_hasher_(algorithm) {
  const Bytes prefix = encode_prefix(blob_size);
  pack_hasher_.write(prefix);
  entry_crc_ = git::compute_entry_crc(ByteView(prefix).substr(git::kPackHeaderSize));
  file_.write_at(0, prefix);
  size_ = prefix.size();
}

uint64_t BlobPack::get_chunks_offset(uint64_t blob_size) {
  return encode_prefix(blob_size).size();
}

void BlobPack::compute_checksums(const ChunkBatch& batch) {
  adler32_ = libdeflate_adler32(adler32_, batch.content.data(), batch.content.size());
  entry_crc_ = git::compute_entry_crc(batch.encoded, entry_crc_);
}

void BlobPack::write_encoded(const ChunkBatch& batch) {
  file_.write_at(size_, batch.encoded);
  size_ += batch.encoded.size();
  writeback_.add_written_bytes(file_, batch.encoded.size());
}

Path BlobPack::publish(const ObjectStore& store, const git::ObjectId& id, bool is_promisor) {
  Bytes suffix = git::encode_zlib_stream_trailer(adler32_);
  git::PackIndexEntry entry{id, git::compute_entry_crc(suffix, entry_crc_), git::kPackHeaderSize};
  pack_hasher_.write(suffix);
  const git::ObjectId checksum = pack_hasher_.finish();
  suffix.append(checksum.get_bytes());
  file_.write_at(size_, suffix);
  file_.truncate(size_ + suffix.size());
  Path path = publish_pack(store, file_, {&entry, 1}, checksum, is_promisor);
  // Like every pack, it is read-only. Not earlier, since an interrupted download is resumed.
  try_set_permissions(path, get_file_status(file_).permissions & ~kWritePermissions);
  return path;
}

}  // namespace weir::client
