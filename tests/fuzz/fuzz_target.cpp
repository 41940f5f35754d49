#include "fuzz_target.h"

#include <sys/socket.h>

#include "git/hasher.h"
#include "net/server/connection.h"
#include "util/error.h"

namespace weir::fuzz {

std::vector<FuzzTarget> list_all_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto list_targets :
       {list_git_targets, list_wire_targets, list_server_targets, list_swarm_targets,
        list_browse_targets, list_storage_targets, list_client_targets}) {
    std::ranges::move(list_targets(), std::back_inserter(targets));
  }
  return targets;
}

void check_property(bool condition, std::source_location location) {
  if (!condition) {
    throw Error(ErrorCode::internal, "the property at {}:{} does not hold", location.file_name(),
                location.line());
  }
}

git::ObjectId get_sample_id() {
  return git::hash_bytes(kAlgorithm, "sample");
}

Path write_temporary_file(const Path& relative_path, ByteView content) {
  static const TemporaryDirectory directory;
  Path path = directory.get_path() / relative_path;
  std::filesystem::create_directories(path.parent_path());
  write_file(path, content);
  return path;
}

std::pair<ByteView, ByteView> split_arguments(ByteView input) {
  const size_t separator = input.find('\0');
  return {input.substr(0, separator),
          separator == ByteView::npos ? ByteView() : input.substr(separator + 1)};
}

void serve_connection(ByteView input, const net::Handler& handler) {
  std::array<int, 2> descriptors{};
  check_property(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  File client{FileDescriptor(descriptors[0]), "client socket"};
  net::TrafficCounters counters;
  const net::ConnectionTimeouts timeouts{.stall = Milliseconds(1)};
  net::Connection connection(FileDescriptor(descriptors[1]), nullptr, counters, timeouts);
  client.write(input);
  ::shutdown(client.get_descriptor(), SHUT_WR);
  const auto run_handler = [&](const net::Handler&, net::Request& request,
                               net::Response& response) { handler(request, response); };
  while (connection.process_input({run_handler})) {
  }
}

void for_each_request(ByteView input, const std::function<void(const net::Request&)>& visit) {
  std::exception_ptr error;
  serve_connection(input, [&](net::Request& request, net::Response& /*response*/) {
    try {
      if (!error) {
        visit(request);
      }
    } catch (...) {
      error = std::current_exception();
    }
  });
  if (error) {
    std::rethrow_exception(error);
  }
}

}  // namespace weir::fuzz
