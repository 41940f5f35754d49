#include "server/metrics/metrics.h"

#include <prometheus/gauge.h>
#include <prometheus/text_serializer.h>

namespace weir::server {

prometheus::Counter& Metrics::add_counter(const std::string& name, const std::string& help,
                                          const Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels);
}

prometheus::Histogram& Metrics::add_duration_histogram(const std::string& name,
                                                       const std::string& help,
                                                       const Labels& labels) {
  const prometheus::Histogram::BucketBoundaries bounds_seconds = {
      0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120};
  auto& family = prometheus::BuildHistogram().Name(name).Help(help).Register(registry_);
  return family.Add(labels, bounds_seconds);
}

void Metrics::observe_counter(const std::string& name, const std::string& help, Reader read,
                              const Labels& labels) {
  prometheus::Counter& counter = add_counter(name, help, labels);
  const std::scoped_lock lock(mutex_);
  updates_.emplace_back(
      [&counter, read = std::move(read)] { counter.Increment(read() - counter.Value()); });
}

void Metrics::observe_gauge(const std::string& name, const std::string& help, Reader read,
                            const Labels& labels) {
  auto& gauge = prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels);
  const std::scoped_lock lock(mutex_);
  updates_.emplace_back([&gauge, read = std::move(read)] { gauge.Set(read()); });
}

std::string Metrics::render_text() {
  const std::scoped_lock lock(mutex_);
  for (const auto& update : updates_) {
    update();
  }
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace weir::server
