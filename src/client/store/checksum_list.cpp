#include "client/store/checksum_list.h"

#include "util/codec.h"

namespace weir::client {

absl::flat_hash_set<uint64_t> read_checksum_list(const Path& path, std::string_view header) {
  const Bytes content = read_file_if_exists(path).value_or("");
  absl::flat_hash_set<uint64_t> checksums;
  for (size_t offset = header.size();
       content.starts_with(header) && offset + sizeof(uint64_t) <= content.size();
       offset += sizeof(uint64_t)) {
    checksums.insert(load_big_endian<uint64_t>(content.data() + offset));
  }
  return checksums;
}

}  // namespace weir::client
