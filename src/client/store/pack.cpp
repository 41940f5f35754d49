#include "client/store/pack.h"

#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

std::atomic<uint64_t> next_serial_number = 0;

}  // namespace

Pack::Pack(const Path& path, git::HashAlgorithm algorithm)
    : Pack(File::open(path, OpenMode::read), algorithm) {}

Pack::Pack(const File& file, git::HashAlgorithm algorithm)
    : path_(file.get_path()),
      serial_number_(next_serial_number++),
      index_file_(Path(path_).replace_extension(".idx")),
      pack_file_(file),
      index_(open_index(algorithm)),
      is_promisor_(exists(Path(path_).replace_extension(".promisor"))) {
  const git::ObjectId checksum = index_.get_pack_checksum();
  data_ = pack_file_.get_data();
  // Every pack is read at both ends. A page fault there would read megabytes from a cold disk.
  const auto has_bytes_at = [&](uint64_t offset, ByteView expected) {
    Bytes actual(expected.size(), '\0');
    file.read_at(offset, actual);
    return actual == expected;
  };
  const Bytes header = git::encode_pack_header(index_.get_entry_count());
  const ByteView entry_count = ByteView(header).substr(header.size() - sizeof(uint32_t));
  const ByteView trailer = checksum.get_bytes();
  if (data_.size() < header.size() + trailer.size() ||
      !has_bytes_at(header.size() - entry_count.size(), entry_count) ||
      !has_bytes_at(data_.size() - trailer.size(), trailer)) {
    throw Error(ErrorCode::corruption, "the pack {} does not match its index",
                quote_text(path_.string()));
  }
  data_.remove_suffix(checksum.get_bytes().size());
}

git::PackIndex Pack::open_index(git::HashAlgorithm algorithm) {
  try {
    converted_index_ =
        git::convert_old_pack_index(algorithm, index_file_.get_data(), pack_file_.get_data());
    return {algorithm, converted_index_ ? *converted_index_ : index_file_.get_data()};
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: {}", quote_text(path_.string()), error.what());
  }
}

void Pack::mark_as_promisor() const {
  write_file(Path(path_).replace_extension(".promisor"), "");
  sync_directory(path_.parent_path());
  is_promisor_ = true;
}

ByteView Pack::get_data_from(uint64_t offset) const {
  if (offset < git::kPackHeaderSize || offset >= data_.size()) {
    throw Error(ErrorCode::corruption, "the pack {} has no entry at offset {}",
                quote_text(path_.string()), offset);
  }
  return data_.substr(offset);
}

std::optional<std::pair<size_t, uint32_t>> find_in_packs(const PackList& packs,
                                                         const git::ObjectId& id) {
  thread_local size_t last_hit = 0;
  if (last_hit < packs.size()) {
    if (const auto position = packs[last_hit]->get_index().find_position(id)) {
      return std::pair(last_hit, *position);
    }
  }
  for (size_t index = 0; index < packs.size(); ++index) {
    if (const auto position =
            index != last_hit ? packs[index]->get_index().find_position(id) : std::nullopt) {
      last_hit = index;
      return std::pair(index, *position);
    }
  }
  return std::nullopt;
}

void remove_pack_files(const Path& path) {
  // Git's multi-pack index is derived data, and must not name a removed pack.
  remove_file(path.parent_path() / "multi-pack-index");
  remove_file(path.parent_path() / "multi-pack-index.d/multi-pack-index-chain");
  // Readers find a pack through its index, and must never see it without its .promisor file.
  for (const char* extension : {".idx", ".pack", ".rev", ".bitmap", ".mtimes", ".promisor"}) {
    remove_file(Path(path).replace_extension(extension));
  }
}

}  // namespace weir::client
