#include "server/native/record_encoder.h"

#include "git/pack_format.h"
#include "storage/pack/pack_assembler.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {

Bytes encode_record(const storage::ObjectReader& reader, const git::ObjectId& id) {
  wire::Record record{.id = id};
  Bytes entry;
  if (const std::optional<storage::Ordinal> ordinal = reader.find(id)) {
    const storage::ObjectInfo info = reader.get_info(*ordinal);
    if (info.type == git::ObjectType::blob && info.size >= wire::kLargeBlobBytes) {
      record.kind = wire::RecordKind::large_blob;
      record.size = info.size;
    } else {
      git::append_entry_header(entry,
                               {.type = git::to_entry_type(info.type), .inflated_size = info.size});
      MemorySink sink(entry);
      storage::write_zlib_stream(reader, *ordinal, sink);
      record.entry = entry;
    }
  } else {
    const bool is_expired = reader.get_status(id) == storage::ObjectStatus::expired;
    record.kind = is_expired ? wire::RecordKind::expired : wire::RecordKind::unknown;
  }
  Bytes encoded;
  wire::append_record(encoded, record);
  return encoded;
}

}  // namespace weir::server
