// The format is described in gitformat-commit-graph(5).

#include "client/store/commit_graph_reader.h"

#include <algorithm>
#include <map>

#include "util/codec.h"
#include "util/error.h"

namespace weir::client {
namespace {

// Commits are sorted by id, so the first ones are a random sample.
constexpr uint64_t kMaxSampledCommitCount = 4096;
constexpr size_t kLastFanoutOffset = 255 * sizeof(uint32_t);

Path find_first_layer(const Path& directory) {
  if (exists(directory / "commit-graph")) {
    return directory / "commit-graph";
  }
  const Bytes chain = read_file(directory / "commit-graphs" / "commit-graph-chain");
  return directory / "commit-graphs" / ("graph-" + chain.substr(0, chain.find('\n')) + ".graph");
}

Decoder make_decoder(ByteView content, uint64_t offset) {
  Decoder decoder(content, "commit-graph", ErrorCode::corruption);
  decoder.read_raw(offset);
  return decoder;
}

// The offset of each chunk by its name. It is empty for an unknown version.
std::map<ByteView, uint64_t> read_chunk_offsets(ByteView content) {
  constexpr ByteView kSignature = "CGPH\1";
  std::map<ByteView, uint64_t> offsets;
  Decoder header = make_decoder(content, 0);
  if (header.read_raw(kSignature.size()) == kSignature) {
    header.read_fixed<uint8_t>();  // The hash algorithm.
    const auto chunk_count = header.read_fixed<uint8_t>();
    header.read_fixed<uint8_t>();  // The number of base graphs.
    for (int index = 0; index < chunk_count; ++index) {
      const ByteView name = header.read_raw(4);
      offsets[name] = header.read_fixed<uint64_t>();
    }
  }
  return offsets;
}

// `filter_ends` has the offset at which each commit's filter ends. An empty filter is absent.
double measure_filtered_fraction(Decoder filter_ends, uint64_t commit_count) {
  const uint64_t sample_count = std::min(commit_count, kMaxSampledCommitCount);
  double filtered_count = 0;
  uint32_t start = 0;
  for (uint64_t index = 0; index < sample_count; ++index) {
    const auto end = filter_ends.read_fixed<uint32_t>();
    filtered_count += end > start ? 1 : 0;
    start = end;
  }
  return sample_count == 0 ? 0 : filtered_count / static_cast<double>(sample_count);
}

}  // namespace

std::optional<CommitGraphSummary> summarize_commit_graph(const Path& objects_directory) {
  try {
    const MappedFile file(find_first_layer(objects_directory / "info"));
    const ByteView content = file.get_data();
    const std::map<ByteView, uint64_t> offsets = read_chunk_offsets(content);
    if (!offsets.contains("OIDF")) {
      return std::nullopt;
    }
    CommitGraphSummary summary{
        make_decoder(content, offsets.at("OIDF") + kLastFanoutOffset).read_fixed<uint32_t>()};
    if (offsets.contains("BIDX")) {
      summary.filtered_fraction = measure_filtered_fraction(
          make_decoder(content, offsets.at("BIDX")), summary.commit_count);
    }
    return summary;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace weir::client
