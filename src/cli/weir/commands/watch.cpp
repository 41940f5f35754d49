#include "client/transport/watch.h"

#include <nlohmann/json.hpp>

#include "cli/weir/commands.h"
#include "client/fetch/object_fetcher.h"
#include "git/attributes/conversion.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(Each line is POSITION REF OLD NEW IDENTITY, or with --json one object.

Examples:
  weir watch main 'release/*'
  weir watch --url https://weir.example.com:7443/game.git --from 48211 --count 1)";

struct Arguments {
  std::vector<std::string> patterns;
  std::optional<std::string> url;
  std::optional<uint64_t> position;
  std::optional<Path> position_file;
  uint64_t remaining_count = UINT64_MAX;
};

std::optional<uint64_t> read_position_file(const Path& path) {
  const std::optional<Bytes> content = read_file_if_exists(path);
  if (!content) {
    return std::nullopt;
  }
  const Bytes text = git::decode_user_text(*content);
  const std::vector<std::string_view> lines = split_trimmed_lines(text);
  const std::optional<uint64_t> position = lines.empty() ? std::nullopt : parse_unsigned(lines[0]);
  if (!position) {
    throw Error(ErrorCode::invalid_input, "{} does not start with a position",
                quote_text(path.string()));
  }
  return position;
}

std::string format_event(const client::RefEvent& event, bool is_json) {
  if (!is_json) {
    return fmt::format("{} {} {} {} {}", event.position, escape_text(event.ref), event.old_id,
                       event.new_id, escape_text(event.identity));
  }
  return nlohmann::json({{"position", event.position},
                         {"ref", event.ref},
                         {"old", event.old_id.to_hex()},
                         {"new", event.new_id.to_hex()},
                         {"identity", event.identity},
                         {"unix_time", event.unix_time}})
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void print_events(client::Remote& remote, Arguments& arguments, Console& console) {
  std::optional<uint64_t> saved_position =
      arguments.position_file ? read_position_file(*arguments.position_file) : std::nullopt;
  const auto handle_events = [&](std::span<const client::RefEvent> events, uint64_t position) {
    if (events.size() > arguments.remaining_count) {
      events = events.first(arguments.remaining_count);
      position = events.back().position;
    }
    for (const client::RefEvent& event : events) {
      fmt::print("{}\n", format_event(event, console.prints_json));
    }
    if (std::fflush(stdout) != 0) {
      throw_system_error("write", "standard output");
    }
    if (arguments.position_file && std::exchange(saved_position, position) != position) {
      write_file_atomically(absolute(*arguments.position_file), fmt::format("{}\n", position));
    }
    arguments.remaining_count -= events.size();
    return arguments.remaining_count > 0;
  };
  client::watch_refs(remote, console.get_progress(), arguments.patterns,
                     saved_position ? saved_position : arguments.position, handle_events);
}

void run_watch(Arguments& arguments, Console& console) {
  if (arguments.url) {
    client::Remote remote(
        *arguments.url, client::load_remote_options(*arguments.url, client::Config::load_global()));
    print_events(remote, arguments, console);
    return;
  }
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  print_events(fetcher.get_remote(), arguments, console);
}

}  // namespace

void add_watch_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("watch", "Print ref updates as they commit, in order");
  command->add_option("ref", arguments->patterns, "Branches, tags, refs or globs; default: all");
  command->add_option("--url", arguments->url, "The repository; default: the workspace's remote");
  command->add_option("--from", arguments->position,
                      "Start after this position, or with 0 at the oldest update; default: now");
  command
      ->add_option("--position-file", arguments->position_file,
                   "Keep the position here. If the file exists, start from it")
      ->type_name("FILE");
  command->add_option("-n,--count", arguments->remaining_count, "Exit after this many updates")
      ->check(CLI::PositiveNumber);
  command->footer(kExamples);
  command->callback([arguments, &console] { run_watch(*arguments, console); });
}

}  // namespace weir::cli
