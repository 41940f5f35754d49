#include "bench/import.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "bench/clients/branch_pusher.h"
#include "util/threads.h"

namespace weir::bench {

Json import_source(const Deployment& deployment, const SourceRepository& source) {
  spdlog::info("uploading the source");
  deployment.create_repository(source.get_algorithm());
  const ServerUsage usage_before = deployment.read_usage();
  const Clock::time_point start = Clock::now();
  source.push_refs(deployment.get_repository_url(0),
                   {"refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*"});
  deployment.wait_until_idle();
  // A shallow fetch makes each node load what it loads on its first request.
  const std::string head_ref = source.run_git({"symbolic-ref", "HEAD"});
  run_on_threads(deployment.get_node_count(), deployment.get_node_count(), [&](size_t node) {
    SmartHttpClient client(deployment.get_http_client(), deployment.get_repository_url(node));
    fetch_start_point(client, head_ref);
  });
  const double wall_seconds = get_seconds_since(start);
  return {{"wall_seconds", wall_seconds},
          {"server_cpu_seconds", (deployment.read_usage() - usage_before).cpu_seconds}};
}

}  // namespace weir::bench
