#include "client/commands/push.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/fetch/object_fetcher.h"
#include "client/remote_helper/setup.h"
#include "client/store/git_command.h"
#include "client/workspace/history/tracking.h"
#include "net/address.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// A refspec from the command line.
struct PushRefspec {
  std::string text;
  std::string source;       // Empty for a deletion.
  std::string destination;  // Empty if Git is to derive it from the source.
};

std::string choose_push_remote(const LocalRepository& repository) {
  const std::optional<std::string> branch = repository.read_head().branch;
  const auto get_setting = [&](std::string_view key) {
    return branch ? get_branch_setting(repository, *branch, key) : std::nullopt;
  };
  for (const auto& name :
       {get_setting("pushRemote"), repository.get_config().get_string("remote.pushDefault"),
        get_setting("remote")}) {
    if (name) {
      return *name;
    }
  }
  return repository.get_remote_name();
}

// Returns nullopt if `source` is a revision that is not a ref.
std::optional<std::string> find_source_ref(const LocalRepository& repository,
                                           const std::string& source) {
  if (source == "HEAD" || source == "@") {
    return repository.read_head().branch;
  }
  for (const std::string& name : expand_ref_name(source)) {
    if (repository.get_refs().resolve(name)) {
      return repository.get_refs().read_symbolic(name).value_or(name);
    }
  }
  return std::nullopt;
}

// A clone by stock Git has no helper configured.
std::vector<std::string> list_helper_options(const LocalRepository& repository,
                                             const std::string& remote) {
  std::vector<std::string> arguments;
  if (remote == repository.get_remote_name() && !repository.get_remote_setting("vcs") &&
      repository.get_remote_url().starts_with("http")) {
    for (const ConfigChange& setting : get_workspace_settings(repository.get_config(), remote)) {
      arguments.insert(arguments.end(), {"-c", setting.key + '=' + setting.values.front()});
    }
  }
  return arguments;
}

// True also if the remote does not answer. The push then reports the cause.
bool may_have_tag(const LocalRepository& repository, const std::string& remote,
                  const std::string& name) {
  constexpr int kNoMatchExitCode = 2;
  GitCommand command{list_helper_options(repository, remote)};
  const std::vector<std::string> push_urls =
      repository.get_config().get_all(fmt::format("remote.{}.pushurl", remote));
  command.arguments.insert(command.arguments.end(), {"ls-remote", "--exit-code", "--tags", "--",
                                                     push_urls.empty() ? remote : push_urls.front(),
                                                     std::string(kTagPrefix) + name});
  return try_run_git_with_token(repository, command).exit_code != kNoMatchExitCode;
}

PushRefspec parse_refspec(const LocalRepository& repository, const std::string& remote,
                          const std::string& text, bool deletes) {
  if (deletes) {
    return {.text = text, .destination = text};
  }
  if (text.find("://") != std::string::npos) {
    throw Error(ErrorCode::invalid_input, "{} is a URL; give the name of a remote",
                quote_text(net::strip_credentials(text)));
  }
  const size_t start = text.starts_with('+') ? 1 : 0;
  const size_t colon = text.rfind(':');
  PushRefspec refspec{text, text.substr(start, colon - start),
                      colon == std::string::npos ? "" : text.substr(colon + 1)};
  if (refspec.source.empty() || text.find_first_of("*^") == 0 || text.find('*') != text.npos ||
      find_source_ref(repository, refspec.source)) {
    return refspec;
  }
  if (try_run_git(repository.get_directory(),
                  {{"rev-parse", "--quiet", "--verify", "--end-of-options", refspec.source}})
          .exit_code != 0) {
    throw Error(ErrorCode::not_found, "there is no branch, tag or commit {}",
                quote_text(refspec.source));
  }
  if (refspec.destination.empty()) {
    throw Error(ErrorCode::invalid_input, "{} is not a branch or a tag; push it as {}:BRANCH",
                quote_text(refspec.source), escape_text(refspec.source));
  }
  // Git refuses to guess the kind of a new ref whose source is no ref.
  if (!refspec.destination.starts_with("refs/") &&
      !may_have_tag(repository, remote, refspec.destination)) {
    refspec.text.insert(colon + 1, kBranchPrefix);
  }
  return refspec;
}

