#include "net/ip_network.h"

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <climits>

#include "util/error.h"
#include "util/text.h"

namespace weir::net {

namespace ip = boost::asio::ip;

std::optional<IpAddress> IpAddress::try_parse(std::string_view text) {
  boost::system::error_code error;
  ip::address parsed = ip::make_address(std::string(text), error);
  if (error || text.find('\0') != std::string_view::npos) {
    return std::nullopt;
  }
  if (parsed.is_v6() && parsed.to_v6().is_v4_mapped()) {
    parsed = ip::make_address_v4(ip::v4_mapped, parsed.to_v6());
  }
  IpAddress address;
  address.is_ipv6_ = parsed.is_v6();
  if (address.is_ipv6_) {
    address.bytes_ = parsed.to_v6().to_bytes();
  } else {
    std::ranges::copy(parsed.to_v4().to_bytes(), address.bytes_.begin());
  }
  return address;
}

IpAddress IpAddress::keep_prefix(size_t prefix_length) const {
  IpAddress prefix = *this;
  for (uint8_t& byte : prefix.bytes_) {
    const size_t kept_bit_count = std::min<size_t>(prefix_length, CHAR_BIT);
    byte &= ~(0xFFU >> kept_bit_count);
    prefix_length -= kept_bit_count;
  }
  return prefix;
}

std::string IpAddress::to_string() const {
  return is_ipv6_ ? ip::address_v6(bytes_).to_string()
                  : ip::address_v4({bytes_[0], bytes_[1], bytes_[2], bytes_[3]}).to_string();
}

std::optional<IpNetwork> IpNetwork::try_parse(std::string_view text) {
  const size_t slash_offset = text.find('/');
  if (slash_offset == std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<IpAddress> address = IpAddress::try_parse(text.substr(0, slash_offset));
  const std::optional<uint64_t> prefix_length = parse_unsigned(text.substr(slash_offset + 1));
  if (!address || !prefix_length || *prefix_length > address->get_bit_count()) {
    return std::nullopt;
  }
  return IpNetwork(*address, *prefix_length);
}

IpNetwork IpNetwork::parse(std::string_view text) {
  const std::optional<IpNetwork> network = try_parse(text);
  if (!network) {
    throw Error(ErrorCode::invalid_input,
                "{} is not a network; expected ADDRESS/PREFIX_LENGTH, such as 10.1.0.0/16",
                quote_text(text));
  }
  if (IpAddress::try_parse(text.substr(0, text.find('/'))) != network->first_address_) {
    throw Error(ErrorCode::invalid_input,
                "the network {} has bits set after its prefix; expected {}, or a longer prefix",
                quote_text(text), network->to_string());
  }
  return *network;
}

bool IpNetwork::contains(const IpAddress& address) const {
  return address.keep_prefix(prefix_length_) == first_address_;
}

bool IpNetwork::overlaps(const IpNetwork& other) const {
  return contains(other.first_address_) || other.contains(first_address_);
}

IpNetwork IpNetwork::extend_to(const IpAddress& address) const {
  IpNetwork network = *this;
  while (network.prefix_length_ > 0 && !network.contains(address)) {
    network = IpNetwork(first_address_, network.prefix_length_ - 1);
  }
  return network;
}

std::string IpNetwork::to_string() const {
  return fmt::format("{}/{}", first_address_.to_string(), prefix_length_);
}

bool is_in_any_network(const IpAddress& address, std::span<const IpNetwork> networks) {
  return std::ranges::any_of(networks,
                             [&](const IpNetwork& network) { return network.contains(address); });
}

}  // namespace weir::net
