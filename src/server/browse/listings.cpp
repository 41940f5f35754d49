#include "server/browse/listings.h"

#include "git/attributes/conversion.h"
#include "git/commit.h"
#include "git/profiles/named_profiles.h"
#include "git/tree_diff.h"
#include "server/browse/renames.h"
#include "util/cancellation_check.h"
#include "util/text.h"

namespace weir::server {
namespace {

using nlohmann::json;

// Git sorts a directory as its name and a slash.
std::string make_sort_key(std::string_view path, bool is_directory) {
  return fmt::format("{}{}", path, is_directory ? "/" : "");
}

json describe_commit(git::HashAlgorithm algorithm, const git::ObjectId& id, ByteView content) {
  const git::Commit commit = git::parse_commit(algorithm, content);
  json parents = json::array();
  for (const git::ObjectId& parent : commit.parents) {
    parents.push_back(parent.to_hex());
  }
  return {{"id", id.to_hex()},
          {"tree", commit.tree.to_hex()},
          {"parents", std::move(parents)},
          {"author", describe_person(decode_commit_text(content, commit.author))},
          {"committer", describe_person(decode_commit_text(content, commit.committer))},
          {"message", decode_commit_text(content, commit.message)}};
}

}  // namespace

std::string decode_commit_text(ByteView commit_content, std::string_view text) {
  constexpr std::string_view kPrefix = "\nencoding ";
  ByteView headers = commit_content.substr(0, commit_content.find("\n\n"));
  const size_t offset = headers.find(kPrefix);
  if (offset == ByteView::npos) {
    return std::string(text);
  }
  headers.remove_prefix(offset + kPrefix.size());
  const std::string encoding(headers.substr(0, headers.find('\n')));
  return git::transcode(text, encoding, "UTF-8").value_or(Bytes(text));
}

json describe_person(std::string_view header_value) {
  const git::Person person = git::parse_person(header_value);
  return {{"name", person.name}, {"email", person.email}, {"unix_time", person.unix_time}};
}

json describe_entry(const RevisionReader& revision, const git::TreeEntry* entry) {
  if (entry == nullptr) {
    return nullptr;
  }
  const char* type = entry->is_tree()                   ? "directory"
                     : entry->is_gitlink()              ? "submodule"
                     : entry->mode == git::kModeSymlink ? "link"
                                                        : "file";
  return {{"type", type},
          {"mode", fmt::format("{:06o}", entry->mode)},
          {"id", entry->id.to_hex()},
          {"size", entry->is_blob() ? json(revision.get_blob_info(entry->id).size) : json()}};
}

json describe_path(const RevisionReader& revision, std::string_view path) {
  const git::PathEntry found = revision.get_entry(path);
  const git::TreeEntry entry{.mode = found.mode, .id = found.id};
  json result = describe_entry(revision, &entry);
  result["revision"] = revision.get_id().to_hex();
  return result;
}

json list_profile_page(const RevisionReader& revision, const PageRequest& page) {
  PageBuilder builder(page);
  for (const std::string& name :
       git::ProfileReader(revision.get_objects(), revision.get_tree()).list_names()) {
    if (name >= page.cursor && builder.reserve_item(name, name.size())) {
      builder.add_item({{"name", name}});
    }
  }
  return builder.take_page(revision);
}

json list_directory_page(const RevisionReader& revision, std::string_view path,
                         const PageRequest& page) {
  const git::PathEntry directory = revision.get_entry(path);
  if (directory.mode != git::kModeTree) {
    throw Error(ErrorCode::not_found, "{} is not a directory", quote_text(path));
  }
  const git::ObjectSource& objects = revision.get_objects();
  const Bytes content = objects.read(directory.id, git::ObjectType::tree);
  PageBuilder builder(page);
  for (const git::TreeEntry& entry : git::TreeView(objects.get_algorithm(), content)) {
    const std::string key = make_sort_key(entry.name, entry.is_tree());
    if (key < page.cursor) {
      continue;
    }
    if (!builder.reserve_item(key, entry.name.size())) {
      break;
    }
    json item = describe_entry(revision, &entry);
    item["name"] = entry.name;
    builder.add_item(std::move(item));
  }
  return builder.take_page(revision);
}

json list_commit_page(const RevisionReader& revision, const PageRequest& page) {
  const git::ObjectSource& objects = revision.get_objects();
  std::optional<git::ObjectId> id =
      page.cursor.empty() ? revision.get_commit_id()
                          : git::ObjectId::parse_hex(objects.get_algorithm(), page.cursor);
  if (objects.find_type(*id) != git::ObjectType::commit) {
    throw Error(ErrorCode::invalid_input, "cursor is not the next_cursor of a page of commits");
  }
  PageBuilder builder(page);
  while (id) {
    const Bytes content = objects.read(*id, git::ObjectType::commit);
    if (!builder.reserve_item(id->to_hex(), content.size())) {
      break;
    }
    builder.add_item(describe_commit(objects.get_algorithm(), *id, content));
    const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
    id = commit.parents.empty() ? std::nullopt : std::optional(commit.parents.front());
  }
  return builder.take_page(revision);
}

json list_history_page(const RevisionReader& revision, std::string_view path, bool follows_renames,
                       const PageRequest& page) {
  constexpr std::array kChangeNames = {"added",   "modified", "deleted",
                                       "renamed", "merged",   "copied"};
  // The cursor is a count of entries. The node that gave it may still have the walk's state.
  const std::optional<uint64_t> start_index = page.cursor.empty() ? 0 : parse_unsigned(page.cursor);
  if (!start_index) {
    throw Error(ErrorCode::invalid_input, "cursor is not the next_cursor of a page of history");
  }
  const git::ObjectSource& objects = revision.get_objects();
  const std::optional<git::PathEntry> current = git::find_path(objects, revision.get_tree(), path);
  const graph::PathLogQuery query{
      .start = revision.get_commit_position(),
      .path = std::string(path.substr(0, path.find_last_not_of('/') + 1)),
      .follows_renames = follows_renames && (!current || current->mode != git::kModeTree)};
  graph::HistoryIndex& history = revision.get_history();
  graph::PathLog log(revision.get_reader(), history.get_graph(), history.get_path_index(), query,
                     std::bind_front(find_path_source, std::cref(revision)));
  const auto make_key = [&](uint64_t index) {
    return std::tuple(query.start, query.path, query.follows_renames, index);
  };
  uint64_t index = 0;
  if (const auto state = history.get_path_log_checkpoints().find(make_key(*start_index))) {
    log.restore_state(*state);
    index = *start_index;
  }
  PageBuilder builder(page);
  for (; const graph::PathLogEntry* entry = log.peek_entry(); log.pop_entry(), ++index) {
    if (index < *start_index) {
      continue;
    }
    const git::ObjectId id =
        revision.get_reader().get_id(history.get_graph().get_record(entry->commit).commit);
    const Bytes content = objects.read(id, git::ObjectType::commit);
    if (!builder.reserve_item(std::to_string(index), content.size() + entry->path.size())) {
      history.get_path_log_checkpoints().insert(
          make_key(index), std::make_shared<graph::PathLogState>(log.get_state()),
          log.get_state().get_memory_bytes());
      break;
    }
    json item = describe_commit(objects.get_algorithm(), id, content);
    item["path"] = entry->path;
    item["change"] = kChangeNames.at(static_cast<size_t>(entry->change));
    item["old_path"] = entry->old_path.empty() ? json() : json(entry->old_path);
    builder.add_item(std::move(item));
  }
  return builder.take_page(revision);
}

json list_change_page(const RevisionReader& revision, const git::ObjectId& base_tree,
                      const PageRequest& page) {
  PageBuilder builder(page);
  const auto visit_change = [&](const git::TreeChange& change) {
    if (builder.is_full()) {
      return false;
    }
    const std::string key = make_sort_key(change.path, change.is_tree());
    if (change.is_tree()) {
      CancellationCheck::throw_if_cancelled();
      return key > page.cursor || page.cursor.starts_with(key);
    }
    if (key >= page.cursor && builder.reserve_item(key, key.size())) {
      builder.add_item({{"path", change.path},
                        {"old", describe_entry(revision, change.old_entry)},
                        {"new", describe_entry(revision, change.new_entry)}});
    }
    return false;
  };
  git::diff_trees(revision.get_objects(), base_tree, revision.get_tree(), visit_change);
  return builder.take_page(revision);
}

git::ObjectId find_parent_tree(const RevisionReader& revision) {
  const git::ObjectSource& objects = revision.get_objects();
  const Bytes content = objects.read(revision.get_commit_id(), git::ObjectType::commit);
  const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
  return commit.parents.empty() ? git::ObjectId(objects.get_algorithm())
                                : git::peel_to_tree(objects, commit.parents.front());
}

}  // namespace weir::server
