#include "bench/engine/floor/floor_streams.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <zstd.h>

#include <atomic>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "bench/engine/target/source_repository.h"
#include "bench/floor/stream_format.h"
#include "git/delta.h"
#include "platform/threads.h"
#include "util/text.h"

namespace weir::bench {
namespace {

using floor::kSegmentBytes;
using floor::RecordKind;

constexpr size_t kFrameBytes = 128 * kKibibyte;
constexpr int kCompressionLevel = 3;
// The system calls for one file take as long as hashing and writing this many bytes.
constexpr uint64_t kFileCostBytes = 12 * kKibibyte;

// The mode is 0 if the file is absent.
struct FileVersion {
  uint32_t mode = 0;
  git::ObjectId id;

  bool operator==(const FileVersion&) const = default;
};

struct FileChange {
  FileVersion old_version;
  FileVersion new_version;
};

using ChangesByPath = std::map<std::string, FileChange>;

ChangesByPath list_changes(const SourceRepository& source, const std::string& old_commit,
                           const std::string& new_commit) {
  // Each entry is ":OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS\0PATH\0".
  std::istringstream input(source.run_git({"diff-tree", "-r", "-z", old_commit, new_commit}));
  ChangesByPath changes;
  FileChange change;
  std::string old_hex;
  std::string new_hex;
  std::string path;
  while (input.ignore() >> std::oct >> change.old_version.mode >> change.new_version.mode >>
         old_hex >> new_hex) {
    std::getline(input, path, '\0');
    std::getline(input, path, '\0');
    for (const uint32_t mode : {change.old_version.mode, change.new_version.mode}) {
      if (mode != 0 && !S_ISREG(mode)) {
        throw Error(ErrorCode::invalid_input,
                    "the floor writes only regular files, and {} has the mode {:o}",
                    quote_text(path), mode);
      }
    }
    change.old_version.id = git::ObjectId::parse_hex(git::HashAlgorithm::sha1, old_hex);
    change.new_version.id = git::ObjectId::parse_hex(git::HashAlgorithm::sha1, new_hex);
    changes.emplace(path, change);
  }
  return changes;
}

class StreamWriter {
 public:
  StreamWriter(const SourceRepository& source, const Path& path)
      : source_(source), file_(File::open(path, OpenMode::overwrite)) {}

  Encoder& begin_record(RecordKind kind) {
    encoder_.write_fixed(static_cast<uint8_t>(kind));
    return encoder_;
  }

  // A file whose mode changes has been removed by then.
  void write_change(const std::string& path, const FileChange& change) {
    const auto& [old_version, new_version] = change;
    if (new_version.mode == 0 || new_version == old_version) {
      return;
    }
    const bool is_new = old_version.mode != new_version.mode;
    const Bytes old_content = is_new ? Bytes() : read_blob(old_version.id);
    const Bytes content = read_blob(new_version.id);
    begin_record(RecordKind::begin_file).write_string(path);
    encoder_.write_varint(is_new ? new_version.mode : 0);
    encoder_.write_varint(old_content.size());
    encoder_.write_varint(content.size());
    encoder_.write_raw(new_version.id.get_bytes());
    for (size_t offset = 0; offset < content.size(); offset += kSegmentBytes) {
      write_segment(
          ByteView(old_content).substr(std::min(offset, old_content.size()), kSegmentBytes),
          ByteView(content).substr(offset, kSegmentBytes));
    }
  }

