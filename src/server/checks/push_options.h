#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace weir::server {

// The values of `git push --push-option`.
struct ParsedPushOptions {
  bool unlocks_edited_files = false;        // unlock
  std::vector<std::string> unlocked_paths;  // unlock=PATH
  bool is_import = false;                   // import
  bool reapplies_commits = false;           // reapply
  bool reports_landed_id = false;           // wire::kReportLandingOption
  std::vector<std::string> kept_paths;      // wire::kKeepLockOptionPrefix
  std::vector<uint64_t> cancelled_nonces;   // wire::kCancelOptionPrefix
  std::vector<std::string> ignored_options;
};

// Throws invalid_input for an option that looks like a misspelling. Others may be meant for another
// server, since push.pushOption applies to every remote.
ParsedPushOptions parse_push_options(std::span<const std::string> options);

}  // namespace weir::server
