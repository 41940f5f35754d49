#include "client/store/hooks.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "platform/permissions.h"
#include "platform/process.h"

namespace weir::client {

Hooks::Hooks(const GitDirectory& directory, const Config& config)
    : directory_(directory),
      hooks_directory_(directory.work_tree /
                       config.get_path("core.hookspath").value_or(directory.common_dir / "hooks")) {
  for (auto& [key, value] : config.list("hook.")) {
    if (key.ends_with(".event")) {
      configured_events_.push_back(std::move(value));
    }
  }
}

bool Hooks::contains(std::string_view name) const {
  return std::ranges::count(configured_events_, name) > 0 || has_file(name);
}

bool Hooks::has_file(std::string_view name) const {
  return !hooks_directory_.empty() && is_runnable(hooks_directory_ / name);
}

std::vector<std::string> Hooks::make_git_arguments(std::string_view name,
                                                   const std::vector<std::string>& arguments,
                                                   const Path& input_path) const {
  // `git hook run` passes input on only from 2.40. An alias for the hook's file runs it in Git's
  // environment on every version. A Git without `hook list` ignores configured hooks.
  std::vector<std::string> git_arguments;
  if (std::ranges::count(configured_events_, name) > 0 &&
      try_run_git(directory_, {{"hook", "list", std::string(name)}}).exit_code == 0) {
    git_arguments = {"hook", "run", "--ignore-missing", std::string(name), "--"};
    if (!input_path.empty()) {
      git_arguments.insert(git_arguments.begin() + 2, "--to-stdin=" + input_path.string());
    }
  } else if (has_file(name)) {
    git_arguments = {"-c", "alias.weir-hook=!exec >&2", "weir-hook", hooks_directory_ / name};
  } else {
    return {};
  }
  std::ranges::copy(arguments, std::back_inserter(git_arguments));
  return git_arguments;
}

int Hooks::run(std::string_view name, const std::vector<std::string>& arguments,
               ByteView input) const {
  if (!contains(name)) {
    return 0;
  }
  const File input_file = File::create_in_memory("the input of a hook");
  input_file.write_at(0, input);
  GitCommand command{
      .arguments = make_git_arguments(name, arguments, get_path_for_descendants(input_file)),
      .input = input,
      .shows_errors = true};
  if (command.arguments.empty()) {
    return 0;
  }
  // As Git does, it sets GIT_DIR only where it must, so that a hook can use another repository.
  const bool is_default_layout = directory_.git_dir == directory_.work_tree / ".git";
  if (is_default_layout) {
    command.added_environment = {"GIT_DIR", "GIT_WORK_TREE"};
  }
  return (is_default_layout ? try_run_git(directory_.work_tree, command)
                            : try_run_git(directory_, command))
      .exit_code;
}

std::vector<std::string> list_hook_disabling_options(
    std::initializer_list<std::string_view> events) {
  std::vector<std::string> options;
  for (const std::string_view event : events) {
    options.insert(options.end(), {"-c", fmt::format("hook.{}.enabled=false", event)});
  }
  return options;
}

}  // namespace weir::client
