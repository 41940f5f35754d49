#include "fuzz_target.h"

#include "git/hasher.h"
#include "util/error.h"

namespace weir::fuzz {

std::vector<FuzzTarget> list_all_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto list_targets : {list_git_targets, list_wire_targets, list_server_targets,
                                  list_storage_targets, list_client_targets}) {
    std::ranges::move(list_targets(), std::back_inserter(targets));
  }
  return targets;
}

void check_property(bool condition, std::source_location location) {
  if (!condition) {
    throw Error(ErrorCode::internal, "the property at {}:{} does not hold", location.file_name(),
                location.line());
  }
}

git::ObjectId get_sample_id() {
  return git::hash_bytes(kAlgorithm, "sample");
}

Path write_temporary_file(const Path& relative_path, ByteView content) {
  static const TemporaryDirectory directory;
  Path path = directory.get_path() / relative_path;
  std::filesystem::create_directories(path.parent_path());
  write_file(path, content);
  return path;
}

std::pair<ByteView, ByteView> split_arguments(ByteView input) {
  const size_t separator = input.find('\0');
  return {input.substr(0, separator),
          separator == ByteView::npos ? ByteView() : input.substr(separator + 1)};
}

}  // namespace weir::fuzz
