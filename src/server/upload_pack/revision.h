// The names that a fetch request may use for objects.

#pragma once

#include "server/repository/repository.h"

namespace weir::server::upload_pack {

// Returns the value of HEAD, or of a ref whose name is abbreviated by Git's rules.
std::optional<git::ObjectId> find_named_ref(const RefSnapshot& refs, std::string_view name);

// Resolves a full object id, HEAD, or a ref name that is abbreviated by Git's rules.
// Throws invalid_input if there is no such ref.
storage::Ordinal resolve_name(const Snapshot& snapshot, std::string_view name);

// Resolves `NAME`, then any `~N` and `^N` steps, then an optional `:PATH`.
// Throws invalid_input, naming the part that does not resolve.
storage::Ordinal resolve_revision(const Snapshot& snapshot, graph::HistoryIndex& history,
                                  std::string_view expression);

}  // namespace weir::server::upload_pack
