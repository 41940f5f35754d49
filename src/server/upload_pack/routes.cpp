#include "server/upload_pack/routes.h"

#include "server/upload_pack/protocol_v0.h"
#include "server/upload_pack/protocol_v2.h"

namespace weir::server {
namespace {

using upload_pack::Exchange;

// The header is a list of parameters with ':' between them. Version 1 is answered as version 0.
bool is_protocol_v2(const net::Request& request) {
  const std::string parameters =
      fmt::format(":{}:", request.headers.find("Git-Protocol").value_or(""));
  return parameters.find(":version=2:") != std::string::npos;
}

void advertise(Exchange& exchange, const net::Request& request) {
  if (is_protocol_v2(request)) {
    upload_pack::advertise_v2(exchange);
  } else {
    upload_pack::advertise_v0(exchange);
  }
}

void serve_request(Exchange& exchange, net::Request& request) {
  try {
    // A request that has arrived whole cannot stall. It is parsed first, so that it can get
    // keepalives in the queue.
    if (!request.body.is_received()) {
      exchange.admit(CostClass::small);
    }
    request.body.is_kept_in_memory = true;
    git::PacketReader input(request.body);
    if (is_protocol_v2(request)) {
      upload_pack::serve_v2(exchange, input);
    } else {
      upload_pack::serve_v0(exchange, input);
    }
    exchange.get_output();
  } catch (const Error& error) {
    const bool is_weir = request.headers.find("User-Agent").value_or("").starts_with("weir/");
    if (!exchange.try_report_error(error, /*can_client_fail_over=*/is_weir)) {
      throw;
    }
  }
}

}  // namespace

void register_upload_pack_routes(Router& router, const UploadPackRouteParts& parts) {
  router.add_route({"GET", "/{repository}.git/info/refs", Access::read,
                    [parts](net::Request& request, net::Response& response) {
                      Exchange exchange(parts.repositories.get_repository(request), parts.admission,
                                        parts.edge_cache, parts.trees, response,
                                        "application/x-git-upload-pack-advertisement");
                      advertise(exchange, request);
                    },
                    "git-upload-pack"});
  router.add_route({"POST", "/{repository}.git/git-upload-pack", Access::read,
                    [parts](net::Request& request, net::Response& response) {
                      Exchange exchange(parts.repositories.get_repository(request), parts.admission,
                                        parts.edge_cache, parts.trees, response,
                                        "application/x-git-upload-pack-result");
                      serve_request(exchange, request);
                    }});
}

}  // namespace weir::server
