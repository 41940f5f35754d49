#include "storage/ingest/pack_verifier.h"

#include "git/commit.h"
#include "git/delta_resolver.h"
#include "git/object_check.h"
#include "platform/random.h"
#include "storage/ingest/closure_check.h"
#include "storage/ingest/collision_detection.h"
#include "util/codec.h"

namespace weir::storage {
namespace {

// A longer chain is cut, which bounds the cost of reading one object.
constexpr uint32_t kMaxStoredDeltaDepth = 255;
// Below this much content, starting other cores costs more than it saves.
constexpr uint64_t kMinParallelContentBytes = kMebibyte;
// A pack with a larger delta base or result is resolved on one thread, to bound its memory.
constexpr uint64_t kMaxParallelDeltaObjectBytes = 16 * kMebibyte;
// The reservation for a request's body covers this much.
constexpr uint64_t kMaxUnreservedBytes = 8 * kMebibyte;

size_t count_objects(const ReceivedPack& pack) {
  return pack.offsets.size() + pack.batched_blobs.size() + pack.large_blobs.size();
}

uint64_t compute_secret_checksum(ByteView content) {
  static const auto seed = load_big_endian<uint64_t>(generate_random_bytes(8).data());
  return compute_checksum(content, seed);
}

class PackVerifier {
 public:
  PackVerifier(const ReceivedPack& pack, const IngestOptions& options, PushOutput& output)
      : pack_(pack),
        options_(options),
        output_(output),
        existing_objects_(output.get_existing_objects()),
        result_{.objects = PackObjects(count_objects(pack)), .spool = output.make_spool()},
        closure_check_(result_.objects, existing_objects_) {}

  VerifiedPack run() {
    uint32_t index = pack_.offsets.size();
    for (const PackObject& blob : pack_.batched_blobs) {
      add_batched_blob(index++, blob);
    }
    for (const git::ChunkedBlob& blob : pack_.large_blobs) {
      large_blob_manifests_.emplace(blob.id, &blob.manifest);
      add_chunked_blob(index++, blob);
    }
    git::ResolveOptions options{existing_objects_.get_algorithm()};
    options.is_parallel = pack_.content_bytes >= kMinParallelContentBytes &&
                          pack_.max_delta_object_bytes <= kMaxParallelDeltaObjectBytes;
    options.inflates_with_zlib = true;
    options.read_external_base = [&](const git::ObjectId& id) { return read_external_base(id); };
    git::resolve_entries(pack_.data, pack_.offsets, options,
                         [&](const git::ResolvedObject& resolved) { add_object(resolved); });
    output_.add_dependencies(closure_check_.finish());
    result_.encoded_data = result_.spool->finish();
    return std::move(result_);
  }

 private:
  std::optional<git::Object> read_external_base(const git::ObjectId& id) {
    if (const auto large = large_blob_manifests_.find(id); large != large_blob_manifests_.end()) {
      check_base_size(id, large->second->compute_blob_size());
      return git::Object{git::ObjectType::blob, output_.read_chunked_blob(*large->second)};
    }
    if (const PackObject* blob = result_.objects.find(id);
        blob != nullptr && blob->form == StoredForm::batched) {
      check_base_size(id, blob->size);
      return git::Object{git::ObjectType::blob, output_.read_batched_blob(id)};
    }
    const std::optional<Ordinal> ordinal = existing_objects_.find(id);
    if (!ordinal) {
      return std::nullopt;
    }
    const ObjectInfo info = existing_objects_.get_info(*ordinal);
    check_base_size(id, info.size);
    git::Object base{info.type};
    base.data.reserve(info.size);
    MemorySink sink(base.data);
    existing_objects_.write_content(*ordinal, sink);
    return base;
  }

  void check_base_size(const git::ObjectId& id, uint64_t size) const {
    if (size > pack_.max_delta_object_bytes) {
      throw Error(ErrorCode::invalid_input, "a delta misstates the size of its base {}: {} bytes",
                  id, size);
    }
  }

  void add_object(const git::ResolvedObject& resolved) {
    const uint64_t size = resolved.content.size();
    const bool is_blob = resolved.type == git::ObjectType::blob;
    const uint64_t max_size =
        is_blob ? options_.limits.max_blob_bytes : options_.limits.max_history_object_bytes;
    if (size > max_size) {
      throw Error(ErrorCode::limit_exceeded, "{} {} has {} bytes, above the limit of {}",
                  git::to_string(resolved.type), resolved.id, size, max_size);
    }
    if (is_blob && size > options_.max_unchunked_blob_bytes) {
      git::BlobChunker chunker = output_.make_chunker(size);
      chunker.write(resolved.content);
      add_chunked_blob(resolved.index, chunker.finish());
      return;
    }
    PackObject& object = result_.objects[resolved.index];
    object = {.id = resolved.id,
              .type = resolved.type,
              .root_index = resolved.index,
              .size = size,
              .content_checksum = compute_secret_checksum(resolved.content)};
    if (resolved.header.is_delta()) {
      choose_delta_form(resolved, object);
    }
    const bool is_new = publish(resolved.index, [&](Ordinal existing) {
      return *existing_objects_.read_content(existing) == resolved.content;
    });
    if (is_new) {
      check_for_collision_attack(resolved.id, resolved.type, resolved.content);
    }
    if (is_new && !is_blob) {
      check_syntax(resolved);
      count_parents(resolved);
      closure_check_.add_references(resolved.index, resolved.content);
    }
  }

