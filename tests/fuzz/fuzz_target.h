// The table of fuzz targets: one for each parser of this project. scripts/fuzz runs them.

#pragma once

#include <functional>
#include <source_location>
#include <vector>

#include "git/object_id.h"
#include "net/exchange.h"
#include "platform/file.h"

namespace weir::fuzz {

inline constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;

struct FuzzTarget {
  std::string name;
  // Parses an input and uses the result. It may throw an Error with any code but `internal`.
  std::function<void(ByteView)> run;
  std::vector<Bytes> seeds;  // Valid inputs, from which mutation starts.
  // Whether it identifies data by compute_checksum(), whose result the fuzzer otherwise makes zero.
  bool needs_hashes = false;
};

std::vector<FuzzTarget> list_git_targets();
std::vector<FuzzTarget> list_wire_targets();
std::vector<FuzzTarget> list_server_targets();
std::vector<FuzzTarget> list_swarm_targets();
std::vector<FuzzTarget> list_browse_targets();
std::vector<FuzzTarget> list_storage_targets();
std::vector<FuzzTarget> list_client_targets();
std::vector<FuzzTarget> list_all_targets();

// Throws `internal`, which the fuzzer reports as a crash, unless `condition` holds.
void check_property(bool condition,
                    std::source_location location = std::source_location::current());

// An arbitrary id for seeds.
git::ObjectId get_sample_id();

// Replaces `relative_path` in a temporary directory of this process, and returns the full path.
Path write_temporary_file(const Path& relative_path, ByteView content);

// Splits an input that holds two arguments at the first NUL byte. The second may be empty.
std::pair<ByteView, ByteView> split_arguments(ByteView input);

// Serves `input` as the bytes of one connection. The responses stay in the socket's buffer.
void serve_connection(ByteView input, const net::Handler& handler);

// Calls `visit` with each request in `input`, and rethrows what it throws.
void for_each_request(ByteView input, const std::function<void(const net::Request&)>& visit);

// The target for a type with decode() and encode(): what it decodes, it must encode and decode
// again to the same value.
template <typename Message>
FuzzTarget make_codec_target(std::string name, const Message& seed) {
  return {std::move(name),
          [](ByteView input) {
            const Bytes encoded = Message::decode(input).encode();
            check_property(Message::decode(encoded).encode() == encoded);
          },
          {seed.encode()}};
}

}  // namespace weir::fuzz
