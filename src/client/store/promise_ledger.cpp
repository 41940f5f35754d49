// The file is a version line, then one line a promise with tab-separated fields:
// remote, ref, tip, expiry time and filter.
//
// A sync changes a few of perhaps 200,000 lines. It writes them to a small second file of the same
// format, whose lines replace those of the same ref. There, a zero tip stands for no promise.

#include "client/store/promise_ledger.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include "client/store/lock_file.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kVersionLine = "weir-promises 1\n";
constexpr size_t kFieldCount = 5;
constexpr size_t kMaxRecentCount = 1000;

Path get_ledger_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "promises";
}

Path get_recent_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "recent-promises";
}

std::optional<Promise> parse_promise(absl::string_view line) {
  std::vector<std::string> fields = absl::StrSplit(line, '\t');
  if (fields.size() != kFieldCount) {
    return std::nullopt;
  }
  const auto tip = git::ObjectId::try_parse_hex(fields[2]);
  const auto expiry_time = parse_unsigned(fields[3]);
  if (!tip || !expiry_time) {
    return std::nullopt;
  }
  return Promise{std::move(fields[0]), std::move(fields[1]), *tip, std::move(fields[4]),
                 static_cast<int64_t>(*expiry_time)};
}

Bytes format_ledger(const std::vector<Promise>& promises) {
  Bytes content(kVersionLine);
  for (const Promise& promise : promises) {
    for (const std::string* field : {&promise.remote, &promise.ref, &promise.filter}) {
      if (field->find_first_of("\t\n") != std::string::npos) {
        throw Error(ErrorCode::invalid_input, "{} contains a tab or a line feed",
                    quote_text(*field));
      }
    }
    fmt::format_to(std::back_inserter(content), "{}\t{}\t{}\t{}\t{}\n", promise.remote, promise.ref,
                   promise.tip, std::max<int64_t>(promise.expiry_time, 0), promise.filter);
  }
  return content;
}

std::vector<Promise> read_ledger(const Path& path) {
  const Bytes content = read_file_if_exists(path).value_or(Bytes(kVersionLine));
  if (!content.starts_with(kVersionLine)) {
    throw Error(ErrorCode::corruption, "{} is not a promise ledger of version 1",
                quote_text(path.string()));
  }
  std::vector<Promise> promises;
  const absl::string_view lines = absl::string_view(content).substr(kVersionLine.size());
  for (const absl::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    std::optional<Promise> promise = parse_promise(line);
    if (!promise) {
      throw Error(ErrorCode::corruption, "{} has the malformed line {}", quote_text(path.string()),
                  quote_text({line.data(), line.size()}));
    }
    promises.push_back(std::move(*promise));
  }
  return promises;
}

void replace_promises(std::vector<Promise>& promises, const std::vector<Promise>& replacements) {
  absl::flat_hash_set<std::pair<absl::string_view, absl::string_view>> keys;
  for (const Promise& promise : replacements) {
    keys.emplace(promise.remote, promise.ref);
  }
  std::erase_if(promises, [&](const Promise& promise) {
    return keys.contains(
        std::pair<absl::string_view, absl::string_view>(promise.remote, promise.ref));
  });
  promises.insert(promises.end(), replacements.begin(), replacements.end());
}

}  // namespace

std::vector<Promise> read_promises(const GitDirectory& directory) {
  // In the opposite order of update_promises(), so that a concurrent one loses no line.
  const std::vector<Promise> recent = read_ledger(get_recent_path(directory));
  std::vector<Promise> promises = read_ledger(get_ledger_path(directory));
  replace_promises(promises, recent);
  std::erase_if(promises, [](const Promise& promise) { return promise.tip.is_zero(); });
  return promises;
}

// A crash may leave the recent lines in force. They are true, only older.
void update_promises(const GitDirectory& directory,
                     absl::FunctionRef<void(std::vector<Promise>&)> change) {
  const Path path = get_ledger_path(directory);
  LockSet locks(directory);
  locks.acquire(path);
  std::vector<Promise> promises = read_promises(directory);
  change(promises);
  locks.replace_file(path, format_ledger(promises));
  remove_file(get_recent_path(directory));
}

void replace_ref_promises(const GitDirectory& directory, const std::vector<Promise>& promises) {
  std::vector<Promise> recent;
  {
    LockSet locks(directory);
    locks.acquire(get_ledger_path(directory));
    recent = read_ledger(get_recent_path(directory));
    replace_promises(recent, promises);
    locks.replace_file(get_recent_path(directory), format_ledger(recent));
  }
  if (recent.size() > kMaxRecentCount) {
    update_promises(directory, [](std::vector<Promise>&) {});
  }
}

}  // namespace weir::client
