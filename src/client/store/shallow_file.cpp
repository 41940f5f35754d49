#include "client/store/shallow_file.h"

#include <set>

#include "client/store/lock_file.h"
#include "git/commit.h"
#include "platform/file_system.h"
#include "util/algorithm.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {

std::vector<git::ObjectId> read_shallow_boundary(const GitDirectory& directory) {
  const Path path = directory.common_dir / "shallow";
  const Bytes text = read_file_if_exists(path).value_or("");
  std::vector<git::ObjectId> ids;
  for (const std::string_view line : split_trimmed_lines(text)) {
    const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(line);
    if (id && id->get_algorithm() == directory.algorithm) {
      ids.push_back(*id);
    } else if (!line.empty()) {
      throw Error(ErrorCode::corruption, "{} has the malformed line {}", quote_text(path.string()),
                  quote_text(line));
    }
  }
  sort_and_deduplicate(ids);
  return ids;
}

bool has_parents(const ObjectStore& objects, const git::ObjectId& id) {
  const std::optional<git::Object> object = objects.try_read(id);
  return object && (object->type != git::ObjectType::commit ||
                    std::ranges::all_of(
                        git::parse_commit(id.get_algorithm(), object->data).parents,
                        [&](const git::ObjectId& parent) { return objects.contains(parent); }));
}

void update_shallow_boundary(const GitDirectory& directory, std::span<const git::ObjectId> added,
                             std::span<const git::ObjectId> removed) {
  if (added.empty() && removed.empty()) {
    return;
  }
  const Path path = directory.common_dir / "shallow";
  LockSet locks(directory);
  locks.acquire(path);
  const std::vector<git::ObjectId> old_ids = read_shallow_boundary(directory);
  std::set<git::ObjectId> ids(old_ids.begin(), old_ids.end());
  ids.insert(added.begin(), added.end());
  for (const git::ObjectId& id : removed) {
    ids.erase(id);
  }
  std::string text;
  for (const git::ObjectId& id : ids) {
    text += id.to_hex() + '\n';
  }
  if (ids.empty()) {
    remove_file(path);
  } else {
    locks.replace_file(path, text);
  }
}

}  // namespace weir::client
