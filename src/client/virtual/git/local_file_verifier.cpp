#include "client/virtual/git/local_file_verifier.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "client/virtual/state/layout.h"
#include "client/workspace/files/file_comparison.h"
#include "git/hasher.h"
#include "util/text.h"

namespace weir::client {
namespace {

File open_local_file(const GitDirectory& directory, NodeId id) {
  return File::open(
      VirtualStatePaths(directory.git_dir).root / kLocalFileDirectoryName / std::to_string(id),
      OpenMode::read);
}

}  // namespace

bool LocalFileVerifier::verify_file(NodeId node_id, const std::string& path, const StatData& stat,
                                    const git::ObjectId& blob) {
  const auto earlier = earlier_files_.find(node_id);
  const bool is_known = earlier != earlier_files_.end() && earlier->second == std::pair(stat, blob);
  if (!is_known && !compare_file(node_id, path, stat, blob)) {
    return false;
  }
  verified_files_[node_id] = {stat, blob};
  return true;
}

bool LocalFileVerifier::compare_file(NodeId node_id, const std::string& path, const StatData& stat,
                                     const git::ObjectId& blob) {
  try {
    const File file = open_local_file(directory_, node_id);
    const auto is_settled = [&](uint32_t seconds) {
      return seconds < get_file_clock_time() / kNanosecondsPerSecond;
    };
    const uint32_t change_seconds = std::max(stat.mtime_seconds, stat.ctime_seconds);
    if (!is_settled(change_seconds)) {
      if (!is_settled(change_seconds - 1) || !has_content(file, path, blob)) {
        return false;
      }
      wait_for_next_second(change_seconds * kNanosecondsPerSecond);
    }
    return has_content(file, path, blob);
  } catch (const std::runtime_error& error) {
    spdlog::debug("Git has to compare {} itself: {}", quote_text(path), error.what());
    return false;
  }
}

bool LocalFileVerifier::has_content(const File& file, const std::string& path,
                                    const git::ObjectId& blob) {
  const uint64_t size = file.get_size();
  git::Hasher hasher(blob.get_algorithm(), git::ObjectType::blob, size);
  Bytes buffer;
  for (uint64_t offset = 0; offset < size; offset += kMebibyte) {
    hasher.write(read_file_range(file, offset, std::min(kMebibyte, size - offset), buffer));
  }
  if (hasher.finish() == blob) {
    return true;
  }
  if (!attributes_) {
    attributes_.emplace(AttributeSettings::load(directory_, config_),
                        [this](const std::string& name) { return read_attribute_file(name); });
  }
  const Conversion conversion = attributes_->get_conversion(path);
  if (!conversion.filter_driver.empty() || is_stored_unconverted(file, conversion)) {
    return false;
  }
  const ByteView content = read_file_range(file, 0, size, buffer);
  const std::optional<Bytes> stored = git::convert_to_blob(conversion, content);
  if (stored && git::hash_object(blob.get_algorithm(), git::ObjectType::blob, *stored) == blob) {
    return true;
  }
  // A conversion may not be reversible, as for a blob with mixed line endings.
  const std::optional<git::Object> object =
      conversion.may_change_blob() ? objects_.try_read(blob) : std::nullopt;
  return object && git::convert_to_file(conversion, blob, object->data) == content;
}

// Throws if only the server has the file.
std::optional<Bytes> LocalFileVerifier::read_attribute_file(const std::string& path) {
  const auto [id, blob] = nodes_.run_locked([&] {
    std::pair<NodeId, git::ObjectId> content;
    if (VirtualNode* node = nodes_.find_path(path)) {
      content = {S_ISREG(node->mode) ? node->id : 0, node->object_id};
      nodes_.release_if_unused(*node);
    }
    return content;
  });
  if (id == 0) {
    return std::nullopt;
  }
  if (!blob.is_zero()) {
    return objects_.read(blob, git::ObjectType::blob);
  }
  const File file = open_local_file(directory_, id);
  Bytes buffer;
  return Bytes(strip_byte_order_mark(read_file_range(file, 0, file.get_size(), buffer)));
}

void wait_for_next_second(FileTime time) {
  const FileTime end = (time / kNanosecondsPerSecond + 1) * kNanosecondsPerSecond;
  for (FileTime rest = end - get_file_clock_time(); rest > 0 && rest <= 2 * kNanosecondsPerSecond;
       rest = end - get_file_clock_time()) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(rest));
  }
}

}  // namespace weir::client
