// A stand-in for the sh.exe of Git for Windows, whose runtime does not start under Wine. Git needs
// one for credential helpers, filter drivers and hooks.
//
// It runs `sh -c COMMANDS [NAME [ARGUMENT...]]`. It knows quotation marks, "$@", "$WEIR_WORK_TREE",
// `;`, `>&2`, `cd`, `exec` and `export`. A program that is a script has commands on its last line.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <windows.h>

#include "platform/child_process.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir {
namespace {

std::vector<std::string> split_words(std::string_view command) {
  std::vector<std::string> words;
  bool is_in_word = false;
  char quote = '\0';
  for (const char character : command) {
    if (quote == '\0' && character == ' ') {
      is_in_word = false;
      continue;
    }
    if (!std::exchange(is_in_word, true)) {
      words.emplace_back();
    }
    if (quote == '\0' ? character == '"' || character == '\'' : character == quote) {
      quote = quote == '\0' ? character : '\0';
    } else {
      words.back() += character;
    }
  }
  return words;
}

int run_commands(std::string_view commands, std::span<const std::string> arguments);

int run_command(std::string_view command, std::span<const std::string> arguments) {
  ProcessOptions options;
  for (const std::string& word : split_words(command)) {
    if (word == "$@") {
      options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
    } else if (word == ">&2") {
      ::SetStdHandle(STD_OUTPUT_HANDLE, ::GetStdHandle(STD_ERROR_HANDLE));
    } else if (word != "exec") {
      options.arguments.push_back(word);
    }
  }
  if (options.arguments.at(0) == "cd") {
    return change_directory(options.arguments.at(1)).value();
  }
  if (options.arguments.at(0) == "export") {
    return ::_putenv(options.arguments.at(1).c_str());
  }
  const Path program = options.arguments.at(0);
  const Bytes script = program.has_parent_path() ? read_file_if_exists(program).value_or("") : "";
  return script.starts_with("#!") ? run_commands(split_trimmed_lines(script).back(),
                                                 std::span(options.arguments).subspan(1))
                                  : ChildProcess(options).wait_for_exit().code;
}

int run_commands(std::string_view commands, std::span<const std::string> arguments) {
  const std::string text = absl::StrReplaceAll(
      std::string(commands),
      {{"$WEIR_WORK_TREE", find_environment_variable("WEIR_WORK_TREE").value_or("")}});
  int code = 0;
  for (const std::string& command : std::vector<std::string>(absl::StrSplit(text, ';'))) {
    code = code == 0 ? run_command(command, arguments) : code;
  }
  return code;
}

}  // namespace
}  // namespace weir

int main(int argument_count, char** arguments) {
  constexpr int kFailureCode = 127;
  const std::vector<std::string> words(arguments, arguments + argument_count);
  try {
    return words.at(1) == "-c"
               ? weir::run_commands(words.at(2),
                                    std::span(words).subspan(std::min(argument_count, 4)))
               : weir::run_command("$@", std::span(words).subspan(1));
  } catch (const std::exception& error) {
    fmt::print(stderr, "sh: {}\n", error.what());
    return kFailureCode;
  }
}
