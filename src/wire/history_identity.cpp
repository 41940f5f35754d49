#include "wire/history_identity.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

#include "util/text.h"

namespace weir::wire {

std::string HistoryIdentity::to_string() const {
  return fmt::format("{}-{}-{}", id, first_id, recovery_count);
}

std::optional<HistoryIdentity> HistoryIdentity::try_parse(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '-');
  if (fields.size() != 3) {
    return std::nullopt;
  }
  const std::optional<uint64_t> id = parse_unsigned(fields[0]);
  const std::optional<uint64_t> first_id = parse_unsigned(fields[1]);
  const std::optional<uint64_t> recovery_count = parse_unsigned(fields[2]);
  if (!id || !first_id || !recovery_count) {
    return std::nullopt;
  }
  return HistoryIdentity{*id, *first_id, *recovery_count};
}

}  // namespace weir::wire
