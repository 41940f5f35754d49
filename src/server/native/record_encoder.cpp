#include "server/native/record_encoder.h"

#include "git/delta.h"
#include "git/pack_format.h"
#include "storage/pack/pack_assembler.h"
#include "util/outage.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {
namespace {

// Text compresses about threefold, so a delta entry below this part of the content is taken without
// building the whole entry to compare it with.
constexpr uint64_t kClearGainDivisor = 8;
// Compressing a shorter delta saves a few bytes and takes longer than computing it.
constexpr uint64_t kMinCompressedDeltaBytes = 256;

bool is_small_blob(const storage::ObjectReader& reader, storage::Ordinal ordinal) {
  return reader.get_type(ordinal) == git::ObjectType::blob &&
         reader.get_size(ordinal) < wire::kLargeBlobBytes;
}

std::optional<Bytes> encode_delta_entry(const storage::ObjectReader& reader,
                                        storage::Ordinal ordinal, storage::Ordinal base,
                                        const git::ObjectId& base_id) {
  const storage::ContentPointer content = reader.read_content(ordinal);
  const std::optional<Bytes> delta =
      git::encode_delta(*reader.read_content(base), *content, content->size() * 7 / 8);
  if (!delta) {
    return std::nullopt;
  }
  const bool should_compress = delta->size() >= kMinCompressedDeltaBytes;
  Bytes entry;
  git::append_ref_delta_entry(entry, base_id, *delta,
                              should_compress ? git::kDefaultCompression : git::kNoCompression);
  return entry;
}

Bytes encode_entry(const storage::ObjectReader& reader, storage::Ordinal ordinal,
                   const git::ObjectId& base_id, bool* is_base_useless) {
  std::optional<Bytes> delta;
  bool was_compared = false;
  skip_if_unreadable([&] {
    const std::optional<storage::Ordinal> base = reader.find(base_id);
    if (base && is_small_blob(reader, *base) && is_small_blob(reader, ordinal)) {
      delta = encode_delta_entry(reader, ordinal, *base, base_id);
      was_compared = true;
    }
  });
  if (delta && delta->size() <= reader.get_size(ordinal) / kClearGainDivisor) {
    return std::move(*delta);
  }
  Bytes whole = storage::encode_whole_entry(reader, ordinal);
  if (delta && delta->size() < whole.size()) {
    return std::move(*delta);
  }
  if (is_base_useless != nullptr) {
    *is_base_useless = was_compared;
  }
  return whole;
}

}  // namespace

Bytes encode_record(const storage::ObjectReader& reader, const git::ObjectId& id,
                    const git::ObjectId& base_id, bool* is_base_useless) {
  wire::Record record{.id = id};
  Bytes entry;
  const std::optional<storage::Ordinal> ordinal = reader.find(id);
  if (!ordinal) {
    const bool is_expired = reader.get_status(id) == storage::ObjectStatus::expired;
    record.kind = is_expired ? wire::RecordKind::expired : wire::RecordKind::unknown;
  } else if (reader.get_type(*ordinal) == git::ObjectType::blob &&
             !is_small_blob(reader, *ordinal)) {
    record.kind = wire::RecordKind::large_blob;
    record.size = reader.get_size(*ordinal);
  } else {
    entry = encode_entry(reader, *ordinal, base_id, is_base_useless);
    record.entry = entry;
  }
  Bytes encoded;
  wire::append_record(encoded, record);
  return encoded;
}

}  // namespace weir::server
