#include "client/workspace/attributes/filter_drivers.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/workspace/attributes/attributes.h"
#include "platform/child_process.h"
#include "platform/environment.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/process_channel.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Git reads a path in this form wherever one could contain a separator.
std::string quote_path(std::string_view path) {
  std::string quoted = "\"";
  for (const unsigned char byte : path) {
    const bool is_plain = byte >= ' ' && byte != '"' && byte != '\\';
    quoted += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("\\{:03o}", byte);
  }
  return quoted + '"';
}

// Git leaves an entry with the skip-worktree bit alone, and still reads attributes from it.
Index create_index(std::span<const IndexRecord> files,
                   std::span<const IndexRecord> attribute_files) {
  Index index;
  const auto add_entry = [&](const IndexRecord& record, bool skips_worktree) {
    index.entries.push_back({.path = std::string(record.get_path()),
                             .id = record.get_id(),
                             .mode = record.get_mode(),
                             .skips_worktree = skips_worktree});
  };
  for (const IndexRecord& record : files) {
    add_entry(record, false);
  }
  for (const IndexRecord& record : attribute_files) {
    add_entry(record, true);
  }
  std::ranges::stable_sort(index.entries, {}, &IndexEntry::path);
  const auto repeated = std::ranges::unique(index.entries, {}, &IndexEntry::path);
  index.entries.erase(repeated.begin(), repeated.end());
  return index;
}

// Returns the directories that contain `files`, at any depth.
std::vector<std::string_view> list_prefixes(std::span<const IndexRecord> files) {
  std::set<std::string_view> prefixes;
  for (const IndexRecord& record : files) {
    std::string_view prefix = get_parent_prefix(record.get_path());
    while (prefixes.insert(prefix).second) {
      prefix = get_parent_prefix(prefix);
    }
  }
  return {prefixes.begin(), prefixes.end()};
}

// Whether Git, in `work_tree`, runs `command` without a shell, and cannot start it.
bool is_exec_failure_expected(const std::string& command, const Path& work_tree) {
  return command.find_first_of("|&;<>()$`\\\"' \t\n*?[#~=%") == std::string::npos &&
         is_start_failure_expected(command, work_tree);
}

}  // namespace

// One `git hash-object` for many files, so that a long-running filter starts once.
class FilterDrivers::HashProcess {
 public:
  explicit HashProcess(const GitDirectory& directory)
      : algorithm_(directory.algorithm),
        process_({.arguments = {"git", "--git-dir", directory.git_dir, "--work-tree",
                                directory.work_tree, "-c", "core.safecrlf=false", "hash-object",
                                "--stdin-paths"},
                  .added_environment = directory.added_environment,
                  .directory = directory.work_tree}) {}

  git::ObjectId hash_file(std::string_view path) {
    const std::string request = quote_path(path) + '\n';
    Bytes reply(2 * git::get_hash_size(algorithm_) + 1, '\0');
    if (!process_.try_write(request) || read_fully(process_.get_output(), reply) != reply.size()) {
      throw Error(ErrorCode::invalid_input, "Git cannot run the clean filter of {}",
                  quote_text(path));
    }
    reply.pop_back();
    return git::ObjectId::parse_hex(algorithm_, reply);
  }

 private:
  const git::HashAlgorithm algorithm_;
  ProcessChannel process_;
};

FilterDrivers::FilterDrivers(GitDirectory directory, const Config& config,
                             SpecialFileAction special_file_action)
    : directory_(std::move(directory)),
      hooks_(directory_, config),
      special_file_action_(special_file_action),
      global_attributes_path_(config.get_string("core.attributesFile")) {
  constexpr std::string_view kSection = "filter.";
  for (const auto& [key, value] : config.list(kSection)) {
    known_.insert(key.substr(kSection.size(), key.rfind('.') - kSection.size()));
  }
  for (const std::string& driver : known_) {
    const auto get_key = [&](std::string_view name) {
      return fmt::format("{}{}.{}", kSection, driver, name);
    };
    const auto has_command = [&](std::string_view name) {
      return !config.get_string(get_key(name)).value_or("").empty();
    };
    for (const char* name : {"process", "smudge", "clean"}) {
      if (has_command(name)) {
        commands_[get_key(name)] = config.get_string(get_key(name)).value();
      }
    }
    // Git reports a required driver that has no command.
    if (has_command("process") || has_command("smudge") ||
        config.get_bool(get_key("required")).value_or(false)) {
      smudging_.insert(driver);
    }
    if (has_command("process") || has_command("clean")) {
      cleaning_.insert(driver);
    }
  }
  for (const std::string& driver : config.get_all("weir.skipfilter")) {
    smudging_.erase(driver);
    known_.insert(driver);
  }
}

FilterDrivers::~FilterDrivers() = default;

git::ObjectId FilterDrivers::hash_file(std::string_view path) const {
  const std::scoped_lock lock(mutex_);
  check_control_files_above(directory_.work_tree, path, special_file_action_);
  if (!hash_process_) {
    hash_process_ = std::make_unique<HashProcess>(directory_);
  }
  return hash_process_->hash_file(path);
}

git::ObjectId FilterDrivers::hash_file_as(const Path& file, std::string_view path) const {
  const std::scoped_lock lock(mutex_);
  check_control_files_above(directory_.work_tree, path, special_file_action_);
  const Bytes output = run_git(directory_, {{"-c", "core.safecrlf=false", "hash-object",
                                             fmt::format("--path={}", path), "--", file}});
  return git::ObjectId::parse_hex(directory_.algorithm, output.substr(0, output.find('\n')));
}

