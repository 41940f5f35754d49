#pragma once

#include <optional>

#include "util/blocking.h"
#include "util/outage.h"
#include "util/single_flight.h"

namespace weir::server {

// SingleFlight::run() for an admitted request. A request that only waits gives up its slot, and one
// that waits out an outage does so outside the computation that others share.
template <typename Key, typename Value>
Value run_shared(SingleFlight<Key, Value>& flights, const Key& key, auto compute) {
  std::optional<Value> result;
  retry_during_outage([&] {
    std::optional<BlockingScope> blocking(std::in_place);
    result = flights.run(key, [&] {
      blocking.reset();
      return compute();
    });
  });
  return std::move(*result);
}

}  // namespace weir::server
