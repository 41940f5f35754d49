#include "client/commands/evict.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/maintenance.h"
#include "client/commands/mounted_copies.h"
#include "client/commands/workspace_lock.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(It fetches first, and removes only blobs that the server's current refs reach.

Examples:
  weir evict --dry-run
  weir evict --checked-out --min-size 10m   also drop the second copy of large checked-out files)";

void run_evict(const client::EvictOptions& options, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher);
  client::EvictResult result = client::evict(repository, fetcher, options);
  if (!options.is_dry_run) {
    result.freed_bytes +=
        client::release_mounted_copies(repository, fetcher, options.min_blob_bytes);
  }
  const std::string blobs = fmt::format("{} ({})", format_count(result.blob_count, "blob"),
                                        format_byte_count(result.content_bytes));
  console.print_result({{"blobs", result.blob_count},
                        {"bytes", result.content_bytes},
                        {"freed_bytes", result.freed_bytes},
                        {"dry_run", options.is_dry_run}},
                       options.is_dry_run ? fmt::format("Would evict {}.", blobs)
                                          : fmt::format("Evicted {} and freed {}.", blobs,
                                                        format_byte_count(result.freed_bytes)));
}

}  // namespace

void add_evict_command(CLI::App& app, Console& console) {
  const auto options = std::make_shared<client::EvictOptions>();
  CLI::App* command =
      app.add_subcommand("evict", "Free the disk space of blobs that can be fetched again");
  command->add_flag("--checked-out", options->includes_checked_out,
                    "Also evict the stored copies of checked-out files; the files stay");
  command
      ->add_option_function<std::string>(
          "--min-size",
          [options](const std::string& text) { options->min_blob_bytes = parse_byte_count(text); },
          "Keep smaller blobs")
      ->type_name("SIZE");
  command->add_flag("-n,--dry-run", options->is_dry_run, "Only print how much would be evicted");
  command->footer(kExamples);
  command->callback([options, &console] { run_evict(*options, console); });

  app.add_subcommand(client::kMaintenanceCommand)->group("")->callback([&console] {
    client::run_detached_maintenance(console.get_progress());
  });
  app.add_subcommand(client::kPathFilterCommand)
      ->group("")
      ->callback(client::write_detached_path_filters);
}

}  // namespace weir::cli