// Returns a superset of the remote's refs that the push depends on, so that its cost does not grow
// with the number of refs, or nothing if any ref may matter.
std::vector<std::string> list_ref_prefixes(const LocalRepository& repository,
                                           const std::string& remote,
                                           std::vector<PushRefspec> refspecs) {
  const Config& config = repository.get_config();
  if (config.get_string(fmt::format("remote.{}.push", remote)) ||
      config.get_bool(fmt::format("remote.{}.mirror", remote)) == true ||
      config.get_bool("push.followTags") == true ||
      config.get_string("push.default") == "matching") {
    return {};
  }
  if (refspecs.empty()) {
    refspecs.push_back({"HEAD", "HEAD"});
  }
  std::vector<std::string> prefixes;
  for (const PushRefspec& refspec : refspecs) {
    if (refspec.text.find('*') != std::string::npos || refspec.text.ends_with(':')) {
      return {};
    }
    std::ranges::move(expand_ref_name(refspec.destination), std::back_inserter(prefixes));
    if (const std::optional<std::string> name = find_source_ref(repository, refspec.source)) {
      prefixes.push_back(*name);
      if (name->starts_with(kBranchPrefix)) {
        prefixes.push_back(get_branch_setting(repository, *name, "merge").value_or(*name));
      }
    }
  }
  return prefixes.size() > wire::kMaxRefPrefixes ? std::vector<std::string>() : prefixes;
}

std::vector<std::string> list_git_options(const LocalRepository& repository,
                                          const std::string& remote, const PushCommand& command) {
  std::vector<std::string> arguments = list_helper_options(repository, remote);
  if (!repository.get_config().get_string("push.default")) {
    arguments.insert(arguments.end(), {"-c", "push.default=current"});
  }
  arguments.insert(arguments.end(), {"push", "--porcelain"});
  for (const auto& [is_set, option] : {std::pair(command.deletes, "--delete"),
                                       {command.is_forced, "--force"},
                                       {command.has_lease, "--force-with-lease"},
                                       {command.sets_upstream, "--set-upstream"},
                                       {command.skips_hook, "--no-verify"},
                                       {command.skips_tags, "--no-follow-tags"},
                                       {!command.shows_progress, "--no-progress"},
                                       {command.options.is_atomic, "--atomic"}}) {
    if (is_set) {
      arguments.emplace_back(option);
    }
  }
  if (command.always_sends_refs &&
      repository.get_config().get_string("push.recurseSubmodules") == "only") {
    arguments.emplace_back("--recurse-submodules=check");
  }
  for (const std::string& option : command.options.server_options) {
    arguments.push_back("--push-option=" + option);
  }
  return arguments;
}

// `summary` is such as "[rejected] (fetch first)".
std::string explain_rejection(std::string_view summary) {
  const size_t start = summary.find('(');
  const std::string_view reason =
      start == summary.npos ? summary : summary.substr(start + 1, summary.size() - start - 2);
  if (reason == "non-fast-forward" || reason == "fetch first") {
    return "not a fast-forward; fetch and rebase, or use --force-with-lease";
  }
  if (reason == "already exists") {
    return "the tag exists with another value; use --force to replace it";
  }
  return reason == "stale info" ? "stale lease: the ref has changed since the last fetch"
                                : escape_text(reason);
}

