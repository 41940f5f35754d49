#include "bench/engine/generator/pack_output.h"

#include <tbb/parallel_pipeline.h>

#include <algorithm>

#include "git/delta.h"
#include "platform/threads.h"

namespace weir::bench {
namespace {

constexpr size_t kMaxChainLength = 50;
// The peer's core.bigFileThreshold.
constexpr uint64_t kMaxDeltaBytes = 16 * kMebibyte;
constexpr uint64_t kBufferedRunLimitBytes = 4 * kGibibyte;
constexpr uint64_t kBufferedRunsPerCore = 4;

}  // namespace

git::ObjectId ChainEncoder::add_version(Bytes content) {
  if (versions_.size() == kMaxChainLength) {
    finish_chain();
  }
  const git::ObjectId id = git::hash_object(algorithm_, type_, content);
  versions_.push_back({.id = id, .content = std::move(content)});
  return id;
}

void ChainEncoder::finish_chain() {
  const Version* base = nullptr;
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    const uint64_t offset = run_.bytes.size();
    const ByteView content = version->content;
    std::optional<Bytes> delta;
    if (base != nullptr && content.size() <= kMaxDeltaBytes) {
      delta = git::encode_delta(base->content, content, content.size() / 2);
    }
    if (delta) {
      const uint64_t base_distance = offset - run_.entries.back().offset;
      git::append_offset_delta_entry(run_.bytes, base_distance, *delta, compression_level_);
    } else {
      git::append_object_entry(run_.bytes, type_, content, compression_level_);
    }
    const uint32_t crc = git::compute_entry_crc(ByteView(run_.bytes).substr(offset));
    run_.entries.push_back({.id = version->id, .crc = crc, .offset = offset});
    base = &*version;
  }
  versions_.clear();
}

PackFileOutput::PackFileOutput(Path directory, git::HashAlgorithm algorithm, uint32_t entry_count)
    : directory_(std::move(directory)),
      file_(File::create_unique(directory_, "tmp_pack_")),
      writer_(file_, algorithm, entry_count) {
  entries_.reserve(entry_count);
}

void PackOutput::append_runs(size_t run_count, uint64_t max_run_bytes, RunEncoder encode_run) {
  size_t next_index = 0;
  const auto take_index = [&](tbb::flow_control& control) {
    if (next_index == run_count) {
      control.stop();
      return next_index;
    }
    return next_index++;
  };
  const auto encode = [&](size_t run_index) {
    EntryRun run;
    encode_run(run_index, run);
    return run;
  };
  const auto append = [this](const EntryRun& run) { append_run(run); };
  const uint64_t buffered_run_count = std::clamp<uint64_t>(
      kBufferedRunLimitBytes / max_run_bytes, 1, kBufferedRunsPerCore * get_core_count());
  tbb::parallel_pipeline(
      buffered_run_count,
      tbb::make_filter<void, size_t>(tbb::filter_mode::serial_in_order, take_index) &
          tbb::make_filter<size_t, EntryRun>(tbb::filter_mode::parallel, encode) &
          tbb::make_filter<EntryRun, void>(tbb::filter_mode::serial_in_order, append));
}

void PackFileOutput::append_run(const EntryRun& run) {
  for (const git::PackIndexEntry& entry : run.entries) {
    entries_.push_back({.id = entry.id, .crc = entry.crc, .offset = get_size() + entry.offset});
  }
  writer_.write(run.bytes);
}

void PackFileOutput::finish_pack() {
  const git::ObjectId checksum = writer_.finish();
  const std::string name = fmt::format("pack-{}", checksum);
  publish_file(file_.get_path(), directory_ / (name + ".pack"));
  File index_file = File::open(directory_ / (name + ".idx"), OpenMode::create_new);
  BufferedSink index_output(index_file);
  git::write_pack_index(index_output, entries_, checksum);
  index_output.flush();
}

}  // namespace weir::bench
