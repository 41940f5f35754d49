#include "client/remote_helper/messages.h"

namespace weir::client {
namespace {

constexpr size_t kMaxCauseBytes = 4 * kKibibyte;

std::string_view get_advice(ErrorCode code) {
  switch (code) {
    case ErrorCode::unavailable:
    case ErrorCode::overloaded:
      return "\nRunning the command again is safe. To work offline, run 'weir hydrate' beforehand.";
    case ErrorCode::expired:
      return "\nLocal commits and files are intact. 'weir status' names the work that rests on an "
             "expired commit; move it to a current one with 'git rebase --onto'.";
    default:
      return "";
  }
}

}  // namespace

std::pair<std::string_view, std::string_view> split_word(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  return {text.substr(0, index), index == std::string_view::npos ? "" : text.substr(index + 1)};
}

std::string describe_failure(const Error& error) {
  return fmt::format("{}{}", std::string_view(error.what()).substr(0, kMaxCauseBytes),
                     get_advice(error.get_code()));
}

}  // namespace weir::client
