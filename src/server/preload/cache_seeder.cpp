#include "server/preload/cache_seeder.h"

#include <spdlog/spdlog.h>

#include "git/chunking/blob_chunker.h"
#include "git/chunking/chunk.h"
#include "git/pack_stream.h"
#include "server/push/receive_pack_request.h"
#include "wire/large_files.h"

namespace weir::server {
namespace {

constexpr size_t kMaxQueuedTaskCount = 2 * 4096;  // One merge replaces up to 4,096 segments.
constexpr uint64_t kMaxBatchBytes = 16 * kMebibyte;
constexpr size_t kMaxBatchEntryCount = 16384;

prometheus::Counter& add_kept_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("weir_edge_cache_kept_bytes_total",
                             "Bytes that this edge put into its cache without a fill",
                             {{"source", source}});
}

// Writes stored entries to the positions that the catalog gives their ids. Not thread-safe.
class EntryKeeper {
 public:
  EntryKeeper(EdgeCache& cache, Repository& repository, prometheus::Counter& kept_bytes,
              std::stop_token stop_token)
      : cache_(cache),
        repository_(repository),
        kept_bytes_(kept_bytes),
        stop_token_(std::move(stop_token)) {}

  // The object or chunk `id` must be the content of `stored_bytes`.
  void add_entry(const git::ObjectId& id, bool is_chunk, Bytes stored_bytes) {
    batch_bytes_ += stored_bytes.size();
    Batch& batch = is_chunk ? chunks_ : objects_;
    batch.ids.push_back(id);
    batch.entries.push_back(std::move(stored_bytes));
    if (batch_bytes_ >= kMaxBatchBytes || batch.ids.size() >= kMaxBatchEntryCount) {
      flush();
    }
  }

  // A voter encodes each chunk anew, in the same way.
  void add_chunk(const git::ChunkView& chunk) {
    Bytes encoded;
    git::append_encoded_chunk(encoded, chunk.content);
    add_entry(chunk.id, /*is_chunk=*/true, std::move(encoded));
  }

  void flush() {
    if (stop_token_.stop_requested()) {
      throw Error(ErrorCode::unavailable, "the node is stopping");
    }
    // A merge reports only the segments that this node had opened before it.
    do {
      written_segments_.clear();
      const storage::ObjectReader reader = repository_.get_objects().open_reader();
      store_batch(reader, reader.find_all(objects_.ids), objects_);
      store_batch(reader, reader.find_chunks(chunks_.ids), chunks_);
    } while (is_written_segment_removed());
    objects_ = {};
    chunks_ = {};
    batch_bytes_ = 0;
  }

 private:
  struct Batch {
    std::vector<git::ObjectId> ids;
    std::vector<Bytes> entries;
  };

  void store_batch(const storage::ObjectReader& reader,
                   std::span<const std::optional<storage::Ordinal>> ordinals, const Batch& batch) {
    for (size_t index = 0; index < ordinals.size(); ++index) {
      if (const std::optional<storage::Ordinal>& ordinal = ordinals[index]) {
        store_entry(reader.locate(*ordinal), batch.entries[index]);
      }
    }
  }

  bool is_written_segment_removed() const {
    const storage::ObjectReader reader = repository_.get_objects().open_reader();
    return !std::ranges::all_of(written_segments_,
                                [&](const auto& id) { return reader.has_segment(id); });
  }

  void store_entry(const storage::EntryLocation& entry, ByteView stored_bytes) {
    const storage::EntryTable& table = entry.segment->get_table();
    if (!entry.segment->is_local(entry.index) &&
        table.get_stored_size(entry.index) == stored_bytes.size() &&
        table.is_intact({entry.index, entry.index + 1}, stored_bytes)) {
      cache_.store({repository_.get_id(), entry.segment->get_id()}, table.get_offset(entry.index),
                   stored_bytes);
      written_segments_.insert(entry.segment->get_id());
      kept_bytes_.Increment(static_cast<double>(stored_bytes.size()));
    }
  }

