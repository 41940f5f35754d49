// weir-floor does the least work that a storm needs: it receives the bytes over TLS, passes one
// copy on, applies them, hashes, writes and flushes. `bench/run fleet --side floor` runs it. It
// trusts its peers, and tolerates no fault (journal/storm-floor.md).

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "bench/floor/floor_sync.h"
#include "bench/floor/tls_connection.h"
#include "util/error.h"

namespace weir::bench::floor {
namespace {

void send_stream(SSL_CTX* context, FileDescriptor socket) {
  try {
    std::string name;
    TlsConnection connection = TlsConnection::accept_request(context, std::move(socket), name);
    connection.write(MappedFile(Path(name).filename()).get_data());
    connection.flush();
  } catch (const std::exception& error) {
    fmt::print(stderr, "weir-floor: {}\n", error.what());
  }
}

[[noreturn]] void serve_streams(SSL_CTX* context, int listener) {
  while (true) {
    std::thread(send_stream, context, accept_socket(listener)).detach();
  }
}

int run_main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  FloorSyncOptions options;
  Path tls_directory;
  CLI::App app("The floor of the storm. It works in the current directory.", "weir-floor");
  app.require_subcommand(1);
  app.add_option("--tls", tls_directory, "Holds certificate.pem and key.pem")->required();
  app.add_option("--listener", options.listener, "An inherited listening socket")->required();
  const CLI::App& serve = *app.add_subcommand("serve", "Send the files that agents request");
  CLI::App& sync = *app.add_subcommand("sync", "Receive, relay and apply the streams");
  sync.add_option("--server", options.server_address)->required();
  sync.add_option("--base", options.base)->required();
  sync.add_option("--parents", options.parent_addresses, "One for each stripe")->required();
  sync.add_option("--streams", options.stream_directory, "Replaces the download");
  sync.add_option("--relayed-stripe", options.relayed_stripe);
  sync.add_option("--children", options.child_count);
  sync.add_option("--flush-interval-ms", options.flush_interval_ms);
  CLI11_PARSE(app, argument_count, arguments);
  if (options.child_count > 0 && options.relayed_stripe >= options.parent_addresses.size()) {
    throw Error(ErrorCode::invalid_input, "--relayed-stripe is {}, but there are {} --parents",
                options.relayed_stripe, options.parent_addresses.size());
  }
  const net::TlsContext context = create_tls_context(tls_directory);
  if (serve.parsed()) {
    serve_streams(context.get(), options.listener);
  }
  run_floor_sync(context.get(), options);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace weir::bench::floor

int main(int argument_count, char** arguments) {
  try {
    return weir::bench::floor::run_main(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "weir-floor: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
