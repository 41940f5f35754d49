#include "client/commands/history.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "client/promises/survey.h"
#include "client/store/git_command.h"
#include "client/workspace/history/revision.h"
#include "git/hasher.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::client {
namespace {

using nlohmann::json;

constexpr uint64_t kFirstPageCommitCount = 100;
constexpr uint64_t kPageCommitCount = 1000;
// A node whose path index is not built yet compares the trees of every commit before it answers.
constexpr Milliseconds kStallTimeout = std::chrono::minutes(5);
constexpr uint64_t kMaxResponseBytes = 512 * kMebibyte;

std::string encode_path(std::string_view path) {
  const std::vector<std::string> names = absl::StrSplit(std::string(path), '/');
  return absl::StrJoin(names, "/", [](std::string* output, const std::string& name) {
    *output += net::encode_url_component(name);
  });
}

Bytes download_resource(ObjectFetcher& fetcher, std::string endpoint) {
  Bytes body;
  fetcher.get_remote().stream(
      {.endpoint = std::move(endpoint), .stall_timeout = kStallTimeout, .is_git_service = true},
      [&](Source& source) { body = read_all(source, kMaxResponseBytes, "the response"); });
  return body;
}

json download_json(ObjectFetcher& fetcher, const std::string& endpoint) {
  json value = parse_json(download_resource(fetcher, "browse/v1/" + endpoint));
  if (!value.is_object()) {
    throw Error(ErrorCode::corruption, "the response to {} is not a JSON object",
                quote_text(endpoint));
  }
  return value;
}

// Returns the first commit along the first parents of `commit` that a tip of the remote reaches.
git::ObjectId skip_local_commits(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const git::ObjectId& commit) {
  const Bytes listing = find_uncovered_work(repository, [&](const auto& tips) {
    if (std::ranges::count(tips, commit) > 0) {
      return Bytes();
    }
    const std::string input =
        fmt::format("{}\n{}{}\n", commit, tips.empty() ? "" : "^", fmt::join(tips, "\n^"));
    return run_git(repository.get_directory(),
                   {.arguments = {"rev-list", "--first-parent", "--parents", "--ignore-missing",
                                  "--missing=allow-any", "--stdin"},
                    .input = input});
  });
  const std::vector<std::string> lines = absl::StrSplit(listing, '\n', absl::SkipEmpty());
  const std::vector<std::string> oldest = absl::StrSplit(lines.empty() ? "" : lines.back(), ' ');
  // A commit without parents may be the boundary of a shallow workspace, which the server has.
  const size_t local_count = lines.size() - (lines.empty() || oldest.size() > 1 ? 0 : 1);
  if (local_count == 0) {
    return commit;
  }
  const auto start =
      git::ObjectId::parse_hex(repository.get_algorithm(), oldest[oldest.size() > 1 ? 1 : 0]);
  fetcher.get_progress().warn(
      fmt::format("this starts at {:.12}, and leaves out {} local commit{} that the server lacks",
                  start, local_count, local_count == 1 ? "" : "s"));
  return start;
}

std::string choose_revision(LocalRepository& repository, ObjectFetcher& fetcher,
                            const HistoryQuery& query) {
  const auto id = try_resolve_revision(repository, fetcher, query.revision);
  if (!id) {
    // `history` and `blame` would split "REVISION/PATH" after any ref that starts it.
    const json page =
        download_json(fetcher, fmt::format("commits/{}?limit=1", encode_path(query.revision)));
    return encode_path(get_json_string(page, "revision"));
  }
  const bool is_local = repository.get_objects().contains(*id);
  return (is_local
              ? skip_local_commits(repository, fetcher, peel_to_commit(repository, fetcher, *id))
              : *id)
      .to_hex();
}

}  // namespace

void read_log(LocalRepository& repository, ObjectFetcher& fetcher, const HistoryQuery& query,
              const PathLogOptions& options,
              absl::FunctionRef<void(const json& items)> handle_page) {
  std::string revision = choose_revision(repository, fetcher, query);
  std::string cursor;
  uint64_t commit_count = 0;
  do {
    const uint64_t limit = std::min(options.max_commit_count - commit_count,
                                    cursor.empty() ? kFirstPageCommitCount : kPageCommitCount);
    const json page =
        download_json(fetcher, fmt::format("history/{}/{}?follow={}&limit={}&cursor={}", revision,
                                           encode_path(query.path), options.follows_renames, limit,
                                           net::encode_url_component(cursor)));
    revision = encode_path(get_json_string(page, "revision"));
    cursor = get_json_string(page, "next_cursor");
    commit_count += page.at("items").size();
    if (commit_count == 0) {
      throw Error(ErrorCode::not_found, "no commit in the log up to {:.12} has the path {}",
                  revision, quote_text(query.path));
    }
    handle_page(page.at("items"));
  } while (!cursor.empty() && commit_count < options.max_commit_count);
}

Blame read_blame(LocalRepository& repository, ObjectFetcher& fetcher, const HistoryQuery& query) {
  const std::string path = encode_path(query.path);
  json description = download_json(
      fetcher, fmt::format("blame/{}/{}", choose_revision(repository, fetcher, query), path));
  const git::HashAlgorithm algorithm = repository.get_algorithm();
  const auto blob = git::ObjectId::parse_hex(algorithm, get_json_string(description, "blob"));
  if (repository.get_objects().contains(blob)) {
    return {std::move(description), repository.get_objects().read(blob, git::ObjectType::blob)};
  }
  Bytes text = download_resource(
      fetcher,
      fmt::format("raw/{}/{}", encode_path(get_json_string(description, "revision")), path));
  if (git::hash_object(algorithm, git::ObjectType::blob, text) != blob) {
    throw Error(ErrorCode::corruption, "the server's text of {} does not have the id {}",
                quote_text(query.path), blob);
  }
  return {std::move(description), std::move(text)};
}

}  // namespace weir::client
