// The attributes of a workspace: those of src/git, with the settings of this repository and user.

#pragma once

#include "client/store/config.h"
#include "git/attributes/attributes.h"

namespace weir::client {

using git::Attributes;
using git::Conversion;
using git::kAttributeFileName;
using git::TextDetection;

struct AttributeSettings : git::ExternalAttributes {
  // Throws invalid_input if Git is told to read attributes from a tree.
  static AttributeSettings load(const GitDirectory& directory, const Config& config);

  uint64_t compute_checksum() const;
};

}  // namespace weir::client
