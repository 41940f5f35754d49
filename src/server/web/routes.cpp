#include "server/web/routes.h"

#include <algorithm>
#include <array>

#include "net/conditional_request.h"
#include "server/web/assets.h"
#include "util/text.h"

namespace weir::server {
namespace {

// A repository's own files have this origin too. They are never served as script or style, and
// with nosniff, so 'self' admits only the assets.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

constexpr auto kContentTypes = std::to_array<std::pair<std::string_view, std::string_view>>({
    {".css", "text/css; charset=utf-8"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".svg", "image/svg+xml"},
});

std::string_view get_content_type(std::string_view name) {
  const auto* type = std::ranges::find_if(
      kContentTypes, [&](const auto& candidate) { return name.ends_with(candidate.first); });
  return type == kContentTypes.end() ? net::kBinaryContentType : type->second;
}

void send_asset(std::string_view name, const net::Request& request, net::Response& response) {
  const std::span<const WebAsset> assets = get_web_assets();
  const auto asset = std::ranges::find(assets, name, &WebAsset::name);
  if (asset == assets.end()) {
    throw Error(ErrorCode::not_found, "the web interface has no file {}", quote_text(name));
  }
  const std::string entity_tag = fmt::format("\"{}\"", asset->digest);
  const net::ContentSelection selection =
      select_content(request.headers, entity_tag, asset->content.size());
  response.status = selection.status;
  set_selection_headers(selection, entity_tag, asset->content.size(), response.headers);
  response.headers.set("Cache-Control", "no-cache");
  response.headers.set("Content-Security-Policy", kContentSecurityPolicy);
  response.headers.set("X-Content-Type-Options", "nosniff");
  response.headers.set("Referrer-Policy", "no-referrer");
  if (selection.status / 100 == 2) {
    response.send(get_content_type(name),
                  asset->content.substr(selection.offset, selection.length));
  }
}

}  // namespace

void register_web_routes(Router& router) {
  router.add_route({"GET", "/", Access::anyone, std::bind_front(send_asset, "index.html")});
  router.add_route({"GET", "/web/assets/{name}", Access::anyone,
                    [](net::Request& request, net::Response& response) {
                      send_asset(request.get_parameter("name"), request, response);
                    }});
}

}  // namespace weir::server
