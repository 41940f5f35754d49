#include "server/checks/push_options.h"

#include "util/error.h"
#include "util/suggestion.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::server {

ParsedPushOptions parse_push_options(std::span<const std::string> options) {
  constexpr std::string_view kUnlockPathPrefix = "unlock=";
  ParsedPushOptions result;
  for (const std::string& option : options) {
    if (option == "unlock") {
      result.unlocks_edited_files = true;
    } else if (option.starts_with(kUnlockPathPrefix)) {
      result.unlocked_paths.push_back(option.substr(kUnlockPathPrefix.size()));
    } else if (option.starts_with(wire::kKeepLockOptionPrefix)) {
      result.kept_paths.push_back(option.substr(wire::kKeepLockOptionPrefix.size()));
    } else if (option.starts_with(wire::kCancelOptionPrefix)) {
      const auto nonce = parse_unsigned(option.substr(wire::kCancelOptionPrefix.size()));
      if (!nonce) {
        throw Error(ErrorCode::invalid_input, "push option {} has no nonce", quote_text(option));
      }
      result.cancelled_nonces.push_back(*nonce);
    } else if (option == "import") {
      result.is_import = true;
    } else if (option == wire::kReapplyOption) {
      result.reapplies_commits = true;
    } else if (option == wire::kReportLandingOption) {
      result.reports_landed_id = true;
    } else if (const std::string suggestion =
                   suggest_name(option.substr(0, option.find_first_of("=-_: ")),
                                {"unlock", "import", std::string(wire::kReapplyOption)});
               !suggestion.empty()) {
      throw Error(ErrorCode::invalid_input, "unknown push option {}{}", quote_text(option),
                  suggestion);
    } else {
      result.ignored_options.push_back(option);
    }
  }
  return result;
}

}  // namespace weir::server
