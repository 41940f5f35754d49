// A file has the piece, and then a checksum of the key and the piece.

#include "client/host_store/stored_pieces.h"

#include <algorithm>

#include "git/hasher.h"
#include "platform/file_system.h"
#include "util/clock.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kPieceDirectoryName = "responses";
constexpr std::string_view kMarkerDirectoryName = "sync-workspaces";
constexpr std::chrono::seconds kMarkerLifetime = std::chrono::days(7);

Path get_piece_name(ByteView key) {
  return fmt::format("{}/{}", kPieceDirectoryName,
                     git::hash_bytes(git::HashAlgorithm::sha256, key));
}

Bytes encode_piece_checksum(ByteView key, ByteView content) {
  Bytes checksum;
  Encoder(checksum).write_fixed(compute_checksum(content, compute_checksum(key)));
  return checksum;
}

// Removes the markers that have expired.
std::vector<Path> list_markers(const StoreDirectory& directory) {
  std::vector<Path> paths = list_directory(directory.get_path(kMarkerDirectoryName));
  std::erase_if(paths, [](const Path& path) {
    const std::optional<FileStatus> status = try_get_entry_status(path);
    const bool is_expired =
        !status || status->modification_time.seconds < get_unix_time() - kMarkerLifetime.count();
    if (is_expired) {
      try_remove_file(path);
    }
    return is_expired;
  });
  return paths;
}

bool is_marker_locked(const Path& path) {
  const std::optional<File> marker = File::try_open(path, OpenMode::read);
  return marker && !marker->try_lock();
}

}  // namespace

std::optional<PieceView> StoredPieces::open_piece(ByteView key) const {
  std::optional<PieceView> piece = map_piece(key);
  if (piece && !piece->file->get_data().ends_with(encode_piece_checksum(key, piece->content))) {
    piece.reset();
  }
  return piece;
}

bool StoredPieces::has_piece(ByteView key) const {
  return directory_.has_file(get_piece_name(key));
}

std::optional<PieceView> StoredPieces::add_piece(ByteView key, ByteView content) {
  const bool is_added = directory_.add_file(get_piece_name(key), [&](File& file) {
    file.write(content);
    file.write(encode_piece_checksum(key, content));
  });
  return is_added ? map_piece(key) : std::nullopt;
}

void StoredPieces::remove_piece(ByteView key) const {
  directory_.remove(get_piece_name(key));
}

std::optional<File> StoredPieces::open_checkout_marker(std::string_view workspace_name) const {
  std::optional<File> marker =
      directory_.try_create_lock_file(fmt::format("{}/{}", kMarkerDirectoryName, workspace_name));
  return marker && marker->try_lock(LockMode::shared) ? std::move(marker) : std::nullopt;
}

bool StoredPieces::has_several_workspaces() const {
  try {
    return list_markers(directory_).size() > 1;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void StoredPieces::remove_unused_pieces(int64_t unix_time, uint64_t max_idle_bytes) const {
  try {
    std::vector<std::pair<Path, FileStatus>> pieces;
    for (Path& path : list_directory(directory_.get_path(kPieceDirectoryName))) {
      if (const std::optional<FileStatus> status = try_get_entry_status(path)) {
        pieces.emplace_back(std::move(path), *status);
      }
    }
    std::ranges::sort(pieces, std::greater(),
                      [](const auto& piece) { return piece.second.modification_time; });
    const bool is_idle = std::ranges::none_of(list_markers(directory_), is_marker_locked);
    uint64_t newer_bytes = 0;
    for (const auto& [path, status] : pieces) {
      newer_bytes += status.size;
      if (status.modification_time.seconds < unix_time ||
          (is_idle && newer_bytes > max_idle_bytes)) {
        try_remove_file(path);
      }
    }
  } catch (const std::runtime_error&) {
    return;  // The store's bound still holds.
  }
}

std::optional<PieceView> StoredPieces::map_piece(ByteView key) const {
  const std::optional<File> file = directory_.try_open_file(get_piece_name(key), OpenMode::read);
  try {
    const auto mapping = file ? std::make_shared<const MappedFile>(*file) : nullptr;
    if (!mapping || mapping->get_data().size() < sizeof(uint64_t)) {
      return std::nullopt;
    }
    const ByteView data = mapping->get_data();
    return PieceView{data.substr(0, data.size() - sizeof(uint64_t)), mapping};
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace weir::client