// Parses "FLAG \t SOURCE:DESTINATION \t SUMMARY". Returns nullopt for any other line.
std::optional<PushedRef> parse_status_line(const LocalRepository& repository,
                                           const std::string& line) {
  constexpr std::string_view kFlags = "* +-=!";
  constexpr RefOutcome kOutcomes[] = {RefOutcome::created,   RefOutcome::updated,
                                      RefOutcome::updated,   RefOutcome::deleted,
                                      RefOutcome::unchanged, RefOutcome::rejected};
  const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits('\t', 2));
  if (fields.size() != 3 || fields[0].size() != 1 || kFlags.find(fields[0]) == kFlags.npos) {
    return std::nullopt;
  }
  const size_t colon = fields[1].rfind(':');
  PushedRef ref{.name = fields[1].substr(colon + 1),
                .outcome = kOutcomes[kFlags.find(fields[0])],
                .new_id = repository.get_refs().resolve(fields[1].substr(0, colon))};
  if (ref.outcome == RefOutcome::unchanged) {
    ref.old_id = ref.new_id;
  } else if (ref.outcome == RefOutcome::rejected) {
    ref.reason = explain_rejection(fields[2]);
  }
  return ref;
}

std::vector<PushedRef> parse_output(const LocalRepository& repository, const Bytes& output,
                                    const PushReport& report) {
  std::map<std::string_view, const RefPush*> sent_refs;
  for (const RefPush& ref : report.sent.refs) {
    sent_refs.emplace(ref.name, &ref);
  }
  const auto unless_zero = [](const git::ObjectId& id) {
    return id.is_zero() ? std::nullopt : std::optional(id);
  };
  std::vector<PushedRef> refs;
  for (const std::string& line :
       std::vector<std::string>(absl::StrSplit(output, '\n', absl::SkipEmpty()))) {
    if (std::optional<PushedRef> ref = parse_status_line(repository, line)) {
      if (const auto sent = sent_refs.find(ref->name); sent != sent_refs.end()) {
        ref->old_id = unless_zero(sent->second->old_id);
        ref->new_id = unless_zero(sent->second->new_id);
      }
      refs.push_back(std::move(*ref));
    } else if (line != "Done" && !line.starts_with("To ") && !line.starts_with("branch '")) {
      fmt::print(stderr, "{}\n", line);  // The standard output of a hook.
    }
  }
  return refs;
}

}  // namespace

PushSummary push(const LocalRepository& repository, const PushCommand& command) {
  std::span<const std::string> texts = command.arguments;
  std::string remote = choose_push_remote(repository);
  if (!texts.empty() && repository.get_config().get_string("remote." + texts.front() + ".url")) {
    remote = texts.front();
    texts = texts.subspan(1);
  }
  if (command.deletes && texts.empty()) {
    throw Error(ErrorCode::invalid_input, "--delete needs the name of a ref");
  }
  GitCommand git_push{.arguments = list_git_options(repository, remote, command),
                      .shows_errors = true};
  git_push.arguments.insert(git_push.arguments.end(), {"--", remote});
  std::vector<PushRefspec> refspecs;
  for (const std::string& text : texts) {
    refspecs.push_back(parse_refspec(repository, remote, text, command.deletes));
    git_push.arguments.push_back(refspecs.back().text);
  }
  const PushExchange exchange(repository.get_directory(),
                              list_ref_prefixes(repository, remote, std::move(refspecs)));
  git_push.added_environment = {exchange.get_environment_variable()};
  const GitResult result = try_run_git(repository.get_directory(), git_push);
  if (command.sets_upstream || repository.get_config().get_bool("push.autoSetupRemote") == true) {
    sync_config(repository.get_directory());
  }

  PushSummary summary{.report = exchange.read_report()};
  if (summary.report.error) {
    throw Error(*summary.report.error);
  }
  summary.refs = parse_output(repository, result.output, summary.report);
  if (result.exit_code != 0 &&
      std::ranges::count(summary.refs, RefOutcome::rejected, &PushedRef::outcome) == 0) {
    const bool may_be_hook = result.exit_code == 1 && repository.get_hooks().contains("pre-push");
    throw Error(may_be_hook ? ErrorCode::conflict : ErrorCode::invalid_input,
                "{} refused the push to {}, for the cause printed above",
                may_be_hook ? "Git or the pre-push hook" : "Git",
                quote_text(net::strip_credentials(remote)));
  }
  return summary;
}

}  // namespace weir::client
