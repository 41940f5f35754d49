#include "client/remote_helper/miss_run.h"

#include <algorithm>

#include "util/codec.h"

namespace weir::client {
namespace {

constexpr uint64_t kFormatVersion = 3;
constexpr std::chrono::seconds kMaxGap{5};
// The first miss adds nothing: most commands that miss once do not miss again.
constexpr uint64_t kSecondFetchBudgetBytes = 4 * kMebibyte;
constexpr uint64_t kLaterFetchBudgetBytes = 16 * kMebibyte;

Path get_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "miss-run";
}

}  // namespace

uint64_t MissRun::get_budget_bytes(uint64_t limit_bytes) const {
  if (fetch_count == 0) {
    return 0;
  }
  return std::min(fetch_count == 1 ? kSecondFetchBudgetBytes : kLaterFetchBudgetBytes, limit_bytes);
}

uint64_t MissRun::get_allowed_bytes(uint64_t limit_bytes,
                                    std::span<const git::ObjectId> missed_ids) const {
  const bool was_predicted = std::ranges::any_of(missed_ids, [&](const git::ObjectId& id) {
    return withheld_ids.find(id.get_bytes()) != Bytes::npos;
  });
  return was_predicted ? limit_bytes : limit_bytes - std::min(limit_bytes, prefetched_bytes);
}

MissRun read_miss_run(const GitDirectory& directory) {
  const Path path = get_path(directory);
  std::error_code failure;
  const auto write_time = last_write_time(path, failure);
  if (failure || std::chrono::abs(std::chrono::file_clock::now() - write_time) > kMaxGap) {
    return {};
  }
  try {
    const Bytes content = read_file(path);
    Decoder decoder(content, "miss run");
    decoder.expect_version(kFormatVersion);
    return {decoder.read_varint(),
            decoder.read_varint(),
            git::ObjectId::try_parse_hex(decoder.read_string()),
            decoder.read_varint(),
            Bytes(decoder.read_string()),
            decoder.read_varint()};
  } catch (const Error&) {
    return {};
  }
}

void write_miss_run(const GitDirectory& directory, const MissRun& run) {
  Bytes content;
  Encoder encoder(content);
  encoder.write_varint(kFormatVersion);
  encoder.write_varint(run.fetch_count);
  encoder.write_varint(run.prefetched_bytes);
  encoder.write_string(run.previous_id ? run.previous_id->to_hex() : "");
  encoder.write_varint(run.unbatched_fetch_count);
  encoder.write_string(run.withheld_ids);
  encoder.write_varint(run.tree_fetch_count);
  try {
    write_file(get_path(directory), content);
  } catch (const Error&) {
    return;
  }
}

}  // namespace weir::client
