// Ingest has three steps: receive, verify, and write. Most blobs of a large pack take the last two
// in a BlobPipeline, during the first.

#include "storage/ingest/entry_writer.h"
#include "storage/ingest/pack_receiver.h"

namespace weir::storage {

IngestedPack ingest_pack(SegmentStore& store, const ObjectReader& reader, Source& input,
                         const IngestOptions& options) {
  PushOutput output(store, reader, options);
  const ReceivedPack received = receive_pack(input, options, output);
  const VerifiedPack verified = verify_pack(received, options, output);
  output.use_writer([&](SegmentWriter& writer) { write_objects(received, verified, writer); });
  return output.finish();
}

}  // namespace weir::storage
