#include "client/transport/proximity.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "net/address.h"
#include "util/clock.h"

namespace weir::client {
namespace {

using boost::asio::ip::tcp;

constexpr Milliseconds kProbeTimeout{500};
// A node is near if it connects within twice the fastest time plus this margin.
constexpr Milliseconds kNearMargin{10};

}  // namespace

std::vector<size_t> find_near_nodes(const std::vector<std::string>& urls) {
  boost::asio::io_context context(1);
  tcp::resolver resolver(context);
  std::vector<tcp::resolver::results_type> endpoints;
  std::vector<tcp::socket> sockets;
  for (const std::string& url : urls) {
    const net::Address address = net::Url::parse(url).address;
    boost::system::error_code error;  // A name with no address fails to connect below.
    endpoints.push_back(resolver.resolve(address.host, std::to_string(address.port), error));
    sockets.emplace_back(context);
  }

  std::vector<size_t> near_nodes;
  const auto start = Clock::now();
  for (size_t index = 0; index < urls.size(); ++index) {
    boost::asio::async_connect(sockets[index], endpoints[index],
                               [&, index](boost::system::error_code error, const tcp::endpoint&) {
                                 if (!error) {
                                   near_nodes.push_back(index);
                                 }
                               });
  }
  while (near_nodes.empty() && context.run_one_until(start + kProbeTimeout) > 0) {
  }
  if (!near_nodes.empty()) {
    context.run_for(Clock::now() - start + kNearMargin);
  }
  // Takes the handshakes that finished while this thread was not scheduled.
  context.poll();
  return near_nodes;
}

}  // namespace weir::client