  EdgeCache& cache_;
  Repository& repository_;
  prometheus::Counter& kept_bytes_;
  const std::stop_token stop_token_;
  absl::flat_hash_set<storage::SegmentId> written_segments_;
  Batch objects_;
  Batch chunks_;
  uint64_t batch_bytes_ = 0;
};

void keep_cached_entries(EdgeCache& cache, const SegmentAddress& address,
                         const storage::EntryTable& table, EntryKeeper& keeper) {
  for (storage::EntryIndex index = 0; index < table.get_info().history.begin; ++index) {
    if (const SegmentRange range{table.get_offset(index), table.get_stored_size(index)};
        cache.contains(address, range)) {
      if (Bytes bytes(range.length, '\0'); cache.try_read(address, range.offset, bytes)) {
        keeper.add_entry(table.get_id(index), table.get_kind(index) == storage::EntryKind::chunk,
                         std::move(bytes));
      }
    }
  }
}

void keep_chunk_stream(git::HashAlgorithm algorithm, Source& body, EntryKeeper& keeper) {
  wire::ChunkStreamReader stream(body);
  Bytes encoded;
  while (const std::optional<wire::ChunkHeader> header = stream.read_chunk(encoded)) {
    if (Bytes content(header->content_size, '\0'); git::try_decode_chunk(encoded, content)) {
      keeper.add_chunk({git::compute_chunk_id(algorithm, content), content});
    }
  }
}

// A delta is left out: the voter stores most of them whole, which needs their bases.
void keep_pack(git::HashAlgorithm algorithm, Source& body, EntryKeeper& keeper) {
  git::PacketReader packets(body);
  if (!read_receive_pack_request(packets, algorithm).has_pack()) {
    return;
  }
  git::PackStreamReader pack(packets, algorithm);
  while (const std::optional<git::EntryHeader> header = pack.read_entry_header()) {
    if (header->type != git::EntryType::blob) {
      pack.read_entry_data(nullptr, nullptr);
    } else if (header->inflated_size > git::kMaxUnchunkedBlobBytes) {
      git::BlobChunker chunker(algorithm, header->inflated_size, [&](const auto chunks) {
        std::ranges::for_each(chunks, std::bind_front(&EntryKeeper::add_chunk, &keeper));
      });
      pack.read_entry_data(nullptr, &chunker);
      chunker.finish();
    } else {
      Bytes entry;
      // A zlib stream can be padded to any length. A cut one matches no stored entry.
      CallbackSink entry_sink(
          [&](ByteView data) { entry.append(data.substr(0, kMaxBatchBytes - entry.size())); });
      git::Hasher hasher(algorithm, git::ObjectType::blob, header->inflated_size);
      pack.read_entry_data(&entry_sink, &hasher);
      if (entry.size() < kMaxBatchBytes) {
        keeper.add_entry(hasher.finish(), /*is_chunk=*/false, std::move(entry));
      }
    }
  }
}

}  // namespace

CacheSeeder::CacheSeeder(EdgeCache& cache, RepositoryRegistry& repositories, Metrics& metrics)
    : cache_(cache),
      repositories_(repositories),
      bytes_from_merges_(add_kept_counter(metrics, "merge")),
      bytes_from_pushes_(add_kept_counter(metrics, "push")),
      queue_(/*max_thread_count=*/1, kMaxQueuedTaskCount) {
  cache_.set_removal_listener(
      [this](replication::RepositoryId repository_id, const storage::SegmentPointer& segment) {
        add_task([this, repository_id, segment] {
          const RepositoryPointer repository = repositories_.get_known_repository(repository_id);
          const SegmentAddress address{repository_id, segment->get_id()};
          EntryKeeper keeper(cache_, *repository, bytes_from_merges_, stop_source_.get_token());
          keep_cached_entries(cache_, address, segment->get_table(), keeper);
          keeper.flush();
          cache_.erase_segment(address, segment->get_info().size);
        });
      });
}

CacheSeeder::~CacheSeeder() {
  cache_.set_removal_listener(nullptr);
  stop_source_.request_stop();
}

void CacheSeeder::keep_upload(replication::RepositoryId repository_id, UploadKind kind, File body) {
  add_task([this, repository_id, kind, file = std::make_shared<File>(std::move(body))] {
    const RepositoryPointer repository = repositories_.get_known_repository(repository_id);
    repository->read_snapshot();
    EntryKeeper keeper(cache_, *repository, bytes_from_pushes_, stop_source_.get_token());
    (kind == UploadKind::push ? keep_pack : keep_chunk_stream)(repository->get_algorithm(), *file,
                                                               keeper);
    keeper.flush();
  });
}

void CacheSeeder::add_task(std::function<void()> task) {
  const auto run_task = [task = std::move(task), delay = cache_.delay_fills()] {
    try {
      task();
    } catch (const std::exception& error) {
      spdlog::debug("cannot keep bytes in the cache: {}", error.what());
    }
  };
  if (!queue_.try_add_task(run_task)) {
    spdlog::debug("cannot keep bytes in the cache: {} tasks are queued", kMaxQueuedTaskCount);
  }
}

}  // namespace weir::server
