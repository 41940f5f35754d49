#pragma once

#include <deque>
#include <vector>

#include "bench/engine/clients/branch_pusher.h"
#include "bench/engine/random.h"
#include "bench/engine/target/deployment.h"
#include "client/transport/remote.h"
#include "platform/threads.h"

namespace weir::bench {

struct BackgroundLoadOptions {
  // The delay between the end of one operation and the start of the next. Zero turns it off.
  Milliseconds read_interval{20};
  Milliseconds push_interval{100};
};

// One developer who reads single blobs and one who pushes small commits, on open connections and to
// each node in turn. They show what a storm does to everybody else.
class BackgroundLoad {
 public:
  struct Latencies {
    Samples reads;
    Samples pushes;
  };

  // `blob_ids` are the blobs to read, most popular first. `deployment` and `failures` must outlive
  // this object.
  BackgroundLoad(const Deployment& deployment, const BackgroundLoadOptions& options,
                 bool uses_native_reads, std::vector<git::ObjectId> blob_ids,
                 const std::string& start_ref, FailureLog& failures);

  // Runs the load, and adds to `latencies`, until `foreground` and the last operations have
  // returned.
  void run_during(Latencies& latencies, absl::FunctionRef<void()> foreground);

  // Everything that the load has requested so far.
  Traffic get_traffic() const;

 private:
  void read_blob(Samples& samples);
  void push_commit(Samples& samples);

  const BackgroundLoadOptions options_;
  const std::vector<git::ObjectId> blob_ids_;
  FailureLog& failures_;
  // One element for each node. `remotes_` is empty unless reads use the native protocol.
  std::deque<SmartHttpClient> git_clients_;
  std::deque<client::Remote> remotes_;
  std::deque<BranchPusher> pushers_;
  Random random_{1};
  size_t read_count_ = 0;
  size_t push_count_ = 0;
};

}  // namespace weir::bench
