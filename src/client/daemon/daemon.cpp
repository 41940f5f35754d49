#include "client/daemon/daemon.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "client/daemon/daemon_process.h"
#include "platform/process.h"
#include "platform/stop_signal.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kIdleTimeout{60};

Bytes format_status(const DaemonServices& services) {
  nlohmann::json status = {{"pid", get_process_id()}, {"log", get_daemon_log_path()}};
  for (const auto& service : services) {
    service->add_status(status);
  }
  return status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

void run_daemon(bool detaches, absl::FunctionRef<DaemonServices(LocalServer&)> create_services) {
  create_daemon_directory();
  const File lock = File::open(get_daemon_directory(), OpenMode::directory_lock);
  if (!lock.try_lock()) {
    return;
  }
  LocalServer server(get_daemon_socket_path());
  prepare_daemon_process(detaches);
  catch_stop_signals();
  const DaemonServices services = create_services(server);
  server.add_handler(std::string(kDaemonStatusMethod),
                     [&](ByteView, const std::stop_token&) { return format_status(services); });
  server.add_handler(std::string(kDaemonStopMethod), [](ByteView, const std::stop_token&) {
    request_process_stop();
    return Bytes();
  });
  server.start();
  const absl::Cleanup stop_server = [&] { server.stop(); };

  std::optional<uint64_t> previous_count = 0;
  while (!wait_for_stop_signal(kIdleTimeout)) {
    const std::optional<uint64_t> call_count = server.get_call_count_if_idle();
    if (call_count && call_count == previous_count &&
        std::ranges::none_of(services, &DaemonService::has_work)) {
      return;
    }
    previous_count = call_count;
  }
}

}  // namespace weir::client
