#include "client/transport/node_file.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "client/store/staged_file.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The file is this line, then one node URL a line.
std::string format_header(std::string_view repository_url) {
  return fmt::format("weir-nodes 1 {}", repository_url);
}

}  // namespace

std::vector<std::string> read_node_file(const Path& path, std::string_view repository_url) {
  try {
    const Bytes content = read_file_if_exists(path).value_or("");
    const std::vector<std::string_view> lines = split_trimmed_lines(content);
    if (lines.empty() || lines.front() != format_header(repository_url)) {
      return {};
    }
    return {lines.begin() + 1, lines.end()};
  } catch (const Error&) {
    return {};
  }
}

void write_node_file(const Path& path, std::string_view repository_url,
                     const std::vector<std::string>& node_urls) {
  const std::string content =
      fmt::format("{}\n{}\n", format_header(repository_url), fmt::join(node_urls, "\n"));
  try {
    if (read_file_if_exists(path) != content) {
      // A lost or empty file only costs a request, so it is not synced.
      std::ranges::for_each(list_stale_staged_files(path.parent_path()), remove_file);
      StagedFile staged(path.parent_path());
      staged.get_file().write(content);
      staged.rename_to(path);
    }
  } catch (const Error&) {
    return;  // A read-only workspace can still fetch.
  }
}

}  // namespace weir::client
