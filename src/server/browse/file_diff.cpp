#include "server/browse/file_diff.h"

#include "git/similarity.h"
#include "git/tree.h"
#include "server/browse/line_diff.h"
#include "util/text.h"

namespace weir::server {
namespace {

using nlohmann::json;

constexpr uint32_t kContextLineCount = 3;
constexpr uint64_t kMaxComparedBytes = kMebibyte;

std::optional<git::ObjectId> find_blob(const RevisionReader& revision, const git::ObjectId& tree,
                                       std::string_view path) {
  const auto entry = tree.is_zero() ? std::nullopt : find_path(revision.get_objects(), tree, path);
  const bool is_blob = entry && entry->mode != git::kModeTree && entry->mode != git::kModeGitlink;
  return is_blob ? std::optional(entry->id) : std::nullopt;
}

json list_hunks(ByteView old_content, ByteView new_content) {
  json hunks = json::array();
  for (DiffHunk& hunk : compare_lines(old_content, new_content, kContextLineCount)) {
    hunks.push_back({{"old_start", hunk.old_start},
                     {"old_count", hunk.old_count},
                     {"new_start", hunk.new_start},
                     {"new_count", hunk.new_count},
                     {"text", std::move(hunk.text)}});
  }
  return hunks;
}

}  // namespace

json describe_file_diff(const RevisionReader& revision, const git::ObjectId& base_tree,
                        std::string_view path) {
  const std::array blobs = {find_blob(revision, base_tree, path),
                            find_blob(revision, revision.get_tree(), path)};
  if (!blobs[0] && !blobs[1]) {
    throw Error(ErrorCode::not_found, "neither {} nor its base has a file {}", revision.get_id(),
                quote_text(path));
  }
  const auto make_result = [&](const char* kind, json hunks = json::array()) {
    return json{
        {"revision", revision.get_id().to_hex()}, {"kind", kind}, {"hunks", std::move(hunks)}};
  };
  std::array<Bytes, 2> contents;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (const std::optional<git::ObjectId>& id = blobs[index]) {
      if (revision.get_blob_info(*id).size > kMaxComparedBytes) {
        return make_result("large");
      }
      contents[index] = revision.get_objects().read(*id, git::ObjectType::blob);
    }
  }
  return git::is_binary_content(contents[0]) || git::is_binary_content(contents[1])
             ? make_result("binary")
             : make_result("text", list_hunks(contents[0], contents[1]));
}

}  // namespace weir::server
