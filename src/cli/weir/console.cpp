#include "cli/weir/console.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "platform/process.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct ExitCode {
  int value;
  std::vector<ErrorCode> errors;
  std::string_view meaning;
};

const std::vector<ExitCode>& get_exit_codes() {
  static const std::vector<ExitCode> exit_codes = {
      {0, {}, "success"},
      {1, {ErrorCode::internal}, "internal error"},
      {2, {ErrorCode::invalid_input, ErrorCode::limit_exceeded}, "invalid argument or input"},
      {3, {ErrorCode::conflict}, "conflict with local edits, a lock or a newer ref value"},
      {4, {ErrorCode::not_found}, "unknown repository, revision, path, profile or object"},
      {5, {ErrorCode::expired}, "the retention period of an object has ended"},
      {6, {ErrorCode::unavailable, ErrorCode::overloaded}, "no node could answer; retry later"},
      {7, {ErrorCode::unauthenticated, ErrorCode::permission_denied}, "access denied"},
      {8, {ErrorCode::corruption}, "damaged data"},
      {9, {ErrorCode::io_failure}, "local I/O failure, such as a full disk"},
  };
  return exit_codes;
}

int get_exit_code(ErrorCode code) {
  const auto entry = std::ranges::find_if(get_exit_codes(), [&](const ExitCode& candidate) {
    return std::ranges::count(candidate.errors, code) > 0;
  });
  return entry == get_exit_codes().end() ? EXIT_FAILURE : entry->value;
}

// Any argument can appear in an error, and a user can pass a URL with a token as any argument.
std::string remove_url_credentials(std::string text) {
  constexpr std::string_view kSeparator = "://";
  for (size_t start = text.find(kSeparator); start != text.npos;
       start = text.find(kSeparator, start)) {
    start += kSeparator.size();
    const size_t end = text.find_first_of("/ \n", start);
    text.erase(start, std::string_view(text).substr(start, end - start).rfind('@') + 1);
  }
  return text;
}

// Git paths are bytes. Those that are not UTF-8 are printed with U+FFFD.
void print_json(const nlohmann::json& value, int indent_width) {
  fmt::print("{}\n", value.dump(indent_width, ' ', /*ensure_ascii=*/true,
                                nlohmann::json::error_handler_t::replace));
}

}  // namespace

ProgressBars& Console::get_progress() {
  if (!progress_) {
    progress_.emplace(!is_quiet && is_standard_error_terminal());
  }
  return *progress_;
}

void Console::print_result(const nlohmann::json& value, std::string_view text) {
  finish_progress();
  if (prints_json) {
    print_json(value, 2);
  } else if (!is_quiet && !text.empty()) {
    fmt::print("{}\n", escape_lines(text));
  }
}

int Console::report_error(const Error& error) {
  finish_progress();
  const std::string message = remove_url_credentials(error.what());
  fmt::print(stderr, "weir: error: {}\n", escape_lines(message));
  if (error.get_code() == ErrorCode::unauthenticated) {
    fmt::print(
        stderr,
        "Run 'weir login', set WEIR_TOKEN, or store a token with a Git credential helper.\n");
  }
  if (prints_json) {
    // One line, because it may end a stream that has one object on each line.
    print_json({{"error", {{"code", to_string(error.get_code())}, {"message", message}}}}, -1);
  }
  return get_exit_code(error.get_code());
}

void Console::finish_progress() {
  if (progress_) {
    progress_->finish();
  }
}

std::string describe_exit_codes() {
  std::string text = "Exit codes:";
  for (const ExitCode& exit_code : get_exit_codes()) {
    text += fmt::format("\n  {}  {}", exit_code.value, exit_code.meaning);
  }
  return text;
}

}  // namespace weir::cli