std::optional<Bytes> FilterDrivers::try_read_smudged_blob(const git::ObjectId& id,
                                                          std::string_view path) const {
  const std::scoped_lock lock(mutex_);  // Git never runs two instances of a filter at once.
  check_control_files_above(directory_.work_tree, path, special_file_action_);
  GitResult result = try_run_git(
      directory_, {{"cat-file", "--filters", fmt::format("--path={}", path), id.to_hex()}});
  return result.exit_code == 0 ? std::optional(std::move(result.output)) : std::nullopt;
}

EncodedIndex FilterDrivers::write_files(std::span<const IndexRecord> files,
                                        std::span<const IndexRecord> attribute_files) const {
  check_control_files(directory_.work_tree, list_prefixes(files), special_file_action_);
  return run_checkout(files, attribute_files, directory_, {});
}

void FilterDrivers::stage_files(std::span<const IndexRecord> files,
                                std::span<const IndexRecord> attribute_files,
                                absl::FunctionRef<void(const Path&)> consume) const {
  directory_.check_not_moved();
  GitDirectory staging = directory_;
  staging.work_tree = directory_.git_dir / "weir-filtered-files";
  staging.opened_work_tree.reset();
  remove_tree(staging.work_tree);
  const absl::Cleanup remove_staging = [&] { try_remove_tree(staging.work_tree); };
  // Git also applies the attribute files that are not in the index.
  for (const std::string_view prefix : list_prefixes(files)) {
    create_directories(staging.work_tree / prefix);
    const Path source = directory_.work_tree / prefix / kAttributeFileName;
    if (try_get_entry_type(source) == FileType::regular) {
      write_file(staging.work_tree / prefix / kAttributeFileName, read_file(source));
    }
  }

  GitCommand overrides{.added_environment = {"WEIR_WORK_TREE=" + directory_.work_tree.string()}};
  const auto add_setting = [&](std::string_view key, std::string_view value) {
    const std::string variable = fmt::format("WEIR_FILTER_SETTING_{}", overrides.arguments.size());
    overrides.arguments.push_back(fmt::format("--config-env={}={}", key, variable));
    overrides.added_environment.push_back(fmt::format("{}={}", variable, value));
  };
  // With the prefix, Git passes a driver's command to the shell.
  for (const auto& [key, command] : commands_) {
    // Git tolerates an optional driver that it cannot execute, but dies if a shell exits instead.
    if (key.ends_with(".process") && is_exec_failure_expected(command, directory_.work_tree)) {
      continue;
    }
    add_setting(
        key, R"(cd "$WEIR_WORK_TREE" || exit; export GIT_WORK_TREE="$WEIR_WORK_TREE"; )" + command);
  }
  // Git expands a leading "~" or "%(prefix)", and resolves any other path in its working tree.
  if (const std::string path = global_attributes_path_.value_or("");
      !path.empty() && path.find_first_of("~%") != 0) {
    add_setting("core.attributesFile", (directory_.work_tree / path).string());
  }
  run_checkout(files, attribute_files, staging, overrides);
  consume(staging.work_tree);
}

// `git checkout-index` would be simpler, but it does not let a driver delay files. So this resets a
// private index that has only `files`, and keeps the trees for that out of the repository.
EncodedIndex FilterDrivers::run_checkout(std::span<const IndexRecord> files,
                                         std::span<const IndexRecord> attribute_files,
                                         const GitDirectory& destination,
                                         const GitCommand& overrides) const {
  const Path scratch = directory_.git_dir / "weir-filter";
  remove_tree(scratch);
  std::filesystem::create_directories(scratch / "objects");
  const absl::Cleanup remove_scratch = [&] { try_remove_tree(scratch); };
  write_file(scratch / "index", create_index(files, attribute_files).encode(directory_.algorithm));

  const auto create_command = [&](const std::vector<std::string>& arguments, std::string variable) {
    GitCommand command{.arguments = {"-c", "core.sparseCheckout=false", "-c",
                                     "core.fsmonitor=false", "-c", "core.splitIndex=false"},
                       .added_environment = {"GIT_INDEX_FILE=" + (scratch / "index").string(),
                                             std::move(variable)},
                       .shows_errors = true};
    // That hook is not meant for a private index. Otherwise the setting stays, because Git LFS
    // installs its own hooks when it first runs.
    if (hooks_.contains("post-index-change")) {
      command.arguments.insert(command.arguments.end(),
                               {"-c", "core.hooksPath=" + (scratch / "hooks").string()});
      std::ranges::move(list_hook_disabling_options({"post-index-change"}),
                        std::back_inserter(command.arguments));
    }
    std::ranges::copy(overrides.added_environment, std::back_inserter(command.added_environment));
    std::ranges::copy(overrides.arguments, std::back_inserter(command.arguments));
    std::ranges::copy(arguments, std::back_inserter(command.arguments));
    return command;
  };
  const std::string objects = scratch / "objects";
  Bytes tree = run_git(destination, create_command({"write-tree", "--missing-ok"},
                                                   "GIT_OBJECT_DIRECTORY=" + objects));
  tree.pop_back();
  const GitCommand reset =
      create_command({"read-tree", "--reset", "-u", "--no-recurse-submodules", tree},
                     "GIT_ALTERNATE_OBJECT_DIRECTORIES=" + quote_path(objects));
  if (try_run_git(destination, reset).exit_code != 0) {
    throw FilterError(
        ErrorCode::invalid_input,
        "a filter driver failed on the files from {} on; to write them as stored, set "
        "weir.skipFilter to the driver's name in the repository at {}",
        quote_text(files.front().get_path()), quote_text(directory_.work_tree.string()));
  }
  return EncodedIndex::read(scratch / "index", directory_.algorithm);
}

}  // namespace weir::client
