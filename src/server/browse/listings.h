// The JSON pages of docs/users/browse-api.md. Each is a function of immutable objects.

#pragma once

#include "git/tree.h"
#include "server/browse/page.h"

namespace weir::server {

// Converts `text`, a part of a commit, from the commit's header "encoding" to UTF-8. As in Git, it
// stays unchanged if that fails.
std::string decode_commit_text(ByteView commit_content, std::string_view text);

// Null for no entry.
nlohmann::json describe_entry(const RevisionReader& revision, const git::TreeEntry* entry);
// Throws not_found.
nlohmann::json describe_path(const RevisionReader& revision, std::string_view path);

nlohmann::json list_profile_page(const RevisionReader& revision, const PageRequest& page);

// These throw not_found if `path` is no directory, or the revision is no commit.
nlohmann::json list_directory_page(const RevisionReader& revision, std::string_view path,
                                   const PageRequest& page);
nlohmann::json list_commit_page(const RevisionReader& revision, const PageRequest& page);

// The commits that change `path`, which need not exist. A directory's renames are never followed.
nlohmann::json list_history_page(const RevisionReader& revision, std::string_view path,
                                 bool follows_renames, const PageRequest& page);

// The files that differ from `base_tree`, which is zero for no tree. A page reads only the trees
// that lead to its own files.
nlohmann::json list_change_page(const RevisionReader& revision, const git::ObjectId& base_tree,
                                const PageRequest& page);

// `header_value` is the author or the committer of a commit.
nlohmann::json describe_person(std::string_view header_value);

// The tree of the revision's first parent, or zero if it has none.
git::ObjectId find_parent_tree(const RevisionReader& revision);

}  // namespace weir::server
