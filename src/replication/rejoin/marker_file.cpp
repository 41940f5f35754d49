#include "replication/rejoin/marker_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "util/text.h"

namespace weir::replication {
namespace {

void create_private_directory(const Path& directory) {
  struct stat status{};
  if ((::mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) ||
      ::lstat(directory.c_str(), &status) != 0) {
    throw_system_error("create the runtime directory", directory.string());
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid()) {
    throw Error(ErrorCode::io_failure, "runtime directory {} is not a directory of this user",
                directory.string());
  }
}

template <typename Record>
std::optional<Record> read_record(const Path& path) {
  const std::optional<Bytes> content = read_file_if_exists(path);
  try {
    if (content) {
      return deserialize<Record>(unwrap_envelope(*content, "continuity marker"));
    }
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
  }
  return std::nullopt;
}

void write_record(const Path& path, const auto& record) {
  const Path temporary_path = path.string() + ".new";
  write_file(temporary_path, wrap_in_envelope(serialize(record)), 0600);
  publish_file(temporary_path, path);
}

}  // namespace

MarkerFile::MarkerFile(const Path& runtime_directory, const Path& data_directory) {
  const Path directory = runtime_directory.empty()
                             ? Path(fmt::format("/dev/shm/weir-{}", ::geteuid()))
                             : runtime_directory;
  create_private_directory(directory);
  const std::string canonical_path = weakly_canonical(data_directory).string();
  path_ = directory / fmt::format("{:016x}.marker", compute_checksum(canonical_path));
  history_path_ = path_.string() + ".history";
}

std::optional<ContinuityMarker> MarkerFile::read() const {
  return read_record<ContinuityMarker>(path_);
}

std::optional<uint64_t> MarkerFile::read_recovery_number() const {
  const std::optional<ContinuityMarker> marker = read();
  const std::optional<HistoryRecord> history = read_record<HistoryRecord>(history_path_);
  if (!marker || !history || history->file_identity != marker->file_identity) {
    return std::nullopt;
  }
  return history->recovery_number;
}

void MarkerFile::write(const ContinuityMarker& marker, uint64_t recovery_number) {
  const HistoryRecord history{marker.file_identity, recovery_number};
  if (marker == written_marker_ && history == written_history_) {
    return;
  }
  try {
    if (history != written_history_) {
      write_record(history_path_, history);
    }
    write_record(path_, marker);
    written_history_ = history;
  } catch (const Error& error) {
    spdlog::debug("cannot update the continuity marker: {}", error.what());
    remove();
  }
  written_marker_ = marker;
}

void MarkerFile::remove() {
  std::error_code ignored;
  std::filesystem::remove(path_, ignored);
  std::filesystem::remove(history_path_, ignored);
  written_marker_.reset();
  written_history_.reset();
}

}  // namespace weir::replication
