#include "client/commands/agent_clone.h"

#include "util/text.h"

namespace weir::client {
namespace {

// Longer than the reboot of a majority of the voters.
constexpr std::string_view kRetryTimeout = "30m";

}  // namespace

void apply_agent_defaults(const AgentOverrides& overrides, const Config& user_config,
                          CloneOptions& options) {
  const auto add_setting = [&](const char* key, const auto& chosen, const auto& default_value) {
    if (chosen) {
      options.settings.push_back({key, {fmt::to_string(*chosen)}});
    } else if (!user_config.get_string(key)) {
      options.settings.push_back({key, {fmt::to_string(default_value)}});
    }
  };
  if (overrides.retry_timeout) {
    parse_duration(*overrides.retry_timeout);
  }
  add_setting("index.sparse", options.has_sparse_index, true);
  add_setting("weir.keepBlobs", overrides.keeps_blobs, false);
  add_setting("weir.retryTimeout", overrides.retry_timeout, kRetryTimeout);
  if (options.is_virtual) {
    add_setting("weir.trackOpens", std::optional<bool>(), false);
  }

  const bool has_sparse_index =
      options.has_sparse_index.value_or(user_config.get_bool("index.sparse").value_or(true));
  const bool follows_refs =
      !options.follow_patterns.empty() || !user_config.get_all("weir.follow").empty();
  // A sync takes trees from its follower only if it needs all of them.
  const bool is_whole_tree = options.selection.directories.is_full();
  const bool needs_all_trees = !has_sparse_index || (follows_refs && is_whole_tree);
  options.filter = overrides.filter.value_or(needs_all_trees ? "blob:none" : "tree:0");
  options.depth = overrides.depth.value_or(1);
}

}  // namespace weir::client
