// The headers of a response whose body is users' content. It shares its origin with the routes for
// administrators, so a browser must never run it as script.

#pragma once

#include "net/http.h"

namespace weir::server {

// Returns the type of a picture by the extension of `path`. Any other file,
// HTML and JavaScript included, is plain text or binary by its first bytes, as Git decides. `start`
// is nullopt for a file that is too large to show as text.
std::string_view choose_content_type(std::string_view path, std::optional<std::string_view> start);

// Sandboxes the content, keeps other sites from embedding it, and keeps it out of shared caches.
void set_user_content_headers(net::Headers& headers);

}  // namespace weir::server
