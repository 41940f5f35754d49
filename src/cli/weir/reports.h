// The JSON and the text for results that several subcommands print.

#pragma once

#include <nlohmann/json.hpp>

#include "cli/weir/console.h"
#include "client/workspace/checkout/checkout.h"
#include "client/workspace/files/local_changes.h"

namespace weir::cli {

// Returns text such as "1 file" or "3 files".
std::string format_count(uint64_t count, std::string_view noun);

// Returns UTC text such as "2027-01-31 09:30:00Z" for seconds since 1970.
std::string format_time(int64_t unix_time);

nlohmann::json to_json(const std::optional<git::ObjectId>& id);
nlohmann::json to_json(const client::Head& head);
nlohmann::json to_json(const client::SparseState& sparse);
nlohmann::json to_json(const client::RemoteStatistics& statistics);
nlohmann::json to_json(const client::LocalChanges& changes);

// Returns text such as "2.0 GiB, 93% from hosts".
std::string describe_host_share(uint64_t node_bytes, uint64_t host_bytes);
std::string describe_head(const client::Head& head);
std::string describe_sparse_state(const client::SparseState& sparse);
// One line for each path, or a short sentence if there is no change.
std::string describe_local_changes(const client::LocalChanges& changes);

void print_checkout(Console& console, const client::CheckoutResult& result,
                    const client::RemoteStatistics& statistics, bool matches_remote = true);

}  // namespace weir::cli
