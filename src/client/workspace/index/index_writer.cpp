// The methods of EncodedIndex that write it.

#include <algorithm>

#include "client/store/staged_file.h"
#include "client/workspace/index/encoded_index.h"
#include "client/workspace/index/file_monitor_extension.h"
#include "client/workspace/index/index_layout.h"
#include "git/hasher.h"
#include "platform/environment.h"
#include "platform/threads.h"
#include "util/text.h"

namespace weir::client {
namespace {

using namespace index_layout;

// Git starts one thread for this many entries.
constexpr size_t kRecordsPerBlock = 10'000;
constexpr size_t kMaxWriteBytes = 4 * kMebibyte;

// The bytes of an index file before its checksum, as a list of ranges. Records that are adjacent in
// memory form one range, so most of a large index is a few ranges of the previous file.
class IndexBody {
 public:
  explicit IndexBody(const EncodedIndex& index) : index_(index) {
    add_header();
    add_records();
    add_extensions();
  }

  void write(Sink& output) const {
    for (const ByteView range : ranges_) {
      output.write(range);
    }
  }

 private:
  void add_header() {
    const bool is_extended = std::ranges::any_of(index_.records, &IndexRecord::needs_version_3);
    const uint32_t plain_version = is_extended ? kExtendedFlagsVersion : kPlainVersion;
    Encoder encoder(header_);
    encoder.write_raw(kSignature);
    encoder.write_fixed(index_.format.compresses_paths ? kPathCompressionVersion : plain_version);
    encoder.write_fixed<uint32_t>(index_.records.size());
    ranges_.push_back(header_);
  }

  void add_records() {
    Encoder table(offset_table_);
    table.write_fixed(kOffsetTableVersion);
    const std::span<const IndexRecord> records = index_.records;
    if (index_.format.compresses_paths) {
      // Growing the buffer would fault in and copy about twice its final size.
      size_t plain_bytes = 0;
      for (const IndexRecord& record : records) {
        plain_bytes += record.get_bytes().size();
      }
      compressed_records_.reserve(plain_bytes);
    }
    for (size_t start = 0; start < records.size(); start += kRecordsPerBlock) {
      const auto block = records.subspan(start, std::min(kRecordsPerBlock, records.size() - start));
      table.write_fixed<uint32_t>(size_);
      table.write_fixed<uint32_t>(block.size());
      if (index_.format.compresses_paths) {
        add_compressed_block(block, start == 0 ? "" : records[start - 1].get_path());
      } else {
        add_plain_block(block);
      }
    }
    ranges_.push_back(compressed_records_);
  }

  void add_plain_block(std::span<const IndexRecord> block) {
    for (const IndexRecord& record : block) {
      const ByteView bytes = record.get_bytes();
      ByteView& last = ranges_.back();
      if (last.end() == bytes.begin() && last.size() < kMaxWriteBytes) {
        last = {last.begin(), bytes.end()};
      } else {
        ranges_.push_back(bytes);
      }
      size_ += bytes.size();
    }
  }

  // The first path of a block shares no bytes, so that a thread of Git can start there.
  void add_compressed_block(std::span<const IndexRecord> block, std::string_view previous_path) {
    const std::string unshared_path(previous_path.size(), '\0');
    previous_path = unshared_path;
    Encoder encoder(compressed_records_);
    for (const IndexRecord& record : block) {
      record.write_compressed(encoder, previous_path);
      previous_path = record.get_path();
    }
    size_ = kHeaderBytes + compressed_records_.size();
  }