  void finish_frame() {
    Bytes compressed(ZSTD_compressBound(records_.size()), '\0');
    compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), records_.data(),
                                    records_.size(), kCompressionLevel));
    // A smaller gain does not pay for the copy that decompression makes.
    const bool is_compressed = compressed.size() < records_.size() - records_.size() / 32;
    const ByteView payload = is_compressed ? compressed : records_;
    Bytes frame;
    Encoder encoder(frame);
    encoder.write_fixed(static_cast<uint32_t>(payload.size()));
    encoder.write_fixed(static_cast<uint32_t>(records_.size()));
    encoder.write_raw(payload);
    file_.write(frame);
    records_.clear();
  }

  // Returns the stream's size in bytes.
  uint64_t finish_stream() {
    if (!records_.empty()) {
      finish_frame();
    }
    finish_frame();
    return file_.get_size();
  }

 private:
  Bytes read_blob(const git::ObjectId& id) const {
    return source_.get_objects().read(id, git::ObjectType::blob);
  }

  void write_segment(ByteView base, ByteView segment) {
    const std::optional<Bytes> delta =
        base.empty() ? std::nullopt : git::encode_delta(base, segment, segment.size() * 7 / 8);
    begin_record(delta ? RecordKind::delta_segment : RecordKind::whole_segment)
        .write_string(delta ? ByteView(*delta) : segment);
    if (records_.size() >= kFrameBytes) {
      finish_frame();
    }
  }

  const SourceRepository& source_;
  File file_;
  Bytes records_;
  Encoder encoder_{records_};
};

// Returns ranges of consecutive paths that take about equally long to apply.
std::vector<ChangesByPath> divide_changes(const SourceRepository& source,
                                          const ChangesByPath& changes, size_t stripe_count) {
  std::vector<uint64_t> preceding_costs{0};
  for (const auto& [path, change] : changes) {
    const auto header = source.get_objects().try_read_header(change.new_version.id);
    preceding_costs.push_back(preceding_costs.back() + kFileCostBytes +
                              (header ? header->size : 0));
  }
  std::vector<ChangesByPath> stripes(stripe_count);
  auto preceding_cost = preceding_costs.begin();
  for (const auto& entry : changes) {
    stripes[*preceding_cost++ * stripe_count / preceding_costs.back()].insert(entry);
  }
  return stripes;
}

uint64_t write_base_stream(const SourceRepository& source, const FloorStreamOptions& options,
                           const ChangesByPath& shared_changes, const std::string& base) {
  StreamWriter writer(source, options.output_directory / base);
  const auto write_removal = [&writer](const std::string& path, const FileChange& change) {
    if (change.old_version.mode != 0 && change.old_version.mode != change.new_version.mode) {
      writer.begin_record(RecordKind::remove_file).write_string(path);
    }
  };
  ChangesByPath own_changes = list_changes(source, base, options.bases.front());
  for (const auto& [path, change] : shared_changes) {
    if (const auto own = own_changes.find(path); own != own_changes.end()) {
      own->second.new_version = change.new_version;
      writer.begin_record(RecordKind::skip_file).write_string(path);
    } else {
      write_removal(path, change);
    }
  }
  for (const auto& [path, change] : own_changes) {
    write_removal(path, change);
  }
  writer.begin_record(RecordKind::end_header);
  writer.finish_frame();
  for (const auto& [path, change] : own_changes) {
    writer.write_change(path, change);
  }
  return writer.finish_stream();
}

}  // namespace

nlohmann::json write_floor_streams(const FloorStreamOptions& options) {
  const SourceRepository source(options.source);
  const ChangesByPath changes = list_changes(source, options.bases.front(), options.target);
  const std::vector<ChangesByPath> stripes = divide_changes(source, changes, options.stripe_count);
  std::filesystem::create_directories(options.output_directory);
  std::atomic<uint64_t> stripe_bytes = 0;
  std::atomic<uint64_t> base_bytes = 0;
  run_on_threads(stripes.size() + options.bases.size(), get_core_count(), [&](size_t index) {
    if (index >= stripes.size()) {
      base_bytes +=
          write_base_stream(source, options, changes, options.bases[index - stripes.size()]);
      return;
    }
    StreamWriter writer(source, options.output_directory / fmt::format("stripe-{}", index));
    for (const auto& [path, change] : stripes[index]) {
      writer.write_change(path, change);
    }
    stripe_bytes += writer.finish_stream();
  });
  return {{"changed_file_count", changes.size()},
          {"stripe_bytes", stripe_bytes.load()},
          {"mean_base_bytes", base_bytes / options.bases.size()}};
}

}  // namespace weir::bench
