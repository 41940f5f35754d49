#include "cli/weir/admin/admin_client.h"

#include "client/auth/http_settings.h"
#include "net/address.h"
#include "net/delayed_response.h"
#include "net/write_outcome.h"
#include "util/text.h"

namespace weir::cli {
namespace {

// A garbage collection sends nothing until it has finished.
constexpr std::chrono::hours kStallTimeout{24};
// There is no other node to try, so a slow handshake is waited for.
constexpr std::chrono::seconds kConnectTimeout{30};

}  // namespace

nlohmann::json AdminClient::call(std::string method, std::string_view path,
                                 const nlohmann::json& body) {
  net::ClientRequest request = make_request(std::move(method), path);
  const std::string text =
      body.is_null() ? "" : body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  request.body = text;
  request.headers.set("Content-Type", net::kJsonContentType);
  const net::ClientResponse response = send(request);
  nlohmann::json result = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (result.is_discarded()) {
    throw Error(ErrorCode::invalid_input, "{} is not a Weir node: it answered {}", request.url,
                quote_text(response.body));
  }
  return result;
}

net::ClientRequest AdminClient::make_request(std::string method, std::string_view path) const {
  if (url.empty()) {
    throw Error(ErrorCode::invalid_input, "--url or WEIR_URL is required");
  }
  const net::Url parsed = net::Url::parse(url);
  if (!parsed.path.empty()) {
    throw Error(ErrorCode::invalid_input, "--url names a node, so use {} without the path {}",
                parsed.get_origin(), quote_text(parsed.path));
  }
  return {.method = std::move(method),
          .url = fmt::format("{}/admin/v1/{}", parsed.get_origin(), path),
          .headers = {{net::kAcceptDelayHeader, "1"}},
          .connect_timeout = kConnectTimeout,
          .stall_timeout = kStallTimeout};
}

net::ClientResponse AdminClient::send(net::ClientRequest request) {
  if (request.method == "GET") {
    return get_http_client().send(request);
  }
  bool may_have_effect = false;
  request.is_idempotent = false;
  request.on_send = [&] { may_have_effect = true; };
  request.is_error_status_accepted = true;
  try {
    net::ClientResponse response = get_http_client().send(request);
    if (response.status / 100 != 2) {
      may_have_effect = !net::is_refusal_status(response.status);
      throw net::make_response_error(response.status, response.headers, response.body);
    }
    return response;
  } catch (const Error& error) {
    // The code stays, since it tells a damaged input or a full disk from an outage.
    throw may_have_effect ? Error(error.get_code(), "{}",
                                  net::make_unknown_outcome_error("the command", error).what())
                          : error;
  }
}

net::HttpClient& AdminClient::get_http_client() {
  std::call_once(http_client_created_, [this] {
    http_client_.emplace(client::load_http_settings(url, client::Config::load_global()).client);
  });
  return *http_client_;
}

std::string make_repository_path(std::string_view name) {
  return "repositories/" + net::encode_url_component(name);
}

}  // namespace weir::cli
