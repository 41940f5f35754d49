#include "server/browse/line_diff.h"

#include <git2.h>

#include <memory>

#include "util/error.h"

namespace weir::server {
namespace {

void check_result(int result) {
  if (result < 0) {
    const git_error* error = git_error_last();
    throw Error(ErrorCode::internal, "libgit2 cannot compare two files: {}",
                error != nullptr ? error->message : "unknown error");
  }
}

DiffHunk read_hunk(git_patch* patch, size_t hunk_index) {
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
  return {static_cast<uint32_t>(hunk->old_start), static_cast<uint32_t>(hunk->old_lines),
          static_cast<uint32_t>(hunk->new_start), static_cast<uint32_t>(hunk->new_lines),
          std::move(text)};
}

}  // namespace

std::vector<DiffHunk> compare_lines(ByteView old_content, ByteView new_content,
                                    uint32_t context_line_count) {
  static const int initialization_result = git_libgit2_init();
  check_result(initialization_result);
  git_diff_options options;
  check_result(git_diff_options_init(&options, GIT_DIFF_OPTIONS_VERSION));
  options.flags = GIT_DIFF_FORCE_TEXT | GIT_DIFF_INDENT_HEURISTIC;
  options.context_lines = context_line_count;
  git_patch* created_patch = nullptr;
  check_result(git_patch_from_buffers(&created_patch, old_content.data(), old_content.size(),
                                      nullptr, new_content.data(), new_content.size(), nullptr,
                                      &options));
  const std::unique_ptr<git_patch, decltype(&git_patch_free)> patch(created_patch, git_patch_free);
  std::vector<DiffHunk> hunks(git_patch_num_hunks(patch.get()));
  for (size_t index = 0; index < hunks.size(); ++index) {
    hunks[index] = read_hunk(patch.get(), index);
  }
  return hunks;
}

}  // namespace weir::server
