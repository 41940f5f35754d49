#include "client/import/source_repository.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "git/tree.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

Path find_git_dir(const Path& path) {
  if (!is_directory(path)) {
    throw Error(ErrorCode::invalid_input,
                "the source {} is not a directory; expected a clone from 'git clone --mirror'",
                quote_text(path.string()));
  }
  return absolute(exists(path / ".git") ? path / ".git" : path);
}

auto split_lines(ByteView text) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipEmpty());
}

// Removes and returns the part of `line` before its first space, or all of it.
std::string_view take_field(std::string_view& line) {
  const std::string_view field = line.substr(0, line.find(' '));
  line.remove_prefix(std::min(field.size() + 1, line.size()));
  return field;
}

std::string get_first_line(const Bytes& output) {
  return output.substr(0, output.find('\n'));
}

Bytes format_revisions(const ObjectRange& range) {
  Bytes text;
  for (const git::ObjectId& id : range.included) {
    fmt::format_to(std::back_inserter(text), "{}\n", id);
  }
  for (const git::ObjectId& id : range.excluded) {
    fmt::format_to(std::back_inserter(text), "^{}\n", id);
  }
  return text;
}

}  // namespace

SourceRepository::SourceRepository(const Path& path)
    : git_dir_(find_git_dir(path)),
      environment_{"GIT_NO_REPLACE_OBJECTS=1"},
      algorithm_(git::parse_hash_algorithm(
          get_first_line(run_git(Path(), make_command({"rev-parse", "--show-object-format"}))))) {
  const Bytes objects_directory = run_git(
      Path(), make_command({"rev-parse", "--path-format=absolute", "--git-path", "objects"}));
  if (run_git(Path(), make_command({"rev-parse", "--is-shallow-repository"})).starts_with("true")) {
    throw Error(ErrorCode::invalid_input,
                "the source {} is shallow; run 'git fetch --unshallow' in it",
                quote_text(path.string()));
  }
  // A graft would hide parents that the commits name. This file is absent.
  environment_.push_back("GIT_GRAFT_FILE=" + (scratch_.get_path() / "grafts").string());
  create_directories(scratch_.get_path() / "info");
  write_file(scratch_.get_path() / "info" / "alternates", objects_directory);
  environment_.push_back("GIT_OBJECT_DIRECTORY=" + scratch_.get_path().string());
}

std::string SourceRepository::read_head_target() const {
  return get_first_line(try_run_git(Path(), make_command({"symbolic-ref", "-q", "HEAD"})).output);
}

std::vector<wire::Ref> SourceRepository::list_refs() const {
  // `git for-each-ref` would skip a damaged ref. This exits with 1 if there is no ref.
  const GitResult result = try_run_git(Path(), make_command({"show-ref"}));
  if (result.exit_code != 0 && result.exit_code != 1) {
    throw Error(ErrorCode::invalid_input, "cannot list the refs of the source: {}",
                result.describe_errors());
  }
  std::vector<wire::Ref> refs;
  for (const absl::string_view text : split_lines(result.output)) {
    std::string_view line(text.data(), text.size());
    const auto id = git::ObjectId::parse_hex(algorithm_, take_field(line));
    refs.push_back({std::string(line), id});
  }
  return refs;
}

std::vector<git::ObjectId> SourceRepository::list_present_ids(IdSpan ids) const {
  const Bytes output =
      run_git(Path(), make_command({"cat-file", "--batch-check=%(objectname)", "--buffer"},
                                   format_revisions({ids})));
  std::vector<git::ObjectId> present_ids;
  for (const absl::string_view line : split_lines(output)) {
    // The line of an absent object ends with "missing".
    if (const auto id = git::ObjectId::try_parse_hex({line.data(), line.size()})) {
      present_ids.push_back(*id);
    }
  }
  return present_ids;
}

bool SourceRepository::is_ancestor(const git::ObjectId& ancestor,
                                   const git::ObjectId& descendant) const {
  return try_run_git(Path(), make_command({"merge-base", "--is-ancestor", ancestor.to_hex(),
                                           descendant.to_hex()}))
             .exit_code == 0;
}

