// Replace refs (git-replace(1)), which make Git read one object in place of another.

#pragma once

#include <map>

#include "client/store/local_repository.h"

namespace weir::client {

// Reads `objects` as Git does, with the repository's replace refs applied. The arguments must
// outlive it.
class ReplacingReader final : public git::ObjectSource {
 public:
  ReplacingReader(const LocalRepository& repository, const git::ObjectSource& objects);

  git::HashAlgorithm get_algorithm() const override { return objects_.get_algorithm(); }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override;

 private:
  const git::ObjectSource& objects_;
  std::map<git::ObjectId, git::ObjectId> replacements_;
};

// Trees and blobs are read in bulk, with no replacement. So this throws invalid_input, naming the
// ref, if one of them is replaced. It also refuses info/grafts.
void check_only_commits_replaced(LocalRepository& repository);

// Throws conflict if any replace ref applies, since it may change what `revision` means.
void check_no_replace_refs(const LocalRepository& repository, std::string_view revision);

// Throws conflict if a replace ref gives `commit` another tree.
void check_tree_not_replaced(LocalRepository& repository, const git::ObjectId& commit);

}  // namespace weir::client
