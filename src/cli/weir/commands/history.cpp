#include "client/commands/history.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include "cli/weir/commands.h"
#include "platform/process.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::cli {
namespace {

using nlohmann::json;

constexpr char kLogExamples[] = R"(With --json, each line is one commit.

Examples:
  weir log art/hero.psd
  weir log -n 20 --revision release/2.1 src/render)";

constexpr char kBlameExamples[] = R"(Examples:
  weir blame src/main.cpp
  weir blame --revision v2.1 src/main.cpp)";

struct Arguments {
  client::HistoryQuery query;
  std::optional<Path> path;
  client::PathLogOptions log;
};

client::HistoryQuery make_query(const client::LocalRepository& repository,
                                const Arguments& arguments) {
  return {arguments.query.revision,
          arguments.path ? repository.get_relative_path(get_current_directory() / *arguments.path)
                         : ""};
}

std::string get_text(const json& value, std::string_view name) {
  return escape_text(get_json_string(value, name));
}

// A shallow workspace cannot resolve the abbreviated id of a commit that it lacks.
size_t choose_id_length(const client::LocalRepository& repository) {
  return repository.is_shallow() ? std::string::npos : 12;
}

// Returns the id, the date in UTC and the author.
std::string format_commit(std::string_view id, const json& commit) {
  const json& author = commit.at("author");
  const absl::Time time = absl::FromUnixSeconds(author.at("unix_time").get<int64_t>());
  return fmt::format("{} {} {:<16}", escape_text(id),
                     absl::FormatTime("%Y-%m-%d", time, absl::UTCTimeZone()),
                     get_text(author, "name"));
}

std::string format_log_entry(const json& item, size_t id_length) {
  const std::string message = get_json_string(item, "message");
  const std::string change = get_text(item, "change");
  const std::string old_path = get_text(item, "old_path");
  const std::string note = !old_path.empty()      ? fmt::format("{} from {}", change, old_path)
                           : change == "modified" ? ""
                                                  : change;
  return fmt::format("{} {}{}",
                     format_commit(get_json_string(item, "id").substr(0, id_length), item),
                     escape_text(message.substr(0, message.find('\n'))),
                     note.empty() ? "" : fmt::format(" ({})", note));
}

std::string encode_json(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

void run_log(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const size_t id_length = choose_id_length(repository);
  File output = open_standard_output();
  const auto print_page = [&](const json& items) {
    std::string text;
    for (const json& item : items) {
      text += (console.prints_json ? encode_json(item) : format_log_entry(item, id_length)) + '\n';
    }
    output.write(text);
  };
  client::read_log(repository, fetcher, make_query(repository, arguments), arguments.log,
                   print_page);
}

std::string format_blame(const client::Blame& blame, size_t id_length) {
  const std::vector<std::string> lines = absl::StrSplit(blame.text, '\n');
  const size_t number_width = std::to_string(lines.size()).size();
  std::string text;
  size_t line_index = 0;
  for (const json& range : blame.description.at("ranges")) {
    const std::string id = get_json_string(range, "commit");
    const std::string commit =
        format_commit(id.substr(0, id_length), blame.description.at("commits").at(id));
    for (const size_t end = line_index + range.at("count").get<size_t>(); line_index < end;) {
      std::string_view line = lines.at(line_index++);
      line.remove_suffix(line.ends_with('\r') ? 1 : 0);
      text += fmt::format("{} {:>{}}) {}\n", commit, line_index, number_width, escape_lines(line));
    }
  }
  return text;
}

void run_blame(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::Blame blame =
      client::read_blame(repository, fetcher, make_query(repository, arguments));
  open_standard_output().write(console.prints_json
                                   ? encode_json(blame.description) + '\n'
                                   : format_blame(blame, choose_id_length(repository)));
}

void add_revision_option(CLI::App& command, Arguments& arguments) {
  command.add_option("-r,--revision", arguments.query.revision,
                     "Start at this commit, branch or tag; default: HEAD");
}

}  // namespace

void add_history_commands(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* log = app.add_subcommand("log", "List the commits that changed a file or a directory");
  log->add_option("path", arguments->path, "It may be deleted, or outside the profile");
  add_revision_option(*log, *arguments);
  log->add_option("-n,--max-count", arguments->log.max_commit_count, "List at most this many")
      ->check(CLI::Range(uint64_t{1}, UINT64_MAX));
  log->add_flag_callback(
      "--no-follow", [arguments] { arguments->log.follows_renames = false; },
      "Stop at a rename, and list the merges that changed the file");
  log->footer(kLogExamples);
  log->callback([arguments, &console] { run_log(*arguments, console); });

  CLI::App* blame = app.add_subcommand("blame", "Show the commit that introduced each line");
  blame->add_option("path", arguments->path, "A text file")->required();
  add_revision_option(*blame, *arguments);
  blame->footer(kBlameExamples);
  blame->callback([arguments, &console] { run_blame(*arguments, console); });
}

}  // namespace weir::cli
