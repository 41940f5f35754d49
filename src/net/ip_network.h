// Numeric IP addresses and networks.

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace weir::net {

// An IPv4 or IPv6 address. An IPv4-mapped IPv6 address equals its IPv4 address.
class IpAddress {
 public:
  // Returns nullopt unless `text` is a numeric address. An IPv6 zone is dropped.
  static std::optional<IpAddress> try_parse(std::string_view text);

  size_t get_bit_count() const { return is_ipv6_ ? 128 : 32; }
  // Returns this address with every bit after the first `prefix_length` cleared.
  IpAddress keep_prefix(size_t prefix_length) const;
  std::string to_string() const;

  auto operator<=>(const IpAddress&) const = default;

 private:
  bool is_ipv6_ = false;
  std::array<uint8_t, 16> bytes_ = {};  // In network order. IPv4 uses the first four.
};

// The addresses of one family that share a prefix. Networks sort by their first address.
class IpNetwork {
 public:
  // `prefix_length` is at most the bit count of `address`, whose later bits are ignored.
  IpNetwork(const IpAddress& address, size_t prefix_length)
      : first_address_(address.keep_prefix(prefix_length)), prefix_length_(prefix_length) {}

  // Parses ADDRESS/PREFIX_LENGTH, and ignores the bits of ADDRESS after the prefix.
  static std::optional<IpNetwork> try_parse(std::string_view text);
  // The same, but it throws invalid_input, also if any of those bits is set.
  static IpNetwork parse(std::string_view text);

  const IpAddress& get_first_address() const { return first_address_; }
  bool contains(const IpAddress& address) const;
  bool overlaps(const IpNetwork& other) const;
  // Returns the smallest network that has this one and `address`, which must be of its family.
  IpNetwork extend_to(const IpAddress& address) const;
  std::string to_string() const;

  auto operator<=>(const IpNetwork&) const = default;

 private:
  IpAddress first_address_;
  size_t prefix_length_;
};

bool is_in_any_network(const IpAddress& address, std::span<const IpNetwork> networks);

}  // namespace weir::net
