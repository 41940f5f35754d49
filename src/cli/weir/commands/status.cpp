#include "client/commands/status.h"

#include <fmt/ranges.h>

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/workspace_lock.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(Branches are compared as they were last fetched. New files are those that the project does not
ignore.

Example:
  weir status --json | jq .promised.bytes)";

struct Arguments {
  bool is_offline = false;
  std::optional<bool> shows_totals;
};

nlohmann::json to_json(const client::BlobTotals& totals) {
  return {{"blobs", totals.count}, {"bytes", totals.bytes}};
}

nlohmann::json to_json(const client::ExpiringBase& base) {
  return {{"commit", base.commit.to_hex()},
          {"refs", base.refs},
          {"pinned", base.is_pinned},
          {"expiry_time", base.expiry_time ? nlohmann::json(*base.expiry_time) : nullptr}};
}

nlohmann::json to_json(const client::FollowStatus& status) {
  return {{"patterns", status.patterns},
          {"pending_count", status.pending_count},
          {"last_success_time",
           status.last_success_time ? nlohmann::json(*status.last_success_time) : nullptr},
          {"last_error", status.last_error ? nlohmann::json(*status.last_error) : nullptr},
          {"received_bytes", status.received_bytes},
          {"peer_received_bytes", status.peer_received_bytes},
          {"stored_bytes", status.stored_bytes}};
}

nlohmann::json to_json(const client::proto::SiteRecord& site) {
  return {
      {"name", site.name()}, {"node_bytes", site.node_bytes()}, {"host_bytes", site.host_bytes()}};
}

nlohmann::json to_json(const client::WorkspaceStatus& status, const std::string& filter) {
  nlohmann::json value = cli::to_json(status.head);
  value.update({
      {"ahead", status.upstream ? nlohmann::json(status.upstream->only_left.size()) : nullptr},
      {"behind", status.upstream ? nlohmann::json(status.upstream->only_right.size()) : nullptr},
      {"operation", status.operation ? nlohmann::json(*status.operation) : nullptr},
      {"filter", filter},
      {"sparse", status.sparse ? cli::to_json(*status.sparse) : nullptr},
      {"files", status.changes.file_count},
      {"changes", cli::to_json(status.changes)},
      {"new_files", status.new_paths},
      {"present", nullptr},
      {"promised", nullptr},
      {"expiring", nlohmann::json::array()},
      {"following", status.following ? to_json(*status.following) : nullptr},
      {"site", status.site.name().empty() ? nullptr : to_json(status.site)},
  });
  if (const std::optional<client::ObjectTotals>& totals = status.totals) {
    value["present"] = to_json(totals->present_blobs);
    value["present"].update(
        {{"objects", totals->object_count}, {"pack_bytes", totals->pack_bytes}});
    value["promised"] = totals->promised_blobs ? to_json(*totals->promised_blobs) : nullptr;
  }
  value["locks"] = status.locks ? nlohmann::json::array() : nlohmann::json();
  for (const client::HeldLock& lock : status.locks.value_or(std::vector<client::HeldLock>())) {
    value["locks"].push_back({{"path", lock.path}, {"owner", lock.owner}, {"is_own", lock.is_own}});
  }
  for (const client::ExpiringBase& base : status.expiring_bases) {
    value["expiring"].push_back(to_json(base));
  }
  return value;
}

std::string describe_totals(const client::BlobTotals& totals) {
  return fmt::format("{} ({})", format_count(totals.count, "blob"),
                     format_byte_count(totals.bytes));
}

std::string describe_expiring_base(const client::ExpiringBase& base) {
  const bool is_valid = base.expiry_time > get_unix_time();
  return fmt::format(
      "warning: {} rests on commit {}, which no fetched branch or tag of the server reaches.\n"
      "  Its promise can expire {}. Run 'weir pin' to renew it, or rebase.",
      escape_text(fmt::format("{}", fmt::join(base.refs, ", "))), base.commit,
      is_valid ? fmt::format("from {}{}", format_time(*base.expiry_time),
                             base.is_pinned ? " (pinned)" : "")
               : "at any time");
}

std::string describe_status(const client::WorkspaceStatus& status, const std::string& filter) {
  std::vector<std::string> lines = {"HEAD:      " + describe_head(status.head)};
  if (status.upstream) {
    lines.back() +=
        fmt::format(", {} ahead of its upstream and {} behind", status.upstream->only_left.size(),
                    status.upstream->only_right.size());
  }
  if (status.operation) {
    lines.back() += fmt::format(", with a git {} in progress", *status.operation);
  }
  lines.push_back(fmt::format(
      "Profile:   {}, {}",
      status.sparse ? describe_sparse_state(*status.sparse) : "patterns not in cone form",
      format_count(status.changes.file_count, "file")));
  lines.push_back("Filter:    " + (filter.empty() ? "none" : escape_text(filter)));
  if (const std::optional<client::ObjectTotals>& totals = status.totals) {
    lines.push_back(fmt::format(
        "Present:   {} in {} of packs, with {}", format_count(totals->object_count, "object"),
        format_byte_count(totals->pack_bytes), describe_totals(totals->present_blobs)));
    lines.push_back("Promised:  " + (totals->promised_blobs
                                         ? describe_totals(*totals->promised_blobs)
                                         : "unknown without the server"));
  }
  if (const std::optional<client::FollowStatus>& following = status.following) {
    lines.push_back(escape_text(
        fmt::format("Following: {}, with {} pending{}", fmt::join(following->patterns, " "),
                    format_count(following->pending_count, "ref"),
                    following->last_error ? "; last error: " + *following->last_error : "")));
  }
  if (const client::proto::SiteRecord& site = status.site; !site.name().empty()) {
    lines.push_back("Site:      " + escape_text(site.name()));
    if (site.node_bytes() + site.host_bytes() > 0) {
      lines.back() +=
          "; shared downloads: " + describe_host_share(site.node_bytes(), site.host_bytes());
    }
  }
  if (status.new_paths.empty() || !status.changes.list_paths().empty()) {
    lines.push_back(describe_local_changes(status.changes));
  }
  if (!status.new_paths.empty()) {
    lines.push_back("New files:" + format_list(status.new_paths));
  }
  for (const client::HeldLock& lock : status.locks.value_or(std::vector<client::HeldLock>())) {
    lines.push_back(escape_text(
        fmt::format("Locked:    {} by {}", lock.path,
                    lock.is_own ? "you" : lock.owner + ", so you cannot push your edit")));
  }
  std::ranges::transform(status.expiring_bases, std::back_inserter(lines), describe_expiring_base);
  return fmt::format("{}", fmt::join(lines, "\n"));
}

void run_status(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher, client::LockPurpose::inspect);
  const client::WorkspaceStatus status =
      client::get_status(repository, fetcher,
                         {.asks_server = !arguments.is_offline,
                          .counts_objects = arguments.shows_totals.value_or(console.prints_json)});
  const std::string filter = repository.get_filter();
  console.print_result(to_json(status, filter), describe_status(status, filter));
}

}  // namespace

void add_status_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("status", "Show the branch, local changes, new files and locks");
  command->add_flag("--offline", arguments->is_offline,
                    "Do not ask the server for the promised totals and the locks");
  command->add_flag_function(
      "--totals,!--no-totals", [arguments](int64_t count) { arguments->shows_totals = count > 0; },
      "Count the present and the promised blobs; --json does so by default");
  command->footer(kExamples);
  command->callback([arguments, &console] { run_status(*arguments, console); });
}

}  // namespace weir::cli
