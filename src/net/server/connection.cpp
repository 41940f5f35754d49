#include "net/server/connection.h"

#include <spdlog/spdlog.h>

#include "net/server/gzip_source.h"
#include "net/server/request_reader.h"
#include "net/server/response_writer.h"
#include "util/text.h"

namespace weir::net {
namespace {

// Returns false if the response failed after it had begun.
bool run_handler(const Handler& handler, RequestReader& reader, ResponseWriter& response) {
  std::string path;
  try {
    std::optional<GzipSource> decompressed;
    Source& body =
        reader.is_gzip_encoded() ? decompressed.emplace(reader) : static_cast<Source&>(reader);
    Request request = reader.make_request(body);
    path = request.path;
    handler(request, response);
    response.finish();
    return true;
  } catch (const std::exception& exception) {
    const Error error = to_error(exception);
    spdlog::debug("request {} failed: {}", quote_text(path), error.what());
    return response.send_error(error);
  }
}

}  // namespace

bool Connection::serve_request(const HttpServerOptions& options, const Handler& handler) noexcept {
  try {
    RequestReader reader(socket_, input_, options.stall_timeout);
    ResponseWriter response(socket_, options.stall_timeout);
    try {
      if (!reader.read_header(get_deadline_after(options.header_timeout))) {
        return false;
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::unavailable) {
        response.send_error(error);
      }
      throw;
    }
    response.is_chunking_allowed = !reader.is_http_1_0();
    response.is_keep_alive = reader.is_keep_alive() && !reader.is_http_1_0();
    return run_handler(handler, reader, response) && reader.discard_body() &&
           response.is_keep_alive;
  } catch (const std::exception& error) {
    spdlog::debug("closing a connection: {}", error.what());
    return false;
  }
}

}  // namespace weir::net
