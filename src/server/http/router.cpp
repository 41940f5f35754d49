#include "server/http/router.h"

#include <array>

#include "server/http/credentials.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kRepositoryParameter = "repository";
constexpr std::string_view kOptionalSuffix = ".git";
constexpr std::string_view kRestSuffix = "...}";

// Removes the leading "/SEGMENT" from `path` and returns SEGMENT.
std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(1, path.find('/', 1) - 1);
  path.remove_prefix(1 + segment.size());
  return segment;
}

std::optional<net::Request::Parameters> match_path(std::string_view pattern,
                                                   std::string_view path) {
  net::Request::Parameters placeholders;
  while (pattern.starts_with('/') && path.starts_with('/')) {
    const std::string_view expected = take_segment(pattern);
    if (expected.ends_with(kRestSuffix)) {
      placeholders.emplace(expected.substr(1, expected.size() - 1 - kRestSuffix.size()),
                           net::decode_url_component(path.substr(1)));
      return placeholders;
    }
    const std::string_view actual = take_segment(path);
    if (!expected.starts_with('{')) {
      if (actual != expected) {
        return std::nullopt;
      }
      continue;
    }
    const size_t name_end = expected.find('}');
    std::string_view suffix = expected.substr(name_end + 1);
    if (suffix == kOptionalSuffix && !actual.ends_with(suffix)) {
      suffix = {};
    }
    if (actual.size() <= suffix.size() || !actual.ends_with(suffix)) {
      return std::nullopt;
    }
    placeholders.emplace(expected.substr(1, name_end - 1), net::decode_url_component(actual.substr(
                                                               0, actual.size() - suffix.size())));
  }
  return pattern.empty() && path.empty() ? std::optional(std::move(placeholders)) : std::nullopt;
}

bool has_service(const net::Request& request, std::string_view service) {
  const auto parameter = request.parameters.find("service");
  return parameter != request.parameters.end() && parameter->second == service;
}

}  // namespace

std::string_view to_string(Access access) {
  constexpr std::array kNames = {"anyone", "user", "read", "write", "admin", "peer", "member"};
  return kNames.at(static_cast<size_t>(access));
}

bool Route::needs_voter() const {
  const bool is_change = method != "GET" && (access == Access::write || access == Access::admin);
  return placement == Placement::voter || (placement == Placement::by_access && is_change);
}

void Router::add_route(Route route) {
  if (route.access == Access::peer && route.method == "GET") {
    route.access = Access::member;
  }
  routes_.push_back(std::move(route));
}

void Router::dispatch(net::Request& request, net::Response& response) const {
  for (const Route& route : routes_) {
    if (route.method != request.method ||
        (!route.service.empty() && !has_service(request, route.service))) {
      continue;
    }
    auto placeholders = match_path(route.pattern, request.path);
    if (!placeholders) {
      continue;
    }
    const auto repository = placeholders->find(kRepositoryParameter);
    authorizer_(request, route.access,
                repository == placeholders->end() ? "" : std::string_view(repository->second));
    placeholders->merge(request.parameters);
    request.parameters = std::move(*placeholders);
    invoker_(route, request, response);
    return;
  }
  throw Error(ErrorCode::not_found, "no endpoint {} {}; repositories are at /NAME.git",
              escape_text(request.method), quote_text(request.path));
}

void authorize_everyone(net::Request& request, Access, std::string_view) {
  const std::string user = parse_credentials(request.headers).user;
  request.identity = user.empty() ? "anonymous" : escape_text(user);
  request.is_administrator = true;
}

}  // namespace weir::server
