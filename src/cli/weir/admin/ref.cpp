#include <spdlog/spdlog.h>

#include "cli/weir/admin/ref_patterns.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "client/transport/retry_policy.h"
#include "net/write_outcome.h"
#include "platform/random.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr int kMaxRestorationAttemptCount = 4;

struct RefOptions {
  std::string repository;
  std::string name;
  uint64_t limit = 50;
  std::optional<uint64_t> change_id;

  std::string make_path(std::string_view suffix) const {
    return fmt::format("{}/{}", make_repository_path(repository), suffix);
  }

  // A short name is a branch.
  std::string get_full_name() const {
    return name == "HEAD" || name.starts_with("refs/") ? name : "refs/heads/" + name;
  }
};

void call_protections(const std::string& method, AdminClient& client, Console& console,
                      const RefOptions& options) {
  const std::string path = options.make_path("protections");
  const auto send = [&](const std::string& pattern) {
    return client.call(method, path, {{"pattern", pattern}});
  };
  const nlohmann::json result =
      method == "GET" ? client.call(method, path)
                      : send_ref_patterns(console, options.name, /*includes_tags=*/true, send);
  std::vector<TableRow> rows = {{"PROTECTED REFS"}};
  for (const nlohmann::json& pattern : result.at("patterns")) {
    rows.push_back({pattern});
  }
  console.print_result(result, format_table(rows));
}

// Returns the newest `options.limit` changes of the refs that `options.name` matches, oldest first.
std::vector<nlohmann::json> fetch_changes(AdminClient& client, Console& console,
                                          const RefOptions& options) {
  std::vector<nlohmann::json> changes;
  const auto fetch = [&](const std::string& pattern) {
    nlohmann::json result = client.call(
        "GET", options.make_path(fmt::format("ref-changes?limit={}&ref={}", options.limit,
                                             net::encode_url_component(pattern))));
    std::ranges::copy(result.at("changes"), std::back_inserter(changes));
    return result;
  };
  if (options.name.empty()) {
    fetch("");
  } else {
    send_ref_patterns(console, options.name, /*includes_tags=*/true, fetch);
  }
  std::ranges::sort(changes, {},
                    [](const nlohmann::json& change) { return change.at("id").get<uint64_t>(); });
  changes.erase(changes.begin(), changes.end() - static_cast<ptrdiff_t>(std::min<uint64_t>(
                                                     changes.size(), options.limit)));
  return changes;
}

void list_changes(AdminClient& client, Console& console, const RefOptions& options) {
  const nlohmann::json result = {{"changes", fetch_changes(client, console, options)}};
  std::vector<TableRow> rows = {{"CHANGE", "TIME", "IDENTITY", "REF", "OLD", "NEW"}};
  constexpr size_t kShortIdLength = 12;
  for (const nlohmann::json& change : result.at("changes")) {
    rows.push_back({change.at("id").dump(), format_time(change.at("unix_time")),
                    change.at("identity"), change.at("ref"),
                    change.at("old_value").get<std::string>().substr(0, kShortIdLength),
                    change.at("new_value").get<std::string>().substr(0, kShortIdLength)});
  }
  console.print_result(result, format_table(rows));
}

std::string make_restoration_path(const RefOptions& options, std::optional<uint64_t> change_id) {
  return options.make_path(fmt::format("ref-restoration?ref={}{}",
                                       net::encode_url_component(options.get_full_name()),
                                       change_id ? fmt::format("&change={}", *change_id) : ""));
}

// Run again after an unknown outcome, the command would undo its own restoration. So it fixes the
// update first, and repeats that under one nonce until it has a result.
nlohmann::json send_restoration(AdminClient& client, const RefOptions& options) {
  const nlohmann::json plan = client.call("GET", make_restoration_path(options, options.change_id));
  const auto change_id = plan.at("change").get<uint64_t>();
  const std::string path = fmt::format(
      "{}&old_value={}&refs_version={}&nonce={}", make_restoration_path(options, change_id),
      net::encode_url_component(plan.at("old_value").get<std::string>()),
      plan.at("refs_version").get<uint64_t>(), generate_nonce());
  RetrySchedule schedule(
      {.max_attempt_count = kMaxRestorationAttemptCount, .first_delay = Milliseconds(200)});
  while (true) {
    try {
      return client.call("POST", schedule.is_first_attempt() ? path : path + "&repeated");
    } catch (const Error& error) {
      const bool is_transient = client::RetryPolicy::is_transient(error.get_code());
      // The conflict of a repetition is final for every copy.
      if (error.get_code() == ErrorCode::conflict ||
          (schedule.is_first_attempt() && !is_transient)) {
        throw;
      }
      if (!is_transient || !schedule.wait_for_next_attempt()) {
        throw Error(
            ErrorCode::unavailable,
            "{}\nSee 'weir admin ref log'. Without --change {}, another restore may undo this one.",
            net::make_unknown_outcome_error("the command", error).what(), change_id);
      }
    }
  }
}

void restore_ref(AdminClient& client, Console& console, const RefOptions& options) {
  const nlohmann::json result = send_restoration(client, options);
  for (const nlohmann::json& lock : result.at("changed_locked_files")) {
    spdlog::warn(
        "the restoration has changed {}, which is locked by {}. The lock stays; tell its owner, "
        "who may have to submit an edit again",
        quote_text(lock.at("path").get<std::string>()),
        escape_text(lock.at("owner").get<std::string>()));
  }
  console.print_result(result, escape_text(fmt::format("Restored {} to {}", options.get_full_name(),
                                                       result.at("new_value").get<std::string>())));
}

}  // namespace

void add_ref_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* ref = admin.add_subcommand("ref", "Protect refs, audit their updates and restore them");
  ref->require_subcommand(1);
  const auto options = std::make_shared<RefOptions>();
  const auto add_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command =
        make_action_adder(*ref, client, console, options)(name, description, action);
    command->add_option("REPOSITORY", options->repository, "The repository")->required();
    return command;
  };
  constexpr const char* kPatternHelp =
      "Branches and tags such as 'release/*', full names such as 'refs/tags/*', or HEAD";

  add_action("protect", "Refuse force-pushes, deletions and moves of tags",
             std::bind_front(call_protections, "PUT"))
      ->add_option("PATTERN", options->name, kPatternHelp)
      ->required();
  add_action("unprotect", "Remove a protection pattern",
             std::bind_front(call_protections, "DELETE"))
      ->add_option("PATTERN", options->name, kPatternHelp)
      ->required();
  add_action("protections", "List the protection patterns",
             std::bind_front(call_protections, "GET"));

  CLI::App* log = add_action("log", "List ref updates of the retention period", list_changes);
  log->add_option("REF", options->name, kPatternHelp);
  log->add_option("-n,--limit", options->limit, "The number of newest updates [50]");

  CLI::App* restore = add_action("restore", "Undo a force-push or a deletion", restore_ref);
  restore->add_option("REF", options->name, "A branch, or a full name such as refs/tags/v1")
      ->required();
  restore->add_option("--change", options->change_id,
                      "Go back to the value before this change of 'ref log' [the newest]");
}

}  // namespace weir::cli
