#pragma once

#include <map>

#include "server/simulation/scheduler.h"
#include "server/tier/bucket.h"

namespace weir::server::simulation {

// An object store in memory. Writes and deletions pause, and may take effect long after they have
// failed. It may acknowledge a first write that it has dropped or damaged, and damage or cut a
// read, but it keeps an object that it once stored intact.
class SimulatedBucket final : public Bucket {
 public:
  explicit SimulatedBucket(Scheduler& scheduler) : scheduler_(scheduler) {}

  void put_object(const std::string& key, ContentOpener open_content, uint64_t size_bytes) override;
  std::unique_ptr<Source> open_object(const std::string& key, uint64_t offset,
                                      uint64_t length) override;
  void delete_object(const std::string& key) override;
  void list_objects(const std::string& prefix,
                    absl::FunctionRef<void(std::string_view key)> visit) override;

  // Executes one of the requests that failed, if there is one.
  void deliver_delayed_request();

  struct Object {
    Bytes content;
    bool is_intact = true;
  };

  std::map<std::string, Object> objects;
  std::vector<std::function<void()>> delayed_requests;
  bool is_down = false;
  bool damages_reads = false;
  uint64_t fault_percent = 0;

 private:
  void execute_request(std::function<void()> request);
  void check_availability() const;

  Scheduler& scheduler_;
};

}  // namespace weir::server::simulation
