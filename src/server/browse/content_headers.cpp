#include "server/browse/content_headers.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "git/similarity.h"

namespace weir::server {
namespace {

using ImageType = std::pair<std::string_view, std::string_view>;

// SVG can hold script, which the sandbox stops. A sandboxed sound or video does not play, so those
// are downloads.
constexpr auto kImageTypes = std::to_array<ImageType>({
    {".avif", "image/avif"},
    {".bmp", "image/bmp"},
    {".gif", "image/gif"},
    {".ico", "image/x-icon"},
    {".jpeg", "image/jpeg"},
    {".jpg", "image/jpeg"},
    {".png", "image/png"},
    {".svg", "image/svg+xml"},
    {".webp", "image/webp"},
});

}  // namespace

std::string_view choose_content_type(std::string_view path, std::optional<std::string_view> start) {
  const std::string lower_case_path = absl::AsciiStrToLower(std::string(path));
  const auto* image_type = std::ranges::find_if(
      kImageTypes, [&](const ImageType& type) { return lower_case_path.ends_with(type.first); });
  if (image_type != kImageTypes.end()) {
    return image_type->second;
  }
  return start && !git::is_binary_content(*start) ? net::kTextContentType : net::kBinaryContentType;
}

void set_user_content_headers(net::Headers& headers) {
  headers.set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'");
  headers.set("X-Content-Type-Options", "nosniff");
  headers.set("Cross-Origin-Resource-Policy", "same-origin");
  // Also for a revision that is named by id: a browser would show a fresh copy without a token.
  headers.set("Cache-Control", "private, no-cache");
}

}  // namespace weir::server
