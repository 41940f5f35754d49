#include "server/node/logging.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "util/clock.h"
#include "util/text.h"

namespace weir::server {
namespace {

std::string format_time(spdlog::log_clock::time_point time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z",
                     fmt::gmtime(spdlog::log_clock::to_time_t(seconds)),
                     std::chrono::floor<Milliseconds>(time - seconds).count());
}

class LineFormatter final : public spdlog::formatter {
 public:
  LineFormatter(LogFormat format, std::string node_name)
      : format_(format), node_name_(std::move(node_name)) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const std::string time = format_time(record.time);
    const std::string level = fmt::to_string(spdlog::level::to_string_view(record.level));
    const std::string_view message(record.payload.data(), record.payload.size());
    if (format_ == LogFormat::text) {
      fmt::format_to(std::back_inserter(output), "{} {} {}: {}\n", time, level, node_name_,
                     escape_text(message));
      return;
    }
    const nlohmann::ordered_json fields = {
        {"time", time}, {"level", level}, {"node", node_name_}, {"message", message}};
    fmt::format_to(std::back_inserter(output), "{}\n",
                   fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<LineFormatter>(format_, node_name_);
  }

 private:
  const LogFormat format_;
  const std::string node_name_;
};

}  // namespace

void configure_logging(const LogOptions& options, const std::string& node_name) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
  auto logger =
      std::make_shared<spdlog::logger>("weir", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::make_unique<LineFormatter>(options.format, node_name));
  logger->set_level(kLevels.at(static_cast<size_t>(options.level)));
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace weir::server
