#include "client/workspace/checkout/exact_stamp.h"

#include <absl/container/flat_hash_set.h>

#include "client/store/checksum_list.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "platform/process.h"
#include "util/codec.h"
#include "util/error.h"

namespace weir::client {
namespace {

constexpr char kStampName[] = "weir-exact";
constexpr std::string_view kHeader = "weir exact 2\n";

uint64_t compute_attribute_checksum(const WorkingDirectory& tree, const EncodedIndex& index) {
  uint64_t checksum = tree.attribute_settings.compute_checksum();
  for (const IndexRecord& record : index.records) {
    if (record.get_path().ends_with(kAttributeFileName)) {
      checksum = compute_checksum(record.get_path(), checksum);
      checksum = compute_checksum(record.get_id().get_bytes(), checksum);
    }
  }
  return checksum;
}

// Visits each run of consecutive records that share a directory.
void visit_runs(uint64_t attribute_checksum, const EncodedIndex& index,
                absl::FunctionRef<void(size_t record_count, uint64_t checksum)> visit) {
  for (auto record = index.records.begin(); record != index.records.end();) {
    const auto first = record;
    const std::string_view prefix = get_parent_prefix(first->get_path());
    uint64_t checksum = attribute_checksum;
    for (; record != index.records.end() && get_parent_prefix(record->get_path()) == prefix;
         ++record) {
      checksum = compute_checksum(record->get_bytes(), checksum);
    }
    visit(record - first, checksum);
  }
}

}  // namespace

bool has_stamp_of_this_boot(const GitDirectory& directory) {
  const std::string boot_id = read_boot_id();
  return !boot_id.empty() && read_checksum_list(directory.git_dir / kStampName, kHeader)
                                 .contains(compute_checksum(boot_id));
}

StampCoverage read_exact_stamp(const GitDirectory& directory, const WorkingDirectory& tree,
                               const EncodedIndex& index) {
  const absl::flat_hash_set<uint64_t> checksums =
      read_checksum_list(directory.git_dir / kStampName, kHeader);
  const uint64_t attribute_checksum = compute_attribute_checksum(tree, index);
  std::vector<bool> is_covered;
  visit_runs(attribute_checksum, index, [&](size_t record_count, uint64_t checksum) {
    is_covered.insert(is_covered.end(), record_count, checksums.contains(checksum));
  });
  return {.is_covered = std::move(is_covered),
          .has_other_attributes = !checksums.empty() && !checksums.contains(attribute_checksum)};
}

void write_exact_stamp(const GitDirectory& directory, const WorkingDirectory& tree,
                       const EncodedIndex& index) {
  Bytes content(kHeader);
  Encoder(content).write_fixed(compute_checksum(read_boot_id()));
  const uint64_t attribute_checksum = compute_attribute_checksum(tree, index);
  Encoder(content).write_fixed(attribute_checksum);
  visit_runs(attribute_checksum, index, [&](size_t /*record_count*/, uint64_t checksum) {
    Encoder(content).write_fixed(checksum);
  });
  try {
    // A copy by `cp -al` shares the file, and ext4 would flush one that is truncated.
    remove_file(directory.git_dir / kStampName);
    write_file(directory.git_dir / kStampName, content);
  } catch (const Error&) {
    return;  // The next forced checkout compares more files.
  }
}

}  // namespace weir::client
