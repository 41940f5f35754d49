// Maps requests to handlers. Every route states who may call it, and the router enforces that
// before the handler runs, so no handler checks credentials itself.

#pragma once

#include <vector>

#include "net/exchange.h"

namespace weir::server {

enum class Access {
  anyone,  // Probes that reveal nothing.
  user,    // Any valid token.
  read,    // Read scope on the route's {repository}.
  write,   // Write scope on the route's {repository}.
  admin,   // Admin scope on the route's {repository}, or on the cluster if it has none.
  peer,    // A voter. For the method GET, an edge too.
  member,  // A voter or an edge.
};

std::string_view to_string(Access access);

// Which node executes a request that arrives at an edge.
enum class Placement : uint8_t {
  by_access,  // A voter, if it needs write or admin scope and its method is not GET.
  any_node,
  voter,
};

struct Route {
  std::string method;
  // Segments are literal, or a {placeholder} with an optional literal suffix, as in
  // "/{repository}.git/weir/v1/slices/{key}". Placeholders become request parameters. A request may
  // leave out the suffix ".git". A final {placeholder...} takes the rest of the path.
  std::string pattern;
  Access access;
  net::Handler handler;
  // If set, the route matches only requests whose "service" query parameter has this value.
  std::string service;
  Placement placement = Placement::by_access;

  bool needs_voter() const;
};

// Sets request.identity and request.is_administrator, or throws unauthenticated or
// permission_denied. `repository` is empty for a route with no {repository}.
using Authorizer = std::function<void(net::Request& request, Access, std::string_view repository)>;

// Calls the handler of `route` for a request that has been authorized.
using RouteInvoker = std::function<void(const Route& route, net::Request&, net::Response&)>;

// Add every route before the first dispatch(); after that the router is thread-safe.
class Router {
 public:
  Router(Authorizer authorizer, RouteInvoker invoker)
      : authorizer_(std::move(authorizer)), invoker_(std::move(invoker)) {}

  void add_route(Route route);

  // Runs the first matching route. Throws not_found if there is none.
  void dispatch(net::Request& request, net::Response& response) const;

  // For a handler that outlasts the authorization of its request.
  const Authorizer& get_authorizer() const { return authorizer_; }

  const std::vector<Route>& get_routes() const { return routes_; }
  std::vector<Route>& get_routes() { return routes_; }

 private:
  Authorizer authorizer_;
  RouteInvoker invoker_;
  std::vector<Route> routes_;
};

// The Authorizer of a cluster without authentication. Every caller is an administrator, named by
// the user of its Basic credentials or else "anonymous".
void authorize_everyone(net::Request& request, Access access, std::string_view repository);

}  // namespace weir::server
