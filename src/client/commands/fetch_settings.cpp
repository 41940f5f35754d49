#include "client/commands/fetch_settings.h"

#include "client/fetch/object_fetcher.h"
#include "client/workspace/history/tracking.h"

namespace weir::client {
namespace {

// remote.NAME.`key`, or else fetch.`key`.
std::optional<bool> get_fetch_flag(const LocalRepository& repository, std::string_view key) {
  const Config& config = repository.get_config();
  const auto value =
      config.get_bool(fmt::format("remote.{}.{}", repository.get_remote_name(), key));
  return value ? value : config.get_bool(fmt::format("fetch.{}", key));
}

// By default only remote-tracking refs are pruned: other destinations may hold local work.
Pruning get_pruning(const LocalRepository& repository, bool names_refs) {
  const std::optional<bool> prunes = get_fetch_flag(repository, "prune");
  if (!prunes || (*prunes && names_refs)) {
    return Pruning::tracking_refs;
  }
  if (!*prunes) {
    return Pruning::none;
  }
  return get_fetch_flag(repository, "pruneTags") == true ? Pruning::configured_refs_and_tags
                                                         : Pruning::configured_refs;
}

// Each tag would bring a shallow workspace another whole tree.
bool stores_tags(const LocalRepository& repository, bool names_refs) {
  if (get_pruning(repository, names_refs) == Pruning::configured_refs_and_tags) {
    return true;  // In Git, pruneTags is a refspec for all tags.
  }
  const std::optional<std::string> option = repository.get_remote_setting("tagOpt");
  return option ? option != "--no-tags" : names_refs || !repository.is_shallow();
}

}  // namespace

FetchRules read_fetch_rules(const LocalRepository& repository,
                            const std::optional<std::vector<std::string>>& ref_names) {
  FetchRules rules{.refspecs = read_fetch_refspecs(repository),
                   .stores_tags = stores_tags(repository, ref_names.has_value()),
                   .pruning = get_pruning(repository, ref_names.has_value()),
                   .ref_names = ref_names};
  // As in Git, naming a ref overrides its exclusion. A sync moves its branch only together with the
  // working tree.
  std::erase_if(rules.refspecs, [&](const Refspec& refspec) {
    return ref_names && (refspec.is_negative || refspec.destination.starts_with(kBranchPrefix) ||
                         kBranchPrefix.starts_with(refspec.get_destination_prefix()));
  });
  return rules;
}

void fetch_other_repositories(const LocalRepository& repository) {
  const auto run_fetch = [&](std::vector<std::string> arguments) {
    const GitResult result = try_run_git_with_token(repository, {std::move(arguments)});
    if (result.exit_code != 0) {
      throw Error(ErrorCode::unavailable, "Git cannot fetch another repository: {}",
                  result.describe_errors());
    }
  };
  const Config& config = repository.get_config();
  if (config.get_bool("fetch.all") == true) {
    std::vector<std::string> arguments = list_remote_names(config);
    std::erase_if(arguments, [&](const std::string& name) {
      return name == repository.get_remote_name() ||
             config.get_bool(fmt::format("remote.{}.skipFetchAll", name)) == true ||
             config.get_bool(fmt::format("remote.{}.skipDefaultUpdate", name)) == true;
    });
    if (!arguments.empty()) {
      arguments.insert(arguments.begin(), {"fetch", "--quiet", "--append", "--multiple", "--"});
      run_fetch(std::move(arguments));
    }
  }
  // Under the default, on-demand, `git submodule update` fetches a commit when it needs it.
  const std::string mode = config.get_string("fetch.recurseSubmodules")
                               .value_or(config.get_string("submodule.recurse").value_or("no"));
  if (try_parse_config_bool(mode) == true &&
      is_regular_file(repository.get_directory().work_tree / ".gitmodules")) {
    run_fetch({"submodule", "--quiet", "foreach", "--recursive", "git", "fetch", "--quiet"});
  }
}

}  // namespace weir::client
