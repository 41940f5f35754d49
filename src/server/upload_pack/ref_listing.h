#pragma once

#include "server/repository/repository.h"

namespace weir::server::upload_pack {

struct RefListingOptions {
  std::vector<std::string> prefixes;  // They may overlap. None means every ref.
  bool has_peeled_values = false;
  bool has_symbolic_targets = false;
  bool has_unborn_head = false;
};

// Writes the lines of an ls-refs response: HEAD, then the refs in order. It costs what it lists.
void write_ref_listing(Sink& output, const RefSnapshot& refs, RefListingOptions options);

// Writes the ref lines of a version 0 advertisement. The first one carries `capabilities`.
void write_ref_advertisement(Sink& output, const RefSnapshot& refs, std::string capabilities);

}  // namespace weir::server::upload_pack
