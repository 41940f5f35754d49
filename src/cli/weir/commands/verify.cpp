#include "client/commands/verify.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/clean_check.h"
#include "client/commands/workspace_lock.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(It first completes an interrupted checkout. It exits with 8 if anything is damaged.

Example:
  weir sync "$COMMIT" && weir verify --clean)";

void run_verify(bool requires_clean, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher);
  auto [object_count, changes] = client::verify(repository, fetcher);
  if (requires_clean) {
    client::check_clean(repository, fetcher, changes);
  } else {
    client::add_changed_submodules(repository, changes);
  }
  nlohmann::json value = to_json(repository.read_head());
  value.update(
      {{"objects", object_count}, {"files", changes.file_count}, {"changes", to_json(changes)}});
  console.print_result(
      value,
      fmt::format("Verified {} and {}. {}", format_count(object_count, "object"),
                  format_count(changes.file_count, "file"), describe_local_changes(changes)));
}

}  // namespace

void add_verify_command(CLI::App& app, Console& console) {
  const auto requires_clean = std::make_shared<bool>(false);
  CLI::App* command = app.add_subcommand(
      "verify", "Check every stored object and checked-out file against its hash");
  command->add_flag(
      "--clean", *requires_clean,
      "Also fail unless the working tree, with its submodules, is exactly that of HEAD");
  command->footer(kExamples);
  command->callback([requires_clean, &console] { run_verify(*requires_clean, console); });
}

}  // namespace weir::cli
