#include "cli/weir/reports.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "client/store/paths.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr size_t kAbbreviatedIdSize = 12;

std::string get_branch_name(const client::Head& head) {
  const bool is_branch = head.branch->starts_with(client::kBranchPrefix);
  return head.branch->substr(is_branch ? client::kBranchPrefix.size() : 0);
}

}  // namespace

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_time(int64_t unix_time) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}Z", fmt::gmtime(static_cast<std::time_t>(unix_time)));
}

nlohmann::json to_json(const std::optional<git::ObjectId>& id) {
  return id ? nlohmann::json(id->to_hex()) : nullptr;
}

nlohmann::json to_json(const client::Head& head) {
  return {{"branch", head.branch ? nlohmann::json(get_branch_name(head)) : nullptr},
          {"commit", to_json(head.commit)}};
}

nlohmann::json to_json(const client::SparseState& sparse) {
  return {{"profiles", sparse.selection.profile_names},
          {"directories",
           sparse.cone.is_full() ? nullptr : nlohmann::json(sparse.cone.get_directories())}};
}

nlohmann::json to_json(const client::RemoteStatistics& statistics) {
  return {{"requests", statistics.request_count},
          {"retries", statistics.retry_count},
          {"sent_bytes", statistics.sent_bytes},
          {"received_bytes", statistics.received_bytes},
          {"peer_received_bytes", statistics.peer_received_bytes}};
}

nlohmann::json to_json(const client::LocalChanges& changes) {
  return {{"unmerged", changes.unmerged},
          {"staged", changes.staged},
          {"modified", changes.modified},
          {"deleted", changes.deleted}};
}

std::string describe_host_share(uint64_t node_bytes, uint64_t host_bytes) {
  const uint64_t total_bytes = node_bytes + host_bytes;
  return fmt::format("{}, {}% from hosts", format_byte_count(total_bytes),
                     100 * host_bytes / std::max<uint64_t>(total_bytes, 1));
}

std::string describe_head(const client::Head& head) {
  const std::string name =
      head.branch ? "branch " + escape_text(get_branch_name(head)) : "detached HEAD";
  return head.commit
             ? fmt::format("{} at {}", name, head.commit->to_hex().substr(0, kAbbreviatedIdSize))
             : name + " with no commit";
}

std::string describe_sparse_state(const client::SparseState& sparse) {
  const size_t count = sparse.cone.get_directories().size();
  const std::string extent =
      sparse.cone.is_full() ? "the whole tree"
                            : fmt::format("{} {}", count, count == 1 ? "directory" : "directories");
  const std::vector<std::string>& names = sparse.selection.profile_names;
  return names.empty() ? extent
                       : escape_text(fmt::format("{} ({})", fmt::join(names, ", "), extent));
}

std::string describe_local_changes(const client::LocalChanges& changes) {
  std::vector<std::string> lines;
  for (const auto& [label, paths] :
       {std::pair("unmerged:", &changes.unmerged), std::pair("staged:", &changes.staged),
        std::pair("modified:", &changes.modified), std::pair("deleted:", &changes.deleted)}) {
    for (const std::string& path : *paths) {
      lines.push_back(fmt::format("{:<10}{}", label, path));
    }
  }
  return lines.empty() ? "No tracked file has a local change."
                       : "Local changes:" + format_list(lines);
}

void print_checkout(Console& console, const client::CheckoutResult& result,
                    const client::RemoteStatistics& statistics, bool matches_remote) {
  nlohmann::json value = to_json(result.new_head);
  value.update({{"previous_commit", to_json(result.old_head.commit)},
                {"matches_remote", matches_remote},
                {"sparse", to_json(result.sparse)},
                {"written_files", result.written_count},
                {"removed_files", result.removed_count},
                {"fetched_blobs", result.fetched_blob_count},
                {"transfer", to_json(statistics)},
                {"seconds", console.get_progress().get_phase_seconds()}});
  console.print_result(
      value,
      fmt::format("Now on {}: wrote {}, removed {}, received {} in {}.",
                  describe_head(result.new_head), format_count(result.written_count, "file"),
                  result.removed_count,
                  format_byte_count(statistics.received_bytes + statistics.peer_received_bytes),
                  format_count(statistics.request_count, "request")));
}

}  // namespace weir::cli