void SourceRepository::visit_commits(const ObjectRange& range,
                                     absl::FunctionRef<void(IdSpan)> visitor) const {
  const MappedFile output = read_git_output(
      {"rev-list", "--stdin", "--topo-order", "--reverse", "--parents"}, format_revisions(range));
  std::vector<git::ObjectId> ids;
  for (const absl::string_view text : split_lines(output.get_data())) {
    ids.clear();
    for (std::string_view line(text.data(), text.size()); !line.empty();) {
      ids.push_back(git::ObjectId::parse_hex(algorithm_, take_field(line)));
    }
    visitor(ids);
  }
}

std::vector<SourceBlob> SourceRepository::list_blobs(const ObjectRange& range,
                                                     uint64_t min_size_bytes) const {
  const MappedFile objects = read_git_output(
      {"rev-list", "--stdin", "--objects", "--filter=object:type=blob"}, format_revisions(range));
  const MappedFile output = read_git_output(
      {"cat-file", "--buffer", "--batch-check=%(objecttype) %(objectsize) %(objectname) %(rest)"},
      objects.get_data());
  std::vector<SourceBlob> blobs;
  for (const absl::string_view text : split_lines(output.get_data())) {
    std::string_view line(text.data(), text.size());
    const bool is_blob = take_field(line) == "blob";
    const uint64_t size_bytes = parse_unsigned(take_field(line)).value_or(0);
    if (is_blob && size_bytes >= min_size_bytes) {
      const auto id = git::ObjectId::parse_hex(algorithm_, take_field(line));
      blobs.push_back({std::string(line), id, size_bytes});
    }
  }
  std::ranges::stable_sort(blobs, {}, &SourceBlob::path);
  return blobs;
}

git::ObjectId SourceRepository::make_blob_tree(std::span<const SourceBlob> blobs) const {
  Bytes content;
  for (size_t index = 0; index < blobs.size(); ++index) {
    git::append_tree_entry(content, {git::kModeFile, fmt::format("{:08}", index), blobs[index].id});
  }
  return git::ObjectId::parse_hex(
      algorithm_,
      get_first_line(
          run_git(Path(), make_command({"hash-object", "-t", "tree", "-w", "--stdin"}, content))));
}

// The stored deltas between the blobs are kept. A search for others would cost more than it saves,
// since the server stores each equal chunk of large files once.
void SourceRepository::write_blob_pack(const git::ObjectId& tree_id,
                                       std::span<const SourceBlob> blobs,
                                       const File& output) const {
  std::vector<git::ObjectId> ids{tree_id};
  std::ranges::transform(blobs, std::back_inserter(ids), &SourceBlob::id);
  stream_git({"pack-objects", "--stdout", "-q", "--delta-base-offset", "--window=0"},
             format_revisions({ids}), output);
}

void SourceRepository::write_history_pack(const ObjectRange& range, uint64_t min_omitted_blob_bytes,
                                          const File& output) const {
  stream_git({"pack-objects", "--stdout", "-q", "--delta-base-offset", "--revs",
              fmt::format("--filter=blob:limit={}", min_omitted_blob_bytes)},
             format_revisions(range), output);
}

// With --git-dir, Git accepts a bare repository under safe.bareRepository=explicit.
GitCommand SourceRepository::make_command(std::vector<std::string> arguments,
                                          ByteView input) const {
  arguments.insert(arguments.begin(), "--git-dir=" + git_dir_.string());
  return {.arguments = std::move(arguments), .input = input, .added_environment = environment_};
}

void SourceRepository::stream_git(std::vector<std::string> arguments, ByteView input,
                                  const File& output) const {
  GitCommand command = make_command(std::move(arguments), input);
  command.output_file = &output;
  run_git(Path(), command);
}

MappedFile SourceRepository::read_git_output(std::vector<std::string> arguments,
                                             ByteView input) const {
  const File output = create_temporary_file();
  stream_git(std::move(arguments), input, output);
  return MappedFile(output);
}

}  // namespace weir::client
