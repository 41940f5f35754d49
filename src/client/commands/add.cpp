#include "client/commands/add.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/commands/large_file_staging.h"
#include "client/store/git_command.h"
#include "client/workspace/index/index_spelling.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

GitResult run_git_add(const AddOptions& options, GitCommand command) {
  if (options.includes_ignored) {
    command.arguments.emplace_back("--force");
  }
  if (options.includes_outside_cone) {
    command.arguments.emplace_back("--sparse");
  }
  command.arguments.insert(command.arguments.end(),
                           {"--pathspec-from-file=-", "--pathspec-file-nul"});
  Bytes input;
  for (const std::string& pathspec : options.pathspecs) {
    input.append(pathspec).push_back('\0');
  }
  command.input = input;
  return try_run_git(Path(), command);
}

// Returns the paths that `git add` would read. With these options it reads none, and its output has
// a line "add 'PATH'" or "remove 'PATH'" for each path, with no quoting.
std::vector<std::string> list_candidates(const LocalRepository& repository,
                                         const AddOptions& options) {
  const GitResult result = run_git_add(
      options,
      {.arguments = {"add", "--dry-run", "--intent-to-add"}, .added_environment = {"LC_ALL=C"}});
  std::vector<std::string> paths;
  // Git exits with 1 if it skips an ignored path or one outside the cone, and adds the others.
  if (result.exit_code > 1) {
    return paths;
  }
  constexpr absl::string_view kPrefix = "add '";
  for (const absl::string_view line : absl::StrSplit(result.output, "'\n")) {
    if (line.substr(0, kPrefix.size()) == kPrefix) {
      paths.emplace_back(line.substr(kPrefix.size()));
    }
  }
  apply_index_spelling(repository, paths);
  sort_and_deduplicate(paths);
  return paths;
}

}  // namespace

std::vector<AddedFile> add_paths(LocalRepository& repository, const AddOptions& options,
                                 Progress& progress) {
  const auto old_index =
      EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const std::vector<std::string> paths = list_candidates(repository, options);
  if (IndexEdits edits = store_large_files(repository, old_index, paths, progress);
      !edits.empty()) {
    edit_index(repository, [&](const EncodedIndex& index) {
      std::erase_if(edits, [&](const auto& edit) { return !is_plain_update(index, edit.first); });
      return edits;
    });
  }

  GitResult result =
      run_git_add(options, {.arguments = {"add"}, .added_environment = {"LANGUAGE=C"}});
  absl::StripAsciiWhitespace(&result.error_output);
  const std::string messages = escape_lines(result.error_output);
  if (result.exit_code != 0) {
    throw Error(result.reports_full_disk() ? ErrorCode::io_failure : ErrorCode::invalid_input,
                "'git add' exited with status {}: {}", result.exit_code, messages);
  }
  if (!messages.empty()) {
    progress.warn(messages);
  }

  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  std::vector<AddedFile> files;
  for (const std::string& path : paths) {
    const IndexRecord* old = old_index.find(path);
    const IndexRecord* record = index.find(path);
    if (record != nullptr && (old == nullptr || old->get_version() != record->get_version())) {
      const auto header = repository.get_objects().try_read_header(record->get_id());
      files.push_back({path, record->get_id(), header ? header->size : 0});
    }
  }
  return files;
}

}  // namespace weir::client
