#include "client/push/other_promisors.h"

#include <algorithm>

#include "client/large_files/upload.h"
#include "client/store/git_command.h"
#include "util/text.h"

namespace weir::client {
namespace {

std::string format_id_lines(std::span<const git::ObjectId> ids) {
  std::string lines;
  for (const git::ObjectId& id : ids) {
    lines += id.is_zero() ? "" : id.to_hex() + '\n';
  }
  return lines;
}

// Returns the sorted absent objects that the tips of `input` and `revisions` reach.
std::vector<git::ObjectId> list_absent_objects(const LocalRepository& repository, ByteView input,
                                               const std::vector<std::string>& revisions) {
  GitCommand command{
      .arguments = {"rev-list", "--objects", "--quiet", "--missing=print", "--stdin"},
      .input = input};
  std::ranges::copy(revisions, std::back_inserter(command.arguments));
  const Bytes output = run_git(repository.get_directory(), command);
  std::vector<git::ObjectId> ids;
  for (const std::string_view line : split_trimmed_lines(output)) {
    if (line.starts_with('?')) {
      ids.push_back(git::ObjectId::parse_hex(repository.get_algorithm(), line.substr(1)));
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<git::ObjectId> select_reached_objects(const LocalRepository& repository,
                                                  const std::string& remote_name,
                                                  std::vector<git::ObjectId> ids) {
  const auto reached = list_absent_objects(repository, "", {"--remotes=" + remote_name});
  std::erase_if(ids,
                [&](const git::ObjectId& id) { return !std::ranges::binary_search(reached, id); });
  return ids;
}

// Erases the objects that have arrived from `missing_ids`, and returns whether there were any.
bool fetch_objects(LocalRepository& repository, const std::string& remote_name,
                   std::span<const git::ObjectId> ids, bool shows_errors,
                   std::vector<git::ObjectId>& missing_ids) {
  const std::string input = format_id_lines(ids);
  if (input.empty()) {
    return false;
  }
  try_run_git(repository.get_directory(),
              {.arguments = {"-c", "fetch.negotiationAlgorithm=noop", "fetch", "--quiet",
                             "--no-tags", "--no-write-fetch-head", "--no-recurse-submodules",
                             "--no-auto-gc", "--filter=blob:none", "--stdin", "--", remote_name},
               .input = input,
               .shows_errors = shows_errors});
  const ObjectStore& objects = repository.get_objects();
  objects.refresh();
  return std::erase_if(missing_ids, [&](const git::ObjectId& id) { return objects.contains(id); }) >
         0;
}

// Returns whether any object has arrived. The request to one remote fails as a whole if it lacks
// one object, so with several each is first asked for the objects that its own refs reach. The
// rest, as of a fetched tag, is offered to each remote in turn: together, and then one at a time.
bool fetch_from_remotes(LocalRepository& repository, const std::set<std::string>& names,
                        std::vector<git::ObjectId> ids) {
  if (names.size() == 1) {
    return fetch_objects(repository, *names.begin(), ids, /*shows_errors=*/true, ids);
  }
  const size_t initial_count = ids.size();
  for (const std::string& name : names) {
    fetch_objects(repository, name, select_reached_objects(repository, name, ids),
                  /*shows_errors=*/true, ids);
  }
  for (const std::string& name : names) {
    fetch_objects(repository, name, ids, /*shows_errors=*/false, ids);
  }
  const auto fetch_first_object = [&](const std::string& name) {
    return fetch_objects(repository, name, std::span(ids).first(1), /*shows_errors=*/false, ids);
  };
  // One object that no remote has makes the push fail, so the others are not needed.
  while (!ids.empty() && std::ranges::any_of(names, fetch_first_object)) {
  }
  return ids.size() < initial_count;
}

}  // namespace

std::set<std::string> list_other_promisors(const LocalRepository& repository) {
  constexpr std::string_view kPrefix = "remote.";
  constexpr std::string_view kSuffix = ".promisor";
  const Config& config = repository.get_config();
  std::set<std::string> names;
  for (const auto& [key, value] : config.list(kPrefix)) {
    if (key.size() > kPrefix.size() + kSuffix.size() && key.ends_with(kSuffix) &&
        config.get_bool(key) == true) {
      names.insert(key.substr(kPrefix.size(), key.size() - kPrefix.size() - kSuffix.size()));
    }
  }
  if (const std::optional<std::string> name = config.get_string("extensions.partialclone")) {
    names.insert(*name);
  }
  names.erase(repository.get_remote_name());
  return names;
}

void fetch_from_other_promisors(LocalRepository& repository, Remote& remote,
                                std::span<const git::ObjectId> tips) {
  const std::set<std::string> promisors = list_other_promisors(repository);
  if (promisors.empty()) {
    return;
  }
  // A fetched tree may name further absent objects.
  for (bool has_progress = true; has_progress;) {
    std::vector<git::ObjectId> ids = find_missing_ids(
        remote, list_absent_objects(repository, format_id_lines(tips),
                                    {"--not", "--remotes=" + repository.get_remote_name()}));
    has_progress = !ids.empty() && fetch_from_remotes(repository, promisors, std::move(ids));
  }
}

}  // namespace weir::client
