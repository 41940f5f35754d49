#include "client/virtual/git/blob_alternate.h"

#include "client/virtual/git/stored_stream.h"
#include "client/virtual/git/virtual_pack.h"

namespace weir::client {
namespace {

std::string format_pack_name(uint64_t generation, std::string_view extension) {
  return fmt::format("pack-{}.{}", generation, extension);
}

}  // namespace

std::optional<AlternateFile> BlobAlternate::find_loose_object(const git::ObjectId& id) {
  if (objects_.try_read_header(id)) {
    return std::nullopt;
  }
  const std::shared_ptr<const BlobTable> table = get_table().second;
  const std::optional<size_t> index = table->find_index(id);
  if (!index) {
    return std::nullopt;
  }
  const MountedBlob blob = table->get_blob(*index);
  const StoredStream stream(blobs_, blob, fmt::format("blob {}", blob.size) + '\0');
  return AlternateFile{stream.get_size(), std::bind_front(&StoredStream::read_range, stream)};
}

std::vector<git::ObjectId> BlobAlternate::list_blobs(uint8_t first_byte) {
  const std::shared_ptr<const BlobTable> table = get_table().second;
  std::vector<git::ObjectId> ids;
  for (size_t index = table->get_start_index(first_byte);
       index < table->get_start_index(first_byte + 1); ++index) {
    if (ids.empty() || ids.back() != table->get_id(index)) {
      ids.push_back(table->get_id(index));
    }
  }
  return ids;
}

std::optional<std::string> BlobAlternate::find_pack_index_name() {
  const auto [generation, table] = get_table();
  return VirtualPack(table, blobs_).is_possible()
             ? std::optional(format_pack_name(generation, "idx"))
             : std::nullopt;
}

std::optional<AlternateFile> BlobAlternate::find_pack_file(std::string_view name) {
  if (!name.starts_with("pack-")) {
    return std::nullopt;
  }
  const auto [generation, table] = get_table();
  const VirtualPack pack(table, blobs_);
  if (pack.is_possible() && name == format_pack_name(generation, "idx")) {
    return AlternateFile{pack.get_index_size(), std::bind_front(&VirtualPack::read_index, pack)};
  }
  if (pack.is_possible() && name == format_pack_name(generation, "pack")) {
    return AlternateFile{pack.get_pack_size(), std::bind_front(&VirtualPack::read_pack, pack)};
  }
  return std::nullopt;
}

void BlobAlternate::release_if_idle() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(was_used_, false)) {
    table_.reset();
  }
}

std::pair<uint64_t, std::shared_ptr<const BlobTable>> BlobAlternate::get_table() {
  const std::scoped_lock lock(mutex_);
  was_used_ = true;
  const auto newer_selection = nodes_.run_locked([&]() -> std::optional<proto::TreeSelection> {
    const proto::CheckoutState& checkout = nodes_.get_checkout();
    const bool is_current =
        std::exchange(generation_, checkout.generation()) == checkout.generation();
    return is_current && table_ ? std::nullopt : std::optional(checkout.selection());
  });
  if (newer_selection) {
    table_.reset();
    table_ = std::make_shared<const BlobTable>(catalog_, SelectedTree::decode(*newer_selection));
  }
  return {generation_, table_};
}

}  // namespace weir::client
