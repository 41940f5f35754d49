// Conditional and range requests for a resource with a strong entity tag (RFC 9110, 13 and 14).

#pragma once

#include "net/http.h"

namespace weir::net {

struct ContentSelection {
  int status = 0;  // 200, 206, 304, 412 or 416.
  // The bytes to send. The last three statuses have none.
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const ContentSelection&) const = default;
};

// Evaluates If-Match, If-None-Match, If-Range and Range for a GET of `size` bytes. `entity_tag` has
// its quotes. A Range that is malformed or lists several ranges is ignored, as the standard allows.
ContentSelection select_content(const Headers& request_headers, std::string_view entity_tag,
                                uint64_t size);

// Sets ETag, Accept-Ranges and, if the status needs it, Content-Range.
void set_selection_headers(const ContentSelection& selection, std::string_view entity_tag,
                           uint64_t size, Headers& response_headers);

}  // namespace weir::net
