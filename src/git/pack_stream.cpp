#include "git/pack_stream.h"

#include "util/error.h"

namespace weir::git {
namespace {

constexpr size_t kBufferBytes = 128 * kKibibyte;
constexpr uint64_t kMaxWholeEntryBytes = 4 * kMebibyte;

// No usual compressor exceeds this size for a zlib stream of `inflated_size` bytes.
size_t estimate_max_stream_size(size_t inflated_size) {
  return inflated_size + (inflated_size / 8) + 64;
}

}  // namespace

PackStreamReader::PackStreamReader(Source& source, HashAlgorithm algorithm)
    : input_(source, kBufferBytes),
      algorithm_(algorithm),
      hasher_(algorithm),
      inflated_buffer_(kBufferBytes, '\0') {
  require_input(kPackHeaderSize);
  entry_count_ = parse_pack_header(input_.get_available());
  consume(kPackHeaderSize, nullptr);
}

std::optional<EntryHeader> PackStreamReader::read_entry_header() {
  if (started_count_ == entry_count_) {
    verify_trailer();
    return std::nullopt;
  }
  ++started_count_;
  entry_offset_ = offset_;
  // A short last entry and the trailer may together be smaller than the largest header.
  if (!input_.fill_to(kMaxEntryHeaderSize)) {
    require_input(get_hash_size(algorithm_));
  }
  header_ = parse_entry_header(algorithm_, input_.get_available());
  return header_;
}

void PackStreamReader::read_entry_data(Sink* raw_output, Sink* inflated_output) {
  consume(header_.encoded_size, raw_output);
  inflater_.reset();
  uint64_t total_size = 0;
  while (!inflater_.is_finished()) {
    require_input(1);
    ByteView remaining = input_.get_available();
    const size_t size = inflater_.inflate(remaining, inflated_buffer_);
    total_size += size;
    if (total_size > header_.inflated_size ||
        (inflater_.is_finished() && total_size != header_.inflated_size)) {
      throw Error(ErrorCode::invalid_input,
                  "the pack entry at offset {} does not hold the declared {} bytes", entry_offset_,
                  header_.inflated_size);
    }
    consume(input_.get_available().size() - remaining.size(), raw_output);
    if (inflated_output != nullptr && size > 0) {
      inflated_output->write(ByteView(inflated_buffer_.data(), size));
    }
  }
}

std::optional<PackStreamReader::WholeEntry> PackStreamReader::try_read_whole_entry() {
  if (header_.inflated_size > kMaxWholeEntryBytes) {
    return std::nullopt;
  }
  input_.fill_to(header_.encoded_size + estimate_max_stream_size(header_.inflated_size));
  inflated_buffer_.resize(std::max<size_t>(inflated_buffer_.size(), header_.inflated_size));
  const MutableByteView inflated(inflated_buffer_.data(), header_.inflated_size);
  ByteView stream = input_.get_available().substr(header_.encoded_size);
  try {
    stream = stream.substr(0, inflate_into(stream, inflated));
  } catch (const Error&) {
    return std::nullopt;
  }
  consume(header_.encoded_size + stream.size(), nullptr);
  return WholeEntry{stream, {inflated.data(), inflated.size()}};
}

void PackStreamReader::require_input(size_t size) {
  if (!input_.fill_to(size)) {
    throw Error(ErrorCode::invalid_input, "the pack is truncated after {} bytes",
                offset_ + input_.get_available().size());
  }
}

void PackStreamReader::consume(size_t size, Sink* raw_output) {
  const ByteView bytes = input_.get_available().substr(0, size);
  hasher_.write(bytes);
  if (raw_output != nullptr && size > 0) {
    raw_output->write(bytes);
  }
  input_.consume(size);
  offset_ += size;
}

void PackStreamReader::verify_trailer() {
  if (is_trailer_verified_) {
    return;
  }
  const size_t hash_size = get_hash_size(algorithm_);
  require_input(hash_size);
  const ObjectId trailer(algorithm_, input_.get_available().data());
  if (trailer != hasher_.finish()) {
    throw Error(ErrorCode::invalid_input, "the pack checksum is {}, but its bytes hash to {}",
                trailer, hasher_.finish());
  }
  if (input_.fill_to(hash_size + 1)) {
    throw Error(ErrorCode::invalid_input, "data follows the pack trailer at offset {}", offset_);
  }
  is_trailer_verified_ = true;
}

PackStreamWriter::PackStreamWriter(Sink& output, HashAlgorithm algorithm, uint32_t entry_count)
    : output_(output), hasher_(algorithm) {
  write(encode_pack_header(entry_count));
}

void PackStreamWriter::write(ByteView data) {
  hasher_.write(data);
  output_.write(data);
  offset_ += data.size();
}

ObjectId PackStreamWriter::finish() {
  const ObjectId trailer = hasher_.finish();
  output_.write(trailer.get_bytes());
  return trailer;
}

}  // namespace weir::git
