#include "client/store/git_command.h"

#include <algorithm>
#include <array>

#include "platform/child_process.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

Bytes take_output(GitResult result, const GitCommand& command) {
  if (result.exit_code == 0) {
    return std::move(result.output);
  }
  const auto name = std::ranges::find_if(command.arguments, [](const std::string& argument) {
    return !argument.starts_with('-') && argument.find('=') == std::string::npos;
  });
  throw Error(ErrorCode::invalid_input, "'git {}' exited with status {}{}{}",
              name == command.arguments.end() ? "" : *name, result.exit_code,
              result.error_output.empty() ? "" : ": ", result.describe_errors());
}

}  // namespace

std::string GitResult::describe_errors() const {
  return escape_lines(error_output.substr(0, error_output.find_last_not_of('\n') + 1));
}

bool GitResult::reports_full_disk() const {
  return std::ranges::any_of(
      std::array{": No space left on device", ": Disk quota exceeded", ". Out of diskspace"},
      [this](const char* text) { return error_output.find(text) != Bytes::npos; });
}

GitResult try_run_git(const Path& directory, const GitCommand& command) {
  const File error_file = File::create_in_memory("Git's messages");
  ProcessOptions options{
      .arguments = {"git"},
      .added_environment = command.added_environment,
      .directory = directory,
      .output_descriptor =
          command.output_file != nullptr ? command.output_file->get_descriptor() : -1,
      .error_descriptor = command.shows_errors ? -1 : error_file.get_descriptor()};
  std::ranges::copy(command.arguments, std::back_inserter(options.arguments));
  try {
    ProcessResult result = run_process(std::move(options), command.input);
    return {result.exit.code, std::move(result.output), Bytes(MappedFile(error_file).get_data())};
  } catch (const Error& error) {
    throw Error(ErrorCode::invalid_input, "{}; weir needs Git in PATH", error.what());
  }
}

GitResult try_run_git(const GitDirectory& directory, const GitCommand& command) {
  directory.check_not_moved();
  GitCommand bound = command;
  bound.arguments.insert(bound.arguments.begin(), directory.global_options.begin(),
                         directory.global_options.end());
  std::ranges::copy(directory.added_environment, std::back_inserter(bound.added_environment));
  bound.added_environment.push_back("GIT_DIR=" + directory.git_dir.string());
  // They would change the meaning of the command's own pathspecs.
  for (const char* mode : {"LITERAL", "GLOB", "NOGLOB", "ICASE"}) {
    bound.added_environment.push_back(fmt::format("GIT_{}_PATHSPECS", mode));
  }
  const auto sets_index = [](const std::string& text) {
    return text.starts_with("GIT_INDEX_FILE");
  };
  if (!directory.uses_index_variable && std::ranges::none_of(bound.added_environment, sets_index)) {
    bound.added_environment.emplace_back("GIT_INDEX_FILE");
  }
  if (!directory.work_tree.empty()) {
    bound.added_environment.push_back("GIT_WORK_TREE=" + directory.work_tree.string());
  }
  return try_run_git(directory.work_tree, bound);
}

Bytes run_git(const Path& directory, const GitCommand& command) {
  return take_output(try_run_git(directory, command), command);
}

Bytes run_git(const GitDirectory& directory, const GitCommand& command) {
  return take_output(try_run_git(directory, command), command);
}

}  // namespace weir::client
