#pragma once

#include <cstdint>
#include <string>

namespace weir::server {

enum class LogFormat : uint8_t { text, json };
enum class LogLevel : uint8_t { debug, info, warning };

struct LogOptions {
  LogFormat format = LogFormat::text;
  LogLevel level = LogLevel::info;
};

// Sends spdlog's messages to standard error, each as exactly one line with the time in UTC, the
// level and `node_name`. Call it before any thread starts.
void configure_logging(const LogOptions& options, const std::string& node_name);

}  // namespace weir::server
