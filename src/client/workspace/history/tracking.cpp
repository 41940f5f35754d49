#include "client/workspace/history/tracking.h"

#include "client/store/git_command.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

std::string get_branch_key(std::string_view branch, std::string_view name) {
  return fmt::format("branch.{}.{}", branch.substr(kBranchPrefix.size()), name);
}

}  // namespace

std::vector<Refspec> read_fetch_refspecs(const LocalRepository& repository) {
  std::vector<Refspec> refspecs;
  const std::string key = fmt::format("remote.{}.fetch", repository.get_remote_name());
  for (const std::string& text : repository.get_config().get_all(key)) {
    refspecs.push_back(Refspec::parse(text));
  }
  return refspecs;
}

std::vector<Refspec> read_refspecs(const LocalRepository& repository) {
  std::vector<Refspec> refspecs = read_fetch_refspecs(repository);
  std::erase_if(refspecs, [](const Refspec& refspec) {
    return !refspec.destination.starts_with("refs/remotes/");
  });
  return refspecs;
}

std::optional<std::string> find_tracking_ref(const std::vector<Refspec>& refspecs,
                                             std::string_view remote_name) {
  for (const Refspec& refspec : refspecs) {
    if (std::optional<std::string> local_name = refspec.map_to_local(remote_name)) {
      return local_name;
    }
  }
  return std::nullopt;
}

void check_not_tracking_name(std::string_view name, std::string_view remote_name) {
  if (name.starts_with(fmt::format("{}/", remote_name))) {
    throw Error(
        ErrorCode::invalid_input,
        "{} is a local name for the remote's {}; pass that, or {} for a branch of this name",
        quote_text(name), quote_text(name.substr(remote_name.size() + 1)),
        quote_text(fmt::format("{}{}", kBranchPrefix, name)));
  }
}

std::optional<std::string> get_branch_setting(const LocalRepository& repository,
                                              std::string_view branch, std::string_view key) {
  return repository.get_config().get_string(get_branch_key(branch, key));
}

std::optional<std::string> find_upstream(const LocalRepository& repository,
                                         std::string_view branch) {
  const std::optional<std::string> remote = get_branch_setting(repository, branch, "remote");
  if (remote && remote != repository.get_remote_name()) {
    return std::nullopt;
  }
  const std::string name =
      get_branch_setting(repository, branch, "merge").value_or(std::string(branch));
  return name.starts_with("refs/") ? name : std::string(kBranchPrefix) + name;
}

std::optional<git::ObjectId> resolve_upstream(const LocalRepository& repository,
                                              std::string_view branch) {
  if (const std::optional<std::string> upstream = find_upstream(repository, branch)) {
    const auto tracking_ref = find_tracking_ref(read_refspecs(repository), *upstream);
    return tracking_ref ? repository.get_refs().resolve(*tracking_ref) : std::nullopt;
  }
  const Bytes output = run_git(repository.get_directory(),
                               {{"for-each-ref", "--format=%(upstream)", std::string(branch)}});
  return repository.get_refs().resolve(output.substr(0, output.find('\n')));
}

std::vector<ConfigChange> get_upstream_settings(const Config& config,
                                                const std::string& remote_name,
                                                const std::string& branch) {
  std::vector<ConfigChange> settings = {{get_branch_key(branch, "remote"), {remote_name}},
                                        {get_branch_key(branch, "merge"), {branch}}};
  const std::optional<std::string> rebase = config.get_string("branch.autoSetupRebase");
  if (rebase == "remote" || rebase == "always") {
    settings.push_back({get_branch_key(branch, "rebase"), {"true"}});
  }
  return settings;
}

}  // namespace weir::client
