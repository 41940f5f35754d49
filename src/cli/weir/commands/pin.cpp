#include "client/commands/pin.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/workspace_lock.h"
#include "client/store/paths.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(A pin lasts one retention period. Every fetch renews those that local work needs.

Examples:
  weir pin                     pin what local work rests on, such as a force-pushed commit
  weir pin origin/experiment   keep this commit even if the branch is deleted
  weir pin --remove 3b18e512)";

struct Arguments {
  std::vector<std::string> revisions;
  bool removes_pins = false;
};

std::vector<std::string> to_hex(const std::vector<git::ObjectId>& ids) {
  std::vector<std::string> texts(ids.size());
  std::ranges::transform(ids, texts.begin(), &git::ObjectId::to_hex);
  return texts;
}

void run_pin(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher);
  if (arguments.removes_pins) {
    const std::vector<std::string> commits =
        to_hex(client::unpin(repository, fetcher, arguments.revisions));
    console.print_result({{"unpinned", commits}}, "No longer pinned:" + format_list(commits));
    return;
  }
  const client::PinResult result = client::pin(repository, fetcher, arguments.revisions);
  const std::vector<std::string> commits = to_hex(result.ids);
  console.print_result(
      {{"pinned", commits},
       {"expiry_time", commits.empty() ? nullptr : nlohmann::json(result.expiry_time)}},
      commits.empty()
          ? "Nothing needs a pin: the server's refs reach every commit that local work rests on."
          : fmt::format("Pinned until {}:{}", format_time(result.expiry_time),
                        format_list(commits)));
}

}  // namespace

void add_pin_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("pin", "Make the server keep commits that no branch reaches");
  CLI::Option* revisions =
      command->add_option("revisions", arguments->revisions, "Default: what local work rests on");
  command
      ->add_flag("--remove", arguments->removes_pins, "Free their quota, and let the pins expire")
      ->needs(revisions);
  command->footer(kExamples);
  command->callback([arguments, &console] { run_pin(*arguments, console); });
}

}  // namespace weir::cli
