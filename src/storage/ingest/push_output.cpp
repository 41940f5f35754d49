#include "storage/ingest/push_output.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "storage/chunk_reader.h"
#include "storage/ingest/collision_detection.h"
#include "util/error.h"

namespace weir::storage {

PushOutput::PushOutput(SegmentStore& store, ObjectReader existing_objects,
                       const IngestOptions& options)
    : directory_(store.get_directory()),
      check_free_space_(options.check_free_space),
      existing_objects_(std::move(existing_objects)),
      copy_checker_(options.copy_checker),
      writer_(store, {options.epoch, options.target_segment_bytes, options.on_segment,
                      generate_push_nonce(), options.check_free_space}),
      written_entries_(store.get_algorithm()) {}

std::unique_ptr<Spool> PushOutput::make_spool() const {
  return std::make_unique<Spool>(directory_, check_free_space_);
}

void PushOutput::use_writer(absl::FunctionRef<void(SegmentWriter&)> use) {
  const std::scoped_lock lock(mutex_);
  // While this thread waits for its own oneTBB tasks, it must run none that takes `mutex_`.
  tbb::this_task_arena::isolate([&] { use(writer_); });
}

bool PushOutput::has_intact_blob(const git::ObjectId& id) const {
  const std::optional<Ordinal> ordinal = existing_objects_.find(id);
  return ordinal && existing_objects_.get_info(*ordinal).type == git::ObjectType::blob &&
         (copy_checker_ == nullptr ||
          !copy_checker_->is_lost(existing_objects_, *ordinal, /*read_deadline=*/Deadline::min()));
}

void PushOutput::add_dependencies(const ObjectSet& ordinals) {
  const std::scoped_lock lock(mutex_);
  dependencies_ |= ordinals;
}

bool PushOutput::try_reuse_object(Ordinal ordinal, absl::FunctionRef<bool()> has_same_content) {
  bool is_same = true;
  const auto compare = [&] { is_same = has_same_content(); };
  if (copy_checker_ == nullptr) {
    compare();
  } else if (const std::vector<EntryLocation> copies = existing_objects_.list_copies(ordinal);
             // The comparison may read the object cache, which hides damage on the disk.
             !std::ranges::all_of(
                 copies, std::bind_front(&CopyChecker::is_entry_readable, copy_checker_)) ||
             !copy_checker_->try_read(copies.front(), compare)) {
    const git::ObjectId id = existing_objects_.get_id(ordinal);
    const std::scoped_lock lock(mutex_);
    replacements_.object_ids.push_back(id);
    return false;
  }
  if (!is_same) {
    throw_hash_collision(existing_objects_.get_id(ordinal));
  }
  return true;
}

void PushOutput::add_chunks(std::span<const git::ChunkView> chunks) {
  const std::vector<git::ChunkView> new_chunks = claim_new_chunks(chunks);
  std::vector<Bytes> encoded(new_chunks.size());
  tbb::parallel_for(size_t{0}, new_chunks.size(), [&](size_t index) {
    git::append_encoded_chunk(encoded[index], new_chunks[index].content);
  });
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < new_chunks.size(); ++index) {
    const git::ChunkView& chunk = new_chunks[index];
    writer_.add_entry({chunk.id, git::ObjectType::blob, chunk.content.size()}, EntryKind::chunk,
                      encoded[index]);
  }
}

git::BlobChunker PushOutput::make_chunker(uint64_t blob_size) {
  return {existing_objects_.get_algorithm(), blob_size,
          [this](std::span<const git::ChunkView> chunks) { add_chunks(chunks); },
          make_checking_hasher(existing_objects_.get_algorithm(), blob_size)};
}

Bytes PushOutput::read_chunked_blob(const git::Manifest& manifest) {
  return read_chunked_content(open_written_entries(), existing_objects_, manifest);
}

Bytes PushOutput::read_batched_blob(const git::ObjectId& id) {
  const ObjectReader reader = open_written_entries();
  return *reader.read_content(reader.get_ordinal(id));
}

ObjectReader PushOutput::open_written_entries() {
  use_writer([&](SegmentWriter& writer) {
    const std::span<const SegmentPointer> segments = writer.flush();
    if (segments.size() > indexed_segment_count_) {
      written_entries_.add_segments(segments.subspan(indexed_segment_count_));
      indexed_segment_count_ = segments.size();
    }
  });
  return written_entries_.open_reader();
}

IngestedPack PushOutput::finish() {
  const std::scoped_lock lock(mutex_);
  return {existing_objects_, writer_.flush(), std::move(dependencies_), std::move(replacements_)};
}

std::vector<git::ChunkView> PushOutput::claim_new_chunks(std::span<const git::ChunkView> chunks) {
  std::vector<git::ObjectId> ids(chunks.size());
  std::ranges::transform(chunks, ids.begin(), &git::ChunkView::id);
  const std::vector<std::optional<Ordinal>> ordinals = existing_objects_.find_chunks(ids);
  std::vector<bool> is_reusable(chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) {
    is_reusable[index] =
        ordinals[index] && (copy_checker_ == nullptr ||
                            copy_checker_->is_readable(existing_objects_, *ordinals[index]));
  }
  std::vector<git::ChunkView> new_chunks;
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (is_reusable[index]) {
      dependencies_.add(*ordinals[index]);
    } else if (new_chunk_ids_.insert(ids[index]).second) {
      new_chunks.push_back(chunks[index]);
      if (ordinals[index]) {
        replacements_.chunk_ids.push_back(ids[index]);
      }
    }
  }
  return new_chunks;
}

bool has_same_content(const ObjectReader& reader, Ordinal ordinal, const git::Manifest& manifest) {
  const ObjectInfo info = reader.get_info(ordinal);
  if (info.type != git::ObjectType::blob || info.size != manifest.compute_blob_size()) {
    return false;
  }
  if (info.is_chunked && read_manifest(reader, ordinal) == manifest) {
    return true;
  }
  // The stored blob is cut elsewhere, or not at all: cut it as `manifest` does.
  bool is_same = true;
  auto chunk = manifest.chunks.begin();
  Bytes content;
  CallbackSink comparer([&](ByteView data) {
    while (!data.empty()) {
      const ByteView piece = data.substr(0, chunk->size - content.size());
      content.append(piece);
      data.remove_prefix(piece.size());
      if (content.size() == chunk->size) {
        is_same = is_same && git::compute_chunk_id(reader.get_algorithm(), content) == chunk->id;
        content.clear();
        ++chunk;
      }
    }
  });
  reader.write_content(ordinal, comparer);
  return is_same;
}

void throw_hash_collision(const git::ObjectId& id) {
  throw Error(ErrorCode::invalid_input, "hash collision: object {} exists with different content",
              id);
}

}  // namespace weir::storage
