#include "client/commands/read_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/store/path_resolver.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/mount_process.h"
#include "client/workspace/history/revision.h"
#include "git/attributes/conversion.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxListBytes = 256 * kMebibyte;

Bytes encode_paths(ByteView content) {
  const Bytes text = git::decode_user_text(content);
  Bytes paths;
  for (const std::string_view line : split_trimmed_lines(text)) {
    if (!line.empty()) {
      const std::string path = unquote_c_string(line);
      paths.append(path, path.starts_with("./") ? 2 : 0).push_back('\0');
    }
  }
  return paths;
}

Bytes read_committed_file(LocalRepository& repository, ObjectFetcher& fetcher,
                          const git::ObjectId& commit, const std::string& path) {
  PathResolver resolver(repository.get_objects(), read_commit_tree(repository, fetcher, commit));
  const std::optional<git::PathEntry> file = resolver.find_leaf(path);
  if (!file || !S_ISREG(file->mode)) {
    throw Error(ErrorCode::not_found, "commit {} has no file {}", commit, quote_text(path));
  }
  return fetcher.read_object(file->id).data;
}

}  // namespace

std::vector<std::string> list_read_paths(const GitDirectory& directory) {
  if (!is_virtual_workspace(directory)) {
    throw Error(ErrorCode::invalid_input,
                "only a virtual workspace records its reads; use 'weir clone --virtual'");
  }
  const Bytes paths = call_mount_process(directory.git_dir, kListReadsMethod);
  return absl::StrSplit(paths, '\0', absl::SkipEmpty());
}

std::string format_read_list_line(std::string_view path) {
  const auto needs_escape = [](char byte) {
    return absl::ascii_iscntrl(byte) || byte == '"' || byte == '\\';
  };
  return path.starts_with(' ') || path.ends_with(' ') || std::ranges::any_of(path, needs_escape)
             ? '"' + absl::Utf8SafeCEscape({path.data(), path.size()}) + '"'
             : std::string(path);
}

ReadList::ReadList(const std::string& source) {
  if (source.starts_with(':')) {
    path_in_commit_ = source.substr(1);
    return;
  }
  std::optional<File> file = File::open_if_exists(source, OpenMode::read);
  if (!file) {
    throw Error(ErrorCode::not_found, "read list {} does not exist", quote_text(source));
  }
  text_ = read_all(*file, kMaxListBytes, "the read list");
}

void ReadList::start_prefetch(LocalRepository& repository, ObjectFetcher& fetcher) const {
  const std::optional<git::ObjectId> commit = repository.read_head().commit;
  if (!commit || !is_virtual_workspace(repository.get_directory())) {
    return;
  }
  try {
    const Bytes paths = encode_paths(
        path_in_commit_ ? read_committed_file(repository, fetcher, *commit, *path_in_commit_)
                        : text_);
    if (!paths.empty()) {
      call_mount_process(repository.get_directory().git_dir, kPrefetchPathsMethod, paths);
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("cannot use the read list: {}", error.what()));
  }
}

}  // namespace weir::client
