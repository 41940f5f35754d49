#include "client/fetch/large_blob_fetch.h"

#include "client/fetch/verification.h"
#include "client/store/pack_writer.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kBufferBytes = 256 * kKibibyte;

// Copies the zlib stream in `body` to `compressed` and its content to `content`, which may be null.
// Throws corruption unless it is exactly `blob`.
void copy_verified(Source& body, const wire::LargeBlob& blob, Sink& compressed, Sink* content) {
  git::Hasher hasher(blob.id.get_algorithm(), git::ObjectType::blob, blob.size);
  git::Inflater inflater;
  Bytes input_buffer(kBufferBytes, '\0');
  Bytes output_buffer(kBufferBytes, '\0');
  uint64_t size = 0;
  while (const size_t input_size = read_fully(body, input_buffer)) {
    ByteView input(input_buffer.data(), input_size);
    compressed.write(input);
    size_t output_size = 0;
    while (!inflater.is_finished() && (!input.empty() || output_size == kBufferBytes)) {
      output_size = parse_received([&] { return inflater.inflate(input, output_buffer); });
      size += output_size;
      if (size > blob.size) {
        throw Error(ErrorCode::corruption, "received more than {} bytes for blob {}", blob.size,
                    blob.id);
      }
      const ByteView output(output_buffer.data(), output_size);
      hasher.write(output);
      if (content != nullptr) {
        content->write(output);
      }
    }
    if (!input.empty()) {
      throw Error(ErrorCode::corruption, "received bytes after the end of blob {}", blob.id);
    }
  }
  if (!inflater.is_finished() || hasher.finish() != blob.id) {
    throw Error(ErrorCode::corruption, "the bytes received for blob {} do not match its id",
                blob.id);
  }
}

}  // namespace

void fetch_large_blob(Remote& remote, const ObjectStore* store, const wire::LargeBlob& blob,
                      BlobStreamOpener open_stream, TransferProgress& progress) {
  const RemoteRequest request{.endpoint = fmt::format("{}/{}", wire::kBlobEndpoint, blob.id),
                              .affinity = compute_checksum(blob.id.get_bytes())};
  remote.stream(request, [&](Source& body) {
    const std::unique_ptr<BlobStream> stream = open_stream();
    const auto copy_to = [&](Sink* pack) {
      CallbackSink compressed([&](ByteView data) {
        progress.add_received(TransferPhase::blobs, 0, data.size());
        if (pack != nullptr) {
          pack->write(data);
        }
      });
      copy_verified(body, blob, compressed, stream.get());
    };
    if (store == nullptr) {
      copy_to(nullptr);
    } else {
      PackWriter writer(*store, {.expected_entry_count = 1});
      writer.append_streamed_entry([&](Sink& pack) {
        Bytes header;
        git::append_entry_header(header, {.inflated_size = blob.size});
        pack.write(header);
        copy_to(&pack);
        return blob.id;
      });
      writer.commit();
    }
    if (stream) {
      stream->commit();
    }
  });
}

}  // namespace weir::client
