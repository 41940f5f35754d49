#include "storage/segment/entry_content.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "git/delta.h"

namespace weir::storage {
namespace {

// A chain is read in one call, with the entries between its links, if those add less than this for
// each call that is saved.
constexpr uint64_t kMaxGapBytesPerLink = 4 * kKibibyte;
// An edge fetches exactly the links that it needs, many in one request.
constexpr uint64_t kMaxRemoteGapBytesPerLink = 0;

// Descending: each entry is followed by its base.
using Chain = absl::InlinedVector<EntryIndex, 64>;

// Supplies the stored bytes of the links of one chain.
class ChainReader {
 public:
  ChainReader(const Segment& segment, const Chain& chain)
      : segment_(segment), span_{chain.back(), chain.front() + 1} {
    const EntryTable& table = segment.get_table();
    const uint64_t gap_bytes =
        segment.is_local(span_.begin) ? kMaxGapBytesPerLink : kMaxRemoteGapBytesPerLink;
    uint64_t max_span_bytes = (chain.size() - 1) * gap_bytes;
    for (const EntryIndex index : chain) {
      max_span_bytes += table.get_stored_size(index);
    }
    is_span_buffered_ = table.get_stored_size(span_) <= std::min(max_span_bytes, 8 * kMebibyte);
    if (is_span_buffered_) {
      buffer_.resize(table.get_stored_size(span_));
      segment.salvage_entries(span_, buffer_, [&](EntryIndex lost_index, const Error& error) {
        if (std::ranges::count(chain, lost_index) > 0) {
          throw error;
        }
      });
    }
  }

  // The result is valid until the next call.
  ByteView read(EntryIndex index) {
    if (!is_span_buffered_) {
      buffer_ = segment_.read_entry(index);
      return buffer_;
    }
    return segment_.get_table().slice_entry(span_, buffer_, index);
  }

 private:
  const Segment& segment_;
  const EntryRange span_;
  bool is_span_buffered_ = false;
  Bytes buffer_;
};

}  // namespace

PackEntryView split_pack_entry(git::HashAlgorithm algorithm, ByteView entry) {
  const git::EntryHeader header = git::parse_entry_header(algorithm, entry);
  return {header, entry.substr(header.encoded_size)};
}

ContentPointer read_entry_content(const Segment& segment, EntryIndex index) {
  auto& cache = segment.get_caches().objects;
  const EntryTable& table = segment.get_table();
  Chain chain;
  ContentPointer content;
  for (EntryIndex link = index;; link = table.get_entry(link).base_index) {
    content = cache.find(segment.get_cache_key(link));
    if (content) {
      break;
    }
    chain.push_back(link);
    if (table.get_entry(link).kind != EntryKind::delta) {
      break;
    }
  }
  if (chain.empty()) {
    return content;
  }

  ChainReader reader(segment, chain);
  for (const EntryIndex link : std::views::reverse(chain)) {
    const PackEntryView entry = split_pack_entry(segment.get_info().algorithm, reader.read(link));
    Bytes inflated = git::inflate_bytes(entry.zlib_stream, entry.header.inflated_size);
    content = std::make_shared<const Bytes>(content ? git::apply_delta(*content, inflated)
                                                    : std::move(inflated));
    if (link != index || table.get_entry(link).type != git::ObjectType::blob) {
      cache.insert(segment.get_cache_key(link), content, content->size());
    }
  }
  return content;
}

git::Manifest read_entry_manifest(const Segment& segment, EntryIndex index) {
  return git::Manifest::decode(segment.get_info().algorithm, segment.read_entry(index));
}

}  // namespace weir::storage
