#include "replication/rejoin/membership_file.h"

#include <spdlog/spdlog.h>

#include "util/file.h"
#include "util/text.h"

namespace weir::replication {

std::optional<MembershipRecord> MembershipFile::read() const {
  const Path& path = options_.membership_file;
  const std::optional<Bytes> content = path.empty() ? std::nullopt : read_file_if_exists(path);
  if (!content) {
    return std::nullopt;
  }
  try {
    return deserialize<MembershipRecord>(unwrap_envelope(*content, "membership file"));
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
    write_file_atomically(options_.membership_file, wrap_in_envelope(serialize(record)));
  }
  last_offered_record_ = record;
}

}  // namespace weir::replication
