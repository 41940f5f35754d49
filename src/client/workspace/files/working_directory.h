#pragma once

#include "client/store/local_repository.h"
#include "client/workspace/attributes/attributes.h"
#include "client/workspace/attributes/filter_drivers.h"
#include "platform/directory.h"
#include "platform/writer_snapshot.h"

namespace weir::client {

enum class TreePurpose : uint8_t {
  general,
  exact_comparison,  // Untracked .gitattributes files convert nothing.
  forced_checkout,   // The same, and core.fileMode=false counts only if the file system needs it.
};

// The root of the working tree, with its blobs and the configuration that maps them to files.
// Thread-safe.
struct WorkingDirectory {
  // `repository` must outlive this object. `known_lease_support` overrides that of the file system.
  explicit WorkingDirectory(LocalRepository& repository, TreePurpose purpose = TreePurpose::general,
                            std::optional<LeaseSupport> known_lease_support = std::nullopt);

  // Whether a file with `status` has the type and permissions of the tree entry mode `mode`.
  bool matches_mode(uint32_t mode, const FileStatus& status) const;

  // As WriteGuard::is_in_use(), for the entry at `path`.
  bool is_in_use(std::string_view path, const WriterSnapshot& writers) const;

  // The attributes by which Git compares and stages files: a .gitattributes file in the working
  // tree overrides that of `index`. This object and the indexes must outlive the results.
  Attributes get_checkin_attributes(const EncodedIndex& index) const;
  // The attributes by which Git writes the files of `index`, which replaces `previous_index`. Only
  // an untracked .gitattributes file is read from the working tree, and not by a forced checkout.
  Attributes get_checkout_attributes(const EncodedIndex& index,
                                     const EncodedIndex& previous_index) const;

  const Directory root;
  const LeaseSupport lease_support;
  const ObjectStore& objects;
  const AttributeSettings attribute_settings;
  const FilterDrivers filters;
  const bool trusts_executable_bit;  // core.fileMode
  const bool supports_links;         // core.symlinks. Without it a link is a plain file.
  const bool reads_untracked_attributes;
};

// Writes the bytes that `blob`, whose id is `id`, has in the working tree.
void write_converted(ByteView blob, const git::ObjectId& id, const Conversion& conversion,
                     Sink& output);

// Writes the bytes that blob `id` has in the working tree. A large blob is not held in memory
// unless `conversion` changes it.
void write_converted_blob(const ObjectStore& objects, const git::ObjectId& id,
                          const Conversion& conversion, Sink& output);

}  // namespace weir::client
