#pragma once

#include "platform/file.h"

namespace weir::net {

// PEM files. An empty path means that the item is not used.
struct TlsCredentials {
  Path certificate_file;
  Path key_file;
  // The authority that the other side's certificate must chain to. A client with none uses the
  // system's authorities.
  Path ca_file;

  bool has_certificate() const { return !certificate_file.empty(); }
};

}  // namespace weir::net
