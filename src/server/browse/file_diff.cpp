#include "server/browse/file_diff.h"

#include <git2.h>

#include "git/tree.h"
#include "server/browse/content_headers.h"
#include "util/text.h"

namespace weir::server {
namespace {

using nlohmann::json;

// A comparison cannot be cancelled, and its time grows faster than the count of lines.
constexpr uint64_t kMaxComparedBytes = kMebibyte;

void check_result(int result) {
  if (result < 0) {
    const git_error* error = git_error_last();
    throw Error(ErrorCode::internal, "libgit2 cannot compare two files: {}",
                error != nullptr ? error->message : "unknown error");
  }
}

std::optional<git::ObjectId> find_blob(const RevisionReader& revision, const git::ObjectId& tree,
                                       std::string_view path) {
  const auto entry = tree.is_zero() ? std::nullopt : find_path(revision.get_objects(), tree, path);
  const bool is_blob = entry && entry->mode != git::kModeTree && entry->mode != git::kModeGitlink;
  return is_blob ? std::optional(entry->id) : std::nullopt;
}

json describe_hunk(git_patch* patch, size_t hunk_index) {
  const git_diff_hunk* hunk = nullptr;
  size_t line_count = 0;
  check_result(git_patch_get_hunk(&hunk, &line_count, patch, hunk_index));
  std::string text;
  for (size_t line_index = 0; line_index < line_count; ++line_index) {
    const git_diff_line* line = nullptr;
    check_result(git_patch_get_line_in_hunk(&line, patch, hunk_index, line_index));
    // The content of any other origin is the note "\ No newline at end of file".
    if (line->origin == GIT_DIFF_LINE_CONTEXT || line->origin == GIT_DIFF_LINE_ADDITION ||
        line->origin == GIT_DIFF_LINE_DELETION) {
      text += line->origin;
    }
    text.append(line->content, line->content_len);
  }
  return {{"old_start", hunk->old_start},
          {"old_count", hunk->old_lines},
          {"new_start", hunk->new_start},
          {"new_count", hunk->new_lines},
          {"text", std::move(text)}};
}

json list_hunks(ByteView old_content, ByteView new_content) {
  static const int initialization_result = git_libgit2_init();
  check_result(initialization_result);
  git_diff_options options;
  check_result(git_diff_options_init(&options, GIT_DIFF_OPTIONS_VERSION));
  options.flags = GIT_DIFF_FORCE_TEXT | GIT_DIFF_INDENT_HEURISTIC;
  git_patch* created_patch = nullptr;
  check_result(git_patch_from_buffers(&created_patch, old_content.data(), old_content.size(),
                                      nullptr, new_content.data(), new_content.size(), nullptr,
                                      &options));
  const std::unique_ptr<git_patch, decltype(&git_patch_free)> patch(created_patch, git_patch_free);
  json hunks = json::array();
  for (size_t index = 0; index < git_patch_num_hunks(patch.get()); ++index) {
    hunks.push_back(describe_hunk(patch.get(), index));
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
  return is_binary_content(contents[0]) || is_binary_content(contents[1])
             ? make_result("binary")
             : make_result("text", list_hunks(contents[0], contents[1]));
}

}  // namespace weir::server
