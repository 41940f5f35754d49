#include "bench/engine/loads/storm/background_load.h"

#include "client/fetch/blob_fetch.h"

namespace weir::bench {
namespace {

constexpr double kBlobPopularitySkew = 2;

}  // namespace

BackgroundLoad::BackgroundLoad(const Deployment& deployment, const BackgroundLoadOptions& options,
                               bool uses_native_reads, std::vector<git::ObjectId> blob_ids,
                               const std::string& start_ref, FailureLog& failures)
    : options_(options), blob_ids_(std::move(blob_ids)), failures_(failures) {
  const std::string ref_prefix = make_unique_ref_prefix();
  for (size_t node = 0; node < deployment.get_node_count(); ++node) {
    const std::string url = deployment.get_repository_url(node);
    SmartHttpClient& client = git_clients_.emplace_back(deployment.get_http_client(), url);
    pushers_.emplace_back(client, ref_prefix + std::to_string(node),
                          fetch_start_point(client, start_ref));
    if (uses_native_reads) {
      remotes_.emplace_back(url, client::RemoteOptions{.http = deployment.get_http_options()});
    }
  }
}

void BackgroundLoad::run_during(Latencies& latencies, absl::FunctionRef<void()> foreground) {
  std::optional<PeriodicTask> reader;
  std::optional<PeriodicTask> pusher;
  if (options_.read_interval.count() > 0) {
    reader.emplace("background reads", options_.read_interval, [&](const std::stop_token&) {
      failures_.try_run([&] { read_blob(latencies.reads); });
    });
  }
  if (options_.push_interval.count() > 0) {
    pusher.emplace("background pushes", options_.push_interval, [&](const std::stop_token&) {
      failures_.try_run([&] { push_commit(latencies.pushes); });
    });
  }
  foreground();
}

Traffic BackgroundLoad::get_traffic() const {
  Traffic total;
  for (const SmartHttpClient& client : git_clients_) {
    total.request_count += client.get_traffic().request_count;
    total.received_bytes += client.get_traffic().received_bytes;
  }
  for (const client::Remote& remote : remotes_) {
    total.request_count += remote.get_statistics().request_count;
    total.received_bytes += remote.get_statistics().received_bytes;
  }
  return total;
}

void BackgroundLoad::read_blob(Samples& samples) {
  const size_t node = read_count_++ % git_clients_.size();
  const git::ObjectId& id =
      blob_ids_[random_.draw_skewed_index(blob_ids_.size(), kBlobPopularitySkew)];
  samples.measure_call([&] {
    if (remotes_.empty()) {
      git_clients_[node].fetch_objects({.wants = {id}}, [](const git::ResolvedObject&) {});
      return;
    }
    client::BlobConsumer discarding_consumer;
    client::TransferProgress silent_progress;
    const client::BlobRequest request{.blobs = {{.id = id}}, .thread_count = 1};
    client::FetchContext context{remotes_[node]};
    client::throw_if_missing(
        client::stream_objects(context, {}, request, discarding_consumer, silent_progress).missing);
  });
}

void BackgroundLoad::push_commit(Samples& samples) {
  BranchPusher& pusher = pushers_[push_count_++ % pushers_.size()];
  pusher.create_commit();
  samples.measure_call([&] { pusher.push_commit(); });
}

}  // namespace weir::bench
