#include "replication/rejoin/membership_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/file.h"
#include "util/text.h"

namespace weir::replication {
namespace {

struct FileContent {
  MembershipRecord record;
  uint64_t birth_time_ns = 0;

  static auto get_fields(auto& self) { return std::tie(self.record, self.birth_time_ns); }
};

// Returns zero if the file system does not record it. An inode number is not used, since some file
// systems assign another after each mount.
uint64_t read_birth_time_ns(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return 0;
  }
  return (static_cast<uint64_t>(status.stx_btime.tv_sec) * std::nano::den) +
         status.stx_btime.tv_nsec;
}

}  // namespace

std::optional<MembershipRecord> MembershipFile::read() const {
  const Path& path = options_.membership_file;
  const std::optional<Bytes> content = path.empty() ? std::nullopt : read_file_if_exists(path);
  if (!content) {
    return std::nullopt;
  }
  try {
    auto [record, stored_time_ns] =
        deserialize<FileContent>(unwrap_envelope(*content, "membership file"));
    record.is_copy = stored_time_ns != 0 && stored_time_ns != read_birth_time_ns(path);
    return std::move(record);
  } catch (const Error& error) {
    throw Error(ErrorCode::corruption,
                "{} is damaged; list the current voters in the configuration, and delete it: {}",
                quote_text(path.string()), error.what());
  }
}

std::optional<MembershipRecord> MembershipFile::read_if_current() const {
  std::optional<MembershipRecord> record = read();
  return record && record->configured_voters == options_.initial_voters ? record : std::nullopt;
}

void MembershipFile::update(HistoryId history_id, const Membership& membership) {
  const MembershipRecord record{history_id, membership, options_.initial_voters};
  if (options_.membership_file.empty() || record == last_offered_record_) {
    return;
  }
  std::optional<MembershipRecord> stored;
  try {
    stored = read_if_current();
  } catch (const Error& error) {
    spdlog::warn("replacing the membership file: {}", error.what());
  }
  if (!stored || stored->history_id != history_id ||
      stored->membership.version < membership.version) {
    write_record(record);
  } else if (stored->is_copy) {
    write_record(*stored);
  }
  last_offered_record_ = record;
}

void MembershipFile::accept_copy() const {
  try {
    if (const std::optional<MembershipRecord> record = read(); record && record->is_copy) {
      write_record(*record);
    }
  } catch (const Error& error) {
    // The voter replaces the file, or reports the error if it depends on it.
    spdlog::warn("the membership file is unchanged: {}", error.what());
  }
}

void MembershipFile::write_record(const MembershipRecord& record) const {
  const Path directory = absolute(options_.membership_file).parent_path();
  File file = File::create_unique(directory, "tmp_");
  absl::Cleanup remove_temporary_file = [&] { ::unlink(file.get_path().c_str()); };
  file.write(wrap_in_envelope(serialize(FileContent{record, read_birth_time_ns(file.get_path())})));
  file.sync();
  publish_file(file.get_path(), options_.membership_file);
  std::move(remove_temporary_file).Cancel();
  sync_directory(directory);
}

}  // namespace weir::replication
