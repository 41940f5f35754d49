#include "client/transport/node_file.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "client/store/staged_file.h"
#include "net/address.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

using Lines = std::vector<std::string>;

// A cluster file is this line, then a line for each entry node: its URL and the URLs that it
// lists, separated by spaces.
constexpr std::string_view kClusterFileHeader = "weir-clusters 2";
constexpr size_t kMaxClusterCount = 32;

constexpr std::string_view kNearPrefix = "near ";
constexpr std::string_view kTimePrefix = "time ";
constexpr std::string_view kHistoryPrefix = "history ";
constexpr std::string_view kSiteNamePrefix = "site ";
constexpr std::string_view kSiteNodePrefix = "site-node ";
constexpr std::string_view kSiteFailurePrefix = "site-failure ";

// A node file is this line, then one node URL a line, then lines with the prefixes above. A reader
// skips any other line.
std::string format_node_file_header(std::string_view repository_url) {
  return fmt::format("weir-nodes 1 {}", repository_url);
}

int64_t parse_time(std::string_view text) {
  return static_cast<int64_t>(parse_unsigned(text).value_or(0));
}

// Returns the lines after `header`, or none if the file does not start with it.
Lines read_lines(const Path& path, std::string_view header) {
  try {
    const Bytes content = read_file_if_exists(path).value_or("");
    const std::vector<std::string_view> lines = split_trimmed_lines(content);
    if (lines.empty() || lines.front() != header) {
      return {};
    }
    return {lines.begin() + 1, lines.end()};
  } catch (const Error&) {
    return {};
  }
}

void write_lines(const Path& path, std::string_view header, const Lines& lines,
                 bool is_durable = false) {
  const std::string content = fmt::format("{}\n{}\n", header, fmt::join(lines, "\n"));
  try {
    // A lost or empty file only costs a request, so its content is not synced.
    std::ranges::for_each(list_stale_staged_files(path.parent_path()), remove_file);
    StagedFile staged(path.parent_path());
    staged.get_file().write(content);
    staged.rename_to(path);
    if (is_durable) {
      sync_directory(path.parent_path());
    }
  } catch (const std::runtime_error&) {
    return;  // A read-only workspace or home directory does not prevent a fetch.
  }
}

}  // namespace

RememberedNodes read_node_file(const Path& path, std::string_view repository_url) {
  RememberedNodes nodes;
  for (const std::string& line : read_lines(path, format_node_file_header(repository_url))) {
    if (line.starts_with(kNearPrefix)) {
      nodes.near_urls.push_back(line.substr(kNearPrefix.size()));
    } else if (line.starts_with(kTimePrefix)) {
      nodes.unix_time = parse_time(line.substr(kTimePrefix.size()));
    } else if (line.starts_with(kSiteNamePrefix)) {
      nodes.site.name = line.substr(kSiteNamePrefix.size());
    } else if (line.starts_with(kSiteNodePrefix)) {
      nodes.site.urls.push_back(line.substr(kSiteNodePrefix.size()));
    } else if (line.starts_with(kSiteFailurePrefix)) {
      nodes.site.failure_time = parse_time(line.substr(kSiteFailurePrefix.size()));
    } else if (line.starts_with(kHistoryPrefix)) {
      nodes.history = wire::HistoryIdentity::try_parse(line.substr(kHistoryPrefix.size()));
    } else if (net::Url::try_parse(line, 0)) {
      nodes.urls.push_back(line);
    }
  }
  return nodes;
}

void write_node_file(const Path& path, std::string_view repository_url,
                     const RememberedNodes& nodes) {
  // A power loss must not bring back the nodes of an abandoned history.
  const RememberedNodes previous = read_node_file(path, repository_url);
  const bool is_other_history = !previous.urls.empty() && previous.history != nodes.history;
  Lines lines = nodes.urls;
  for (const std::string& url : nodes.near_urls) {
    lines.push_back(fmt::format("{}{}", kNearPrefix, url));
  }
  lines.push_back(fmt::format("{}{}", kTimePrefix, nodes.unix_time));
  if (nodes.history) {
    lines.push_back(fmt::format("{}{}", kHistoryPrefix, nodes.history->to_string()));
  }
  if (!nodes.site.name.empty()) {
    lines.push_back(fmt::format("{}{}", kSiteNamePrefix, nodes.site.name));
    lines.push_back(fmt::format("{}{}", kSiteFailurePrefix, nodes.site.failure_time));
  }
  for (const std::string& url : nodes.site.urls) {
    lines.push_back(fmt::format("{}{}", kSiteNodePrefix, url));
  }
  write_lines(path, format_node_file_header(repository_url), lines, is_other_history);
}

std::vector<std::string> read_cluster_file(const Path& path, std::string_view entry_url) {
  const std::string prefix = fmt::format("{} ", entry_url);
  for (const std::string& line : read_lines(path, kClusterFileHeader)) {
    if (line.starts_with(prefix)) {
      return absl::StrSplit(line.substr(prefix.size()), ' ');
    }
  }
  return {};
}

void update_cluster_file(const Path& path, std::string_view entry_url,
                         const std::vector<std::string>& node_urls) {
  const std::string prefix = fmt::format("{} ", entry_url);
  const std::string new_line = fmt::format("{}{}", prefix, fmt::join(node_urls, " "));
  Lines lines = read_lines(path, kClusterFileHeader);
  if (std::ranges::count(lines, new_line) > 0) {
    return;
  }
  std::erase_if(lines, [&](const std::string& line) { return line.starts_with(prefix); });
  lines.insert(lines.begin(), new_line);
  lines.resize(std::min(lines.size(), kMaxClusterCount));
  write_lines(path, kClusterFileHeader, lines);
}

}  // namespace weir::client
