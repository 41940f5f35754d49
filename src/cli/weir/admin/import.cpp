#include "cli/weir/admin/subcommands.h"
#include "client/fetch/object_fetcher.h"
#include "client/import/repository_import.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct ImportArguments {
  std::string source_path;
  std::string name;
  client::ImportOptions options;
};

void run_import(AdminClient& client, Console& console, const ImportArguments& arguments) {
  if (client.url.empty()) {
    throw Error(ErrorCode::invalid_input, "--url or WEIR_URL is required");
  }
  const client::SourceRepository source(arguments.source_path);
  const std::string url = fmt::format(
      "{}/{}.git", client.url.substr(0, client.url.find_last_not_of('/') + 1), arguments.name);
  client::Remote remote(url, client::load_remote_options(url, client::Config::load_global()));
  const client::ImportResult result =
      import_repository(source, remote, console.get_progress(), arguments.options);
  console.print_result(
      {{"changed_refs", result.changed_ref_count}, {"sent_bytes", result.sent_bytes}},
      fmt::format("Imported {} refs; sent {}", result.changed_ref_count,
                  format_byte_count(result.sent_bytes)));
}

}  // namespace

void add_import_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App* command = make_action_adder(admin, client, console, arguments)(
      "import", "Copy a Git repository into the cluster; run it again to continue", run_import);
  command->add_option("MIRROR", arguments->source_path, "A local clone, as from git clone --mirror")
      ->required();
  command->add_option("NAME", arguments->name, "The repository, which must exist")->required();
  command->add_option("--jobs", arguments->options.job_count, "Parallel pushes of large files [8]")
      ->check(CLI::Range(1, 256));
  command
      ->add_option("--commits-per-step", arguments->options.commits_per_step,
                   "The most commits in one push [100000]")
      ->check(CLI::Range(1, 100'000'000));
  command->add_flag("--mirror", arguments->options.is_mirror,
                    "Also rewind, move and delete refs, so that all are those of MIRROR");
}

}  // namespace weir::cli
