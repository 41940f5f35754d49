#include "client/host_store/host_store.h"

#include <algorithm>

#include "git/hasher.h"
#include "net/address.h"
#include "platform/environment.h"
#include "platform/permissions.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr uint64_t kDefaultMaxBytes = 20 * kGibibyte;
// By default the store takes at most this part of its file system.
constexpr uint64_t kDefaultCapacityDivisor = 10;
constexpr uint64_t kMaxUncopiedHistoryBytes = 64 * kMebibyte;

std::string hash_key(ByteView key) {
  return git::hash_bytes(git::HashAlgorithm::sha256, key).to_hex();
}

PackList subtract_packs(PackList packs, const PackList& excluded) {
  absl::flat_hash_set<std::string_view> excluded_paths;
  for (const PackPointer& pack : excluded) {
    excluded_paths.insert(pack->get_path().string());
  }
  std::erase_if(packs, [&](const PackPointer& pack) {
    return excluded_paths.contains(pack->get_path().string());
  });
  return packs;
}

}  // namespace

std::optional<StoreOptions> prepare_host_store(const Config& config) {
  const int64_t max_bytes = config.get_integer("weir.cachesize").value_or(0);
  const Path configured_root = config.get_path("weir.cachedirectory").value_or("");
  const bool is_configured = !configured_root.empty();
  const Path root = is_configured ? configured_root : get_user_cache_directory() / "weir";
  const Path directory = root / fmt::format("v2-{}", get_user_id());
  try {
    if (!root.is_absolute()) {
      throw Error(ErrorCode::invalid_input, "{} is not an absolute path",
                  quote_text(root.string()));
    }
    create_private_directory(directory);
  } catch (const Error& error) {
    if (!is_configured) {
      return std::nullopt;
    }
    throw Error(error.get_code(), "weir.cacheDirectory: {}", error.what());
  }
  std::error_code error;
  const uint64_t default_max_bytes =
      std::min(kDefaultMaxBytes, space(directory, error).capacity / kDefaultCapacityDivisor);
  return StoreOptions{
      .user_directory = directory,
      .max_bytes = max_bytes > 0 ? static_cast<uint64_t>(max_bytes) : default_max_bytes,
      .keeps_copies = is_configured};
}

std::shared_ptr<HostStore> HostStore::open(const Config& config, std::string_view url,
                                           StoreUse use) {
  const bool is_enabled = config.get_integer("weir.cachesize").value_or(1) > 0;
  std::optional<StoreOptions> options = is_enabled ? prepare_host_store(config) : std::nullopt;
  if (!options) {
    return nullptr;
  }
  options->use = use;
  const net::Url parsed = net::Url::parse(url);
  return std::make_shared<HostStore>(std::move(*options), parsed.get_origin() + parsed.path);
}

HostStore::HostStore(StoreOptions options, std::string_view repository_key)
    : directory_(std::move(options), hash_key(repository_key)) {}

void HostStore::read_or_download(ByteView key, bool stores_response, PieceAcceptor accept,
                                 absl::FunctionRef<void(ResponseAcceptor)> download) {
  std::optional<File> lock = stores_response ? locks_.lock_key(key) : std::nullopt;
  const auto accept_or_remove = [&](const PieceView& piece) {
    lock.reset();
    try {
      accept(piece);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::corruption) {
        pieces_.remove_piece(key);
      }
      throw;
    }
  };
  if (const std::optional<PieceView> piece = pieces_.open_piece(key)) {
    try {
      accept_or_remove(*piece);
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
    }
  }
  download([&](ByteView content) {
    const auto stored = stores_response ? pieces_.add_piece(key, content) : std::nullopt;
    accept_or_remove(stored.value_or(PieceView{content}));
  });
}

bool HostStore::should_keep_history(uint64_t byte_count) const {
  return directory_.get_options().keeps_copies || byte_count <= kMaxUncopiedHistoryBytes;
}

void HostStore::update_packs(const PackList& old_packs, const ObjectStore& objects) {
  const PackList packs = objects.get_packs();
  for (const PackPointer& pack : subtract_packs(old_packs, packs)) {
    packs_.remove_pack_unless_shared(*pack);
    if (const std::optional<git::ObjectId> id = find_sole_large_blob(*pack)) {
      chunks_.remove_blob_unless_shared(*id);
    }
  }
  bool has_added_pack = false;
  for (const PackPointer& pack : subtract_packs(packs, old_packs)) {
    if (!pack->is_promisor()) {
      continue;
    }
    if (const std::optional<git::ObjectId> id = find_sole_large_blob(*pack)) {
      chunks_.update_pack_path(*id, pack->get_path());
    } else if (classify_pack(*pack) == PackKind::small_blobs) {
      packs_.add_pack(*pack);
      has_added_pack = true;
    }
  }
  if (has_added_pack) {
    packs_.remove_excess_packs();
  }
}

// A pack starts with a whole object.
PackKind classify_pack(const Pack& pack) {
  const git::PackIndex& index = pack.get_index();
  if (index.get_entry_count() == 0) {
    return PackKind::empty;
  }
  const git::EntryHeader header = git::parse_entry_header(index.get_pack_checksum().get_algorithm(),
                                                          pack.get_data_from(git::kPackHeaderSize));
  if (header.type != git::EntryType::blob) {
    return PackKind::history;
  }
  return index.get_entry_count() == 1 && header.inflated_size >= wire::kLargeBlobBytes
             ? PackKind::large_blob
             : PackKind::small_blobs;
}

std::optional<git::ObjectId> find_sole_large_blob(const Pack& pack) {
  return pack.get_index().get_entry_count() == 1 && classify_pack(pack) == PackKind::large_blob
             ? std::optional(pack.get_index().get_id(0))
             : std::nullopt;
}

}  // namespace weir::client
