#include "bench/engine/loads/import.h"

#include <spdlog/spdlog.h>

#include "bench/engine/clients/branch_pusher.h"
#include "platform/threads.h"

namespace weir::bench {

void import_source(const Deployment& deployment, const SourceRepository& source) {
  spdlog::info("uploading the source");
  deployment.create_repository(source.get_algorithm());
  source.push_refs(deployment.get_repository_url(0),
                   {"refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*"});
  deployment.wait_until_idle();
  // A shallow fetch makes each node load what it loads on its first request.
  const std::string head_ref = source.run_git({"symbolic-ref", "HEAD"});
  run_on_threads(deployment.get_node_count(), deployment.get_node_count(), [&](size_t node) {
    SmartHttpClient client(deployment.get_http_client(), deployment.get_repository_url(node));
    fetch_start_point(client, head_ref);
  });
}

}  // namespace weir::bench