  void check_syntax(const git::ResolvedObject& resolved) {
    const auto defect = git::find_defect(resolved.id, resolved.type, resolved.content);
    if (!defect) {
      return;
    }
    if (!options_.on_malformed_object) {
      throw Error(ErrorCode::invalid_input, "{}; only an administrator may push it", *defect);
    }
    const std::scoped_lock lock(report_mutex_);
    options_.on_malformed_object(*defect);
  }

  void count_parents(const git::ResolvedObject& resolved) {
    if (resolved.type != git::ObjectType::commit) {
      return;
    }
    const uint64_t count =
        git::parse_commit(resolved.id.get_algorithm(), resolved.content).parents.size();
    const IngestLimits& limits = options_.limits;
    const uint64_t max_count = limits.parent_allowance_count +
                               (limits.max_parents_per_object * result_.objects.get_count());
    if (parent_count_.fetch_add(count) + count > max_count) {
      throw Error(ErrorCode::limit_exceeded,
                  "the pushed commits name more than {} parents, the limit for a pack of {} "
                  "objects; commit {} has {}",
                  max_count, result_.objects.get_count(), resolved.id, count);
    }
  }

  void choose_delta_form(const git::ResolvedObject& resolved, PackObject& object) {
    if (resolved.base_index != git::ResolvedObject::kExternalBase) {
      const PackObject& base = result_.objects[resolved.base_index];
      if (base.form != StoredForm::chunked && base.depth < kMaxStoredDeltaDepth) {
        object.form = StoredForm::spooled_delta;
        object.depth = base.depth + 1;
        object.root_index = base.root_index;
        object.base_index = resolved.base_index;
        return;
      }
    }
    object.form = StoredForm::recompressed;
    Bytes entry;
    git::append_object_entry(entry, resolved.type, resolved.content);
    spool_encoded(resolved.index, entry);
  }

  void add_chunked_blob(uint32_t index, const git::ChunkedBlob& blob) {
    const Bytes encoded = blob.manifest.encode();
    result_.objects[index] = {.id = blob.id,
                              .form = StoredForm::chunked,
                              .root_index = index,
                              .size = blob.manifest.compute_blob_size(),
                              .content_checksum = compute_secret_checksum(encoded)};
    spool_encoded(index, encoded);
    publish(index, [&](Ordinal existing) {
      return has_same_content(existing_objects_, existing, blob.manifest);
    });
  }

  // Makes `blob` known as a target of references, as a delta base and as a duplicate.
  void add_batched_blob(uint32_t index, const PackObject& blob) {
    if (blob.is_new) {
      result_.objects[index] = {.id = blob.id,
                                .form = StoredForm::batched,
                                .size = blob.size,
                                .content_checksum = blob.content_checksum};
      publish_in_pack(index);
    }
  }

  // Returns false if another entry of the pack has the object. Its content must be the same.
  bool publish_in_pack(uint32_t index) {
    const PackObject& object = result_.objects[index];
    const PackObject& first = result_.objects[result_.objects.publish(index)];
    if (first.type != object.type || first.content_checksum != object.content_checksum) {
      throw_hash_collision(object.id);
    }
    return &first == &object;
  }

  // Returns whether the push stores the object. If its id is taken, the content must be the same.
  bool publish(uint32_t index, absl::FunctionRef<bool(Ordinal)> has_existing_content) {
    if (!publish_in_pack(index)) {
      return false;
    }
    PackObject& object = result_.objects[index];
    if (const std::optional<Ordinal> existing = existing_objects_.find(object.id)) {
      const ObjectInfo info = existing_objects_.get_info(*existing);
      if (info.type != object.type || info.size != object.size) {
        throw_hash_collision(object.id);
      }
      if (output_.try_reuse_object(*existing, [&] { return has_existing_content(*existing); })) {
        closure_check_.add_dependency(*existing);
        return false;
      }
    }
    object.is_new = true;
    return true;
  }

  void spool_encoded(uint32_t index, ByteView encoded) {
    const std::scoped_lock lock(spool_mutex_);
    result_.encoded_ranges.emplace(index, SpoolRange{result_.spool->get_size(), encoded.size()});
    result_.spool->write(encoded);
  }

  const ReceivedPack& pack_;
  const IngestOptions& options_;
  std::mutex report_mutex_;  // Serialises calls of `options_.on_malformed_object`.
  std::mutex spool_mutex_;   // Guards `result_.spool` and `result_.encoded_ranges`.
  PushOutput& output_;
  const ObjectReader& existing_objects_;
  absl::flat_hash_map<git::ObjectId, const git::Manifest*> large_blob_manifests_;
  VerifiedPack result_;
  ClosureCheck closure_check_;
  std::atomic<uint64_t> parent_count_ = 0;
};

}  // namespace

VerifiedPack verify_pack(const ReceivedPack& pack, const IngestOptions& options,
                         PushOutput& output) {
  uint64_t needed_bytes = kPushMemoryBytesPerObject * count_objects(pack);
  if (pack.max_delta_object_bytes > kMaxParallelDeltaObjectBytes) {
    needed_bytes += 3 * pack.max_delta_object_bytes;  // A base, a delta and its result.
  }
  if (needed_bytes > kMaxUnreservedBytes && !pack.is_batch && options.reserve_memory) {
    options.reserve_memory(needed_bytes);
  }
  return PackVerifier(pack, options, output).run();
}

}  // namespace weir::storage
