#include "client/workspace/checkout/exact_stamp.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <tuple>

#include "client/store/staged_file.h"
#include "util/error.h"

namespace weir::client {
namespace {

Bytes format_stamp(const WorkingDirectory& tree, const EncodedIndex& index) {
  uint64_t checksum = tree.attribute_settings.compute_checksum();
  for (const IndexRecord& record : index.records) {
    if (record.get_path().ends_with(kAttributeFileName)) {
      checksum = compute_checksum(record.get_path(), checksum);
      checksum = compute_checksum(record.get_id().get_bytes(), checksum);
    }
  }
  return fmt::format("weir exact 1 {:016x}\n", checksum);
}

}  // namespace

ExactStamp::ExactStamp(const GitDirectory& directory, const WorkingDirectory& tree,
                       const EncodedIndex& index)
    : path_(directory.git_dir / "weir-exact"), content_(format_stamp(tree, index)) {
  struct stat status{};
  if (read_file_if_exists(path_) == content_ && ::stat(path_.c_str(), &status) == 0) {
    time_ = status.st_mtim;
  }
}

bool ExactStamp::covers_file(const struct stat& status) const {
  return std::tie(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) <
         std::tie(time_.tv_sec, time_.tv_nsec);
}

void ExactStamp::write() const {
  try {
    // A copy by `cp -al` shares the file, and ext4 would flush one that is truncated.
    remove_file(path_);
    write_file(path_, content_);
  } catch (const Error&) {
    return;  // The next forced checkout compares more files.
  }
}

}  // namespace weir::client
