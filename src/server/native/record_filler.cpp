#include "server/native/record_filler.h"

#include <spdlog/spdlog.h>

#include "util/outage.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {
namespace {

std::vector<Bytes> split_records(ByteView message, std::span<const ChangedBlob> blobs) {
  std::vector<Bytes> records;
  wire::RecordReader reader(message);
  while (const std::optional<wire::Record> record = reader.read_next()) {
    const bool is_present =
        record->kind == wire::RecordKind::entry || record->kind == wire::RecordKind::large_blob;
    if (records.size() == blobs.size() || record->id != blobs[records.size()].id || !is_present) {
      break;
    }
    wire::append_record(records.emplace_back(), *record);
  }
  if (records.empty()) {
    throw Error(ErrorCode::unavailable, "the response lacks object {}", blobs.front().id);
  }
  return records;
}

void add_entries(const storage::ObjectReader& reader, const ChangedBlob& blob,
                 std::vector<storage::EntryLocation>& entries) {
  for (const git::ObjectId& id : {blob.id, blob.base_id}) {
    const std::optional<storage::Ordinal> ordinal = reader.find(id);
    if (ordinal && reader.get_size(*ordinal) < wire::kLargeBlobBytes) {
      entries.push_back(reader.locate(*ordinal));
    }
  }
}

prometheus::Counter& add_fill_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("weir_native_records_filled_bytes_total",
                             "Bytes of records that this edge fetched", {{"source", source}});
}

}  // namespace

RecordFiller::RecordFiller(PeerClient& peers, EdgeCache* edge_cache, RecordCache& records,
                           Metrics& metrics)
    : peers_(peers),
      edge_cache_(edge_cache),
      records_(records),
      bytes_from_edges_(add_fill_counter(metrics, "edge")),
      bytes_from_voters_(add_fill_counter(metrics, "voter")) {}

void RecordFiller::fill_records(const Repository& repository, const storage::ObjectReader& reader,
                                std::span<const ChangedBlob> blobs,
                                std::optional<uint64_t> affinity) {
  if (edge_cache_ == nullptr) {
    return;
  }
  try {
    const auto fetch = [&](auto missing) { return fetch_records(repository, missing, affinity); };
    if (!prefers_stored_entries(repository, reader,
                                [&] { return std::vector(blobs.begin(), blobs.end()); })) {
      skip_if_unreadable(
          [&] { records_.insert_missing_deltas(repository.get_id(), blobs, fetch); });
    }
  } catch (const Error& error) {
    spdlog::debug("cannot fill records: {}", error.what());
  }
  std::vector<storage::EntryLocation> entries;
  for (const ChangedBlob& blob : blobs) {
    if (!records_.contains(repository.get_id(), blob)) {
      add_entries(reader, blob, entries);
    }
  }
  // A read that fails is ignored here, since it may affect only the delta bases.
  skip_if_unreadable([&] { edge_cache_->prefetch_entries(repository.get_id(), entries); });
}

void RecordFiller::fill_selections(const Repository& repository,
                                   std::span<const storage::EntrySelection> selections) {
  if (edge_cache_ == nullptr) {
    return;
  }
  std::vector<storage::EntryLocation> entries;
  for (const storage::EntrySelection& selection : selections) {
    for (const storage::EntryIndex index : selection.indexes) {
      if (selection.segment->is_local(index)) {
        break;  // The local entries are the last ones of a segment.
      }
      entries.push_back({selection.segment, index});
    }
  }
  // The response reads another copy of an entry that is unreadable.
  skip_if_unreadable([&] { edge_cache_->prefetch_entries(repository.get_id(), entries); });
}

bool RecordFiller::prefers_stored_entries(
    const Repository& repository, const storage::ObjectReader& reader,
    absl::FunctionRef<std::vector<ChangedBlob>()> list_blobs) const {
  if (edge_cache_ == nullptr || !peers_.is_remote()) {
    return false;
  }
  if (peers_.has_offline_reads()) {
    return true;
  }
  std::vector<storage::EntryLocation> entries;
  for (const ChangedBlob& blob : list_blobs()) {
    add_entries(reader, blob, entries);
  }
  return edge_cache_->count_missing_bytes(repository.get_id(), entries) == 0;
}

std::vector<Bytes> RecordFiller::fetch_records(const Repository& repository,
                                               std::span<const ChangedBlob> blobs,
                                               std::optional<uint64_t> affinity) {
  wire::ObjectsRequest query{.algorithm = repository.get_algorithm()};
  for (const ChangedBlob& blob : blobs.first(std::min(blobs.size(), wire::kMaxObjectsPerRequest))) {
    query.objects.push_back({blob.id, blob.base_id});
  }
  const Bytes body = query.encode();
  const std::string target =
      fmt::format("/{}.git{}{}", repository.get_name(), wire::kPathPrefix, wire::kObjectsEndpoint);
  const std::vector<Peer> sources =
      affinity ? peers_.list_sources(*affinity) : peers_.list_voters(compute_checksum(body));
  if (std::ranges::all_of(sources, [&](const Peer& peer) { return peers_.is_suspected(peer); })) {
    throw Error(ErrorCode::unavailable, "every source is suspected");
  }
  std::vector<Bytes> records;
  peers_.try_peers(sources, "records", [&](const Peer& peer, const PeerTimeouts& timeouts) {
    net::ClientRequest request = peers_.make_request(peer, "POST", target, timeouts);
    request.body = body;
    if (affinity) {
      request.headers.set(wire::kAffinityHeader, std::to_string(*affinity));
    }
    const Bytes message = peers_.send(peer, request).body;
    const bool is_edge = peer.role == replication::Role::edge;
    (is_edge ? bytes_from_edges_ : bytes_from_voters_).Increment(message.size());
    records = split_records(message, blobs);
  });
  return records;
}

}  // namespace weir::server
