#include "graph/index/index_file.h"

#include <spdlog/spdlog.h>

#include "graph/index/index_block.h"
#include "util/codec.h"
#include "util/pipeline.h"

namespace weir::graph {
namespace {

constexpr std::string_view kMagic = "WEIRHIST";
constexpr uint8_t kFormatVersion = 1;
constexpr CommitPosition kCommitsPerBlock = 4096;
constexpr size_t kFrameHeaderBytes = 2 * sizeof(uint64_t);

Bytes make_header(git::HashAlgorithm algorithm) {
  Bytes header(kMagic);
  Encoder encoder(header);
  encoder.write_fixed(kFormatVersion);
  encoder.write_fixed(static_cast<uint8_t>(algorithm));
  return header;
}

// A block with its length and checksum.
struct BlockFrame {
  uint64_t checksum = 0;
  std::shared_ptr<Bytes> payload;   // `block` points into it, also after a move.
  std::optional<IndexBlock> block;  // Empty if the checksum does not match.
};

// Reads the frame at `offset` and advances it. A mapping would turn a read error into SIGBUS.
std::optional<BlockFrame> read_frame(const File& file, uint64_t& offset) {
  const uint64_t remaining_bytes = file.get_size() - offset;
  if (remaining_bytes < kFrameHeaderBytes) {
    return std::nullopt;
  }
  Bytes header(kFrameHeaderBytes, '\0');
  file.read_at(offset, header);
  Decoder decoder(header, "history index");
  const auto size = decoder.read_fixed<uint64_t>();
  if (size > remaining_bytes - kFrameHeaderBytes) {
    return std::nullopt;
  }
  BlockFrame frame{.checksum = decoder.read_fixed<uint64_t>(),
                   .payload = std::make_shared<Bytes>(size, '\0')};
  file.read_at(offset + kFrameHeaderBytes, *frame.payload);
  offset += kFrameHeaderBytes + size;
  return frame;
}

Bytes make_frame(ByteView payload) {
  Bytes frame;
  Encoder encoder(frame);
  encoder.write_fixed<uint64_t>(payload.size());
  encoder.write_fixed(compute_checksum(payload));
  encoder.write_raw(payload);
  return frame;
}

}  // namespace

void IndexFile::load(const storage::ObjectReader& reader, PathTable& paths, CommitGraph& graph) {
  try {
    if (const std::optional<File> file = File::open_if_exists(path_, OpenMode::read)) {
      read_blocks(reader, *file, paths, graph);
    }
  } catch (const Error& error) {
    spdlog::warn("history index {} will be rebuilt: {}", path_.string(), error.what());
    saved_ = {};
    // A write to a part of an unreadable block would fail too.
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);
  }
}

void IndexFile::read_blocks(const storage::ObjectReader& reader, const File& file, PathTable& paths,
                            CommitGraph& graph) {
  const Bytes header = make_header(reader.get_algorithm());
  Bytes stored_header(header.size(), '\0');
  file.read_at(0, stored_header);
  if (stored_header != header) {
    throw Error(ErrorCode::corruption, "the header is not that of version {}", kFormatVersion);
  }
  uint64_t read_offset = header.size();
  uint64_t valid_bytes = header.size();
  uint64_t stored_commit_count = 0;
  bool is_intact = true;
  run_pipeline<BlockFrame>([&] { return read_frame(file, read_offset); },
                           [&](BlockFrame& frame) {
                             if (compute_checksum(*frame.payload) == frame.checksum) {
                               frame.block = IndexBlock::decode(reader, *frame.payload);
                             }
                           },
                           [&](const BlockFrame& frame) {
                             is_intact = is_intact && frame.block;
                             if (is_intact) {
                               frame.block->append_to(paths, graph);
                               valid_bytes += kFrameHeaderBytes + frame.payload->size();
                               stored_commit_count += frame.block->get_stored_commit_count();
                             }
                           });
  // If most of the file describes deleted commits, the next save() rewrites it.
  if (stored_commit_count <= 2 * uint64_t{graph.get_count()}) {
    saved_ = {valid_bytes, paths.get_count(), graph.get_count()};
  }
}

void IndexFile::save(const storage::ObjectReader& reader, const PathTable& paths,
                     const CommitGraph& graph) {
  try {
    write_blocks(reader, paths, graph);
  } catch (const Error& error) {
    spdlog::warn("history index {} is not up to date: {}", path_.string(), error.what());
  }
}

void IndexFile::write_blocks(const storage::ObjectReader& reader, const PathTable& paths,
                             const CommitGraph& graph) {
  const File file = File::open(path_, OpenMode::write_or_create);
  if (saved_.byte_count == 0 || file.get_size() < saved_.byte_count) {
    const Bytes header = make_header(reader.get_algorithm());
    file.write_at(0, header);
    saved_ = {.byte_count = header.size()};
  }
  file.truncate(saved_.byte_count);

  struct Output {
    IndexBlockRange range;
    Bytes frame;
  };
  IndexBlockRange range{.path_end = saved_.path_count, .commit_end = saved_.commit_count};
  run_pipeline<Output>(
      [&]() -> std::optional<Output> {
        if (range.commit_end == graph.get_count()) {
          return std::nullopt;
        }
        range = {range.path_end, paths.get_count(), range.commit_end,
                 std::min(graph.get_count(), range.commit_end + kCommitsPerBlock)};
        return Output{.range = range};
      },
      [&](Output& output) {
        output.frame = make_frame(IndexBlock::encode(reader, paths, graph, output.range));
      },
      [&](const Output& output) {
        file.write_at(saved_.byte_count, output.frame);
        saved_ = {saved_.byte_count + output.frame.size(), output.range.path_end,
                  output.range.commit_end};
      });
}

}  // namespace weir::graph