  void add_extensions() {
    const IndexFormat& format = index_.format;
    if (format.has_offset_table && index_.records.size() > kRecordsPerBlock) {
      add_extension(kOffsetTableExtension, offset_table_);
    }
    Bytes cache_tree;
    index_.cache_tree.encode(cache_tree);
    add_extension(kCacheTreeExtension, cache_tree);
    if (!format.resolve_undo.empty()) {
      add_extension(kResolveUndoExtension, format.resolve_undo);
    }
    if (!format.untracked_cache.empty()) {
      add_extension(kUntrackedCacheExtension, format.untracked_cache);
    }
    if (!format.file_monitor_token.empty()) {
      std::vector<bool> is_dirty(index_.records.size());
      std::transform(index_.records.begin(), index_.records.end(), is_dirty.begin(),
                     std::not_fn(&IndexRecord::is_monitored));
      add_extension(kFileMonitorExtension,
                    encode_file_monitor_extension(format.file_monitor_token, is_dirty));
    }
    if (std::ranges::any_of(index_.records, &IndexRecord::is_sparse_directory)) {
      add_extension(kSparseExtension, "");
    }
    if (format.has_end_of_entries) {
      Bytes content;
      Encoder encoder(content);
      encoder.write_fixed<uint32_t>(size_);
      encoder.write_raw(git::hash_bytes(index_.algorithm, extension_headers_).get_bytes());
      add_extension(kEndOfEntriesExtension, content);
    }
    ranges_.push_back(extensions_);
  }

  void add_extension(ByteView name, ByteView content) {
    Bytes header(name);
    Encoder(header).write_fixed<uint32_t>(content.size());
    extension_headers_.append(header);
    extensions_.append(header).append(content);
  }

  const EncodedIndex& index_;
  Bytes header_;
  Bytes compressed_records_;
  Bytes offset_table_;
  Bytes extension_headers_;
  Bytes extensions_;
  std::vector<ByteView> ranges_;
  uint64_t size_ = kHeaderBytes;  // Without the extensions.
};

bool is_path_compression_configured(const Config& config) {
  if (const std::optional<std::string> version = find_environment_variable("GIT_INDEX_VERSION")) {
    return parse_unsigned(*version) == kPathCompressionVersion;
  }
  const std::optional<int64_t> version = config.get_integer("index.version");
  return version ? *version == kPathCompressionVersion
                 : config.get_bool("feature.manyfiles").value_or(false);
}

}  // namespace

void EncodedIndex::configure_format(const Config& config) {
  if (file.empty()) {
    format.compresses_paths |= is_path_compression_configured(config);
  }
  // Git 2.39 rejects an index without a checksum, so it is omitted only if the existing index omits
  // it.
  format.omits_checksum &= config.get_bool("index.skiphash")
                               .value_or(config.get_bool("feature.manyfiles").value_or(false));
  // It is a boolean or a count, and 0 selects a count automatically.
  const std::optional<std::string> threads = config.get_string("index.threads");
  const std::optional<uint64_t> thread_count = threads ? parse_unsigned(*threads) : std::nullopt;
  const bool uses_threads =
      thread_count ? *thread_count != 1 : config.get_bool("index.threads").value_or(false);
  format.has_end_of_entries =
      config.get_bool("index.recordendofindexentries").value_or(uses_threads);
  format.has_offset_table = config.get_bool("index.recordoffsettable").value_or(uses_threads);
}

void EncodedIndex::write(Sink& output) const {
  const IndexBody body(*this);
  BufferedSink buffered_output(output);
  git::Hasher hasher(algorithm);
  Sink* const sinks[] = {&buffered_output, &hasher};
  run_on_threads(format.omits_checksum ? 1 : 2,
                 choose_thread_count(records.size(), kRecordsPerBlock),
                 [&](size_t task) { body.write(*sinks[task]); });
  buffered_output.write(
      (format.omits_checksum ? git::ObjectId(algorithm) : hasher.finish()).get_bytes());
  buffered_output.flush();
}

void EncodedIndex::replace_file(const GitDirectory& directory, const Path& path) const {
  directory.check_not_moved();
  // The next command cleans the first directory. GIT_INDEX_FILE may be on another file system.
  StagedFile staged(path.parent_path() == directory.git_dir
                        ? directory.get_weir_directory() / "locks"
                        : path.parent_path());
  Writeback writeback;
  CallbackSink output([&](ByteView data) {
    staged.get_file().write(data);
    writeback.add_written_bytes(staged.get_file(), data.size());
  });
  write(output);
  staged.get_file().sync();
  staged.rename_to(path);
  sync_directory(path.parent_path());
}

}  // namespace weir::client
