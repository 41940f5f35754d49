#include "net/client/socks.h"

namespace weir::net {
namespace {

constexpr char kVersion = 5;
constexpr char kNoAuthentication = 0;
constexpr char kPasswordAuthentication = 2;
constexpr char kPasswordVersion = 1;
constexpr char kConnectCommand = 1;
constexpr char kIpv4Type = 1;
constexpr char kNameType = 3;
constexpr char kIpv6Type = 4;
constexpr size_t kIpv4Bytes = 4;
constexpr size_t kIpv6Bytes = 16;
constexpr size_t kPortBytes = 2;

Bytes read_exactly(ByteStream& stream, size_t size, Waiter& waiter) {
  Bytes data(size, '\0');
  for (size_t offset = 0; offset < size;) {
    const size_t count = stream.read(MutableByteView(data).subspan(offset), waiter);
    if (count == 0) {
      waiter.fail("the SOCKS proxy closed the connection");
    }
    offset += count;
  }
  return data;
}

Bytes prefix_with_length(const std::string& text) {
  if (text.size() > UINT8_MAX) {
    throw Error(ErrorCode::invalid_input,
                "a host name, user name or password for a SOCKS proxy exceeds 255 bytes");
  }
  return static_cast<char>(text.size()) + text;
}

void authenticate(ByteStream& stream, const Url& proxy, Waiter& waiter) {
  stream.write(Bytes{kVersion, 2, kNoAuthentication, kPasswordAuthentication}, waiter);
  const Bytes choice = read_exactly(stream, 2, waiter);
  if (choice == Bytes{kVersion, kPasswordAuthentication}) {
    stream.write(
        kPasswordVersion + prefix_with_length(proxy.user) + prefix_with_length(proxy.password),
        waiter);
    if (read_exactly(stream, 2, waiter)[1] != 0) {
      waiter.fail("the SOCKS proxy refused the user name and password");
    }
  } else if (choice != Bytes{kVersion, kNoAuthentication}) {
    waiter.fail("the proxy does not offer SOCKS5 with a password or with no authentication");
  }
}

Bytes encode_address(const Address& address) {
  const Bytes port{static_cast<char>(address.port >> 8), static_cast<char>(address.port)};
  if (const std::optional<Bytes> ip_address = parse_ip_address(address.host)) {
    return (ip_address->size() == kIpv4Bytes ? kIpv4Type : kIpv6Type) + *ip_address + port;
  }
  return kNameType + prefix_with_length(address.host) + port;
}

}  // namespace

void open_socks_tunnel(ByteStream& stream, const Url& proxy, const Address& server,
                       Waiter& waiter) {
  authenticate(stream, proxy, waiter);
  stream.write(Bytes{kVersion, kConnectCommand, 0} + encode_address(server), waiter);
  // The reply is the version, a status, a reserved byte, and the type of the address that follows.
  const Bytes reply = read_exactly(stream, 4, waiter);
  if (reply[1] != 0) {
    waiter.fail(fmt::format("the SOCKS proxy could not connect (status {})",
                            static_cast<uint8_t>(reply[1])));
  }
  size_t address_bytes = reply[3] == kIpv4Type ? kIpv4Bytes : kIpv6Bytes;
  if (reply[3] == kNameType) {
    address_bytes = static_cast<uint8_t>(read_exactly(stream, 1, waiter)[0]);
  }
  read_exactly(stream, address_bytes + kPortBytes, waiter);
}

}  // namespace weir::net
