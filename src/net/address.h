#pragma once

#include <cstdint>
#include <string>

namespace weir::net {

struct Address {
  std::string host;  // A name or a numeric address, without brackets.
  uint16_t port = 0;

  // Parses "HOST:PORT" or "[IPV6]:PORT". Throws invalid_input.
  static Address parse(std::string_view text);

  std::string to_string() const;
  // True for "localhost", 127.0.0.0/8 and ::1.
  bool is_loopback() const;

  bool operator==(const Address&) const = default;
};

// An http or https URL.
struct Url {
  std::string scheme;
  std::string user;      // Decoded; empty if absent.
  std::string password;  // Decoded; empty if absent.
  Address address;       // With the scheme's default port if the text has none.
  std::string path;      // Still percent-encoded, with no trailing slash.

  // Throws invalid_input, with a message that does not contain the password.
  static Url parse(std::string_view text);

  // Returns "SCHEME://HOST:PORT".
  std::string get_origin() const;
  // Returns "HOST:PORT", or "HOST" for the scheme's default port.
  std::string get_authority() const;
};

}  // namespace weir::net
