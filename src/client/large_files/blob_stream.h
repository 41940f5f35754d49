#pragma once

#include "platform/file.h"

namespace weir::client {

// Receives the content of one large blob. The bytes are unverified until commit() is called; a
// stream that is destroyed earlier must discard them. The blob may then be opened again.
class BlobStream : public Sink {
 public:
  // The readable file that the bytes go to, from offset 0, if there is one. It has them all after
  // flush(), which no write may follow.
  virtual const File* get_file() const { return nullptr; }
  virtual void commit() = 0;
};

}  // namespace weir::client
