#include "replication/etcd/workarounds/database_reader.h"

#include <absl/functional/function_ref.h>

#include <set>

#include "replication/etcd/workarounds/protobuf.h"

namespace weir::replication {
namespace {

// bbolt's structures, which it stores in the machine's byte order.
struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};
struct BucketHeader {
  uint64_t root_page_id;  // Zero if the only page follows this header.
  uint64_t sequence;
};
struct MetaPage {
  PageHeader header;
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  BucketHeader root;
  uint64_t free_list_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
};
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_bytes;
  uint64_t page_id;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From the start of this element. The value follows the key.
  uint32_t key_bytes;
  uint32_t value_bytes;
};

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint16_t kBranchPageFlags = 1;
constexpr uint16_t kLeafPageFlags = 2;

// Field numbers of mvccpb.KeyValue.
constexpr uint64_t kPairKey = 1;
constexpr uint64_t kPairRevision = 3;
constexpr uint64_t kPairValue = 5;

using PairVisitor = absl::FunctionRef<void(ByteView key, ByteView value)>;

Decoder open_decoder(ByteView data, uint64_t offset = 0) {
  Decoder decoder(data, "etcd database", ErrorCode::corruption);
  decoder.read_raw(offset);
  return decoder;
}

template <typename Structure>
Structure read_structure(Decoder& decoder) {
  Structure structure{};
  std::memcpy(&structure, decoder.read_raw(sizeof(structure)).data(), sizeof(structure));
  return structure;
}

MetaPage read_meta_page(ByteView file, uint64_t offset) {
  Decoder decoder = open_decoder(file, offset);
  const auto meta = read_structure<MetaPage>(decoder);
  if (meta.magic != kMagic) {
    decoder.fail("a meta page has a wrong magic number");
  }
  return meta;
}

// Visits the pairs of a bucket, in no particular order. `bucket` is its value in the parent bucket.
void visit_bucket(ByteView file, uint64_t page_bytes, ByteView bucket, PairVisitor visitor) {
  std::vector<Decoder> pending_pages;
  std::set<uint64_t> page_ids;
  const auto add_page = [&](uint64_t page_id) {
    pending_pages.push_back(open_decoder(file, page_id * page_bytes));
    if (!page_ids.insert(page_id).second) {
      pending_pages.back().fail("a page has two parents");
    }
  };
  Decoder bucket_decoder = open_decoder(bucket);
  if (const auto header = read_structure<BucketHeader>(bucket_decoder); header.root_page_id != 0) {
    add_page(header.root_page_id);
  } else {
    pending_pages.push_back(bucket_decoder);
  }
  while (!pending_pages.empty()) {
    Decoder page = pending_pages.back();
    pending_pages.pop_back();
    const auto header = read_structure<PageHeader>(page);
    for (size_t index = 0; index < header.element_count; ++index) {
      if (header.flags == kBranchPageFlags) {
        add_page(read_structure<BranchElement>(page).page_id);
      } else if (header.flags == kLeafPageFlags) {
        Decoder pair = page;
        const auto element = read_structure<LeafElement>(page);
        pair.read_raw(element.key_offset);
        const ByteView key = pair.read_raw(element.key_bytes);
        visitor(key, pair.read_raw(element.value_bytes));
      } else {
        page.fail("a page of the tree has an unknown type");
      }
    }
  }
}

}  // namespace

EtcdDatabaseContent read_etcd_database(const Path& etcd_directory, std::string_view key) {
  const Path path = etcd_directory / "member" / "snap" / "db";
  EtcdDatabaseContent content;
  if (!std::filesystem::exists(path)) {
    return content;
  }
  const MappedFile mapping(path);
  const ByteView file = mapping.get_data();
  const MetaPage first = read_meta_page(file, 0);
  const MetaPage second = read_meta_page(file, first.page_bytes);
  const bool is_first_current = first.transaction_id > second.transaction_id;
  const ByteView root =
      file.substr((is_first_current ? 0 : first.page_bytes) + offsetof(MetaPage, root));

  const auto visit_revision = [&](ByteView /*revision*/, ByteView encoded_pair) {
    if (const ProtobufMessage pair(encoded_pair); pair.get_bytes(kPairKey) == key) {
      content.values_by_revision.emplace(pair.get_integer(kPairRevision),
                                         pair.get_bytes(kPairValue));
    }
  };
  const auto visit_setting = [&](ByteView name, ByteView value) {
    if (name == "consistent_index") {
      content.raft_index = open_decoder(value).read_fixed<uint64_t>();
    }
  };
  visit_bucket(file, first.page_bytes, root, [&](ByteView name, ByteView bucket) {
    if (name == "key") {
      visit_bucket(file, first.page_bytes, bucket, visit_revision);
    } else if (name == "meta") {
      visit_bucket(file, first.page_bytes, bucket, visit_setting);
    }
  });
  return content;
}

}  // namespace weir::replication
