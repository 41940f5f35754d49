#include "server/simulation/simulated_bucket.h"

#include "util/error.h"

namespace weir::server::simulation {
namespace {

class OwningSource final : public Source {
 public:
  // If `is_cut`, the source fails in place of its end.
  OwningSource(Bytes bytes, bool is_cut)
      : bytes_(std::move(bytes)), source_(bytes_), is_cut_(is_cut) {}

  size_t read(MutableByteView buffer) override {
    const size_t length = source_.read(buffer);
    if (length == 0 && is_cut_) {
      throw Error(ErrorCode::unavailable, "the store has cut the response");
    }
    return length;
  }

 private:
  const Bytes bytes_;
  MemorySource source_;
  const bool is_cut_;
};

}  // namespace

void SimulatedBucket::put_object(const std::string& key, ContentOpener open_content,
                                 uint64_t size_bytes) {
  // In two parts, which start at any offset.
  Object object{Bytes(scheduler_.pick(size_bytes), '\0')};
  read_fully(*open_content(0), object.content);
  object.content += read_all(*open_content(object.content.size()), size_bytes, "an object");
  if (scheduler_.is_drawn(2 * fault_percent)) {
    object.content[scheduler_.pick(size_bytes)] ^= 1;
    object.is_intact = false;
  }
  const bool is_dropped = scheduler_.is_drawn(fault_percent);
  execute_request([this, key, object, is_dropped] {
    if (!is_dropped && !(objects.contains(key) && objects.at(key).is_intact)) {
      objects[key] = object;
    }
  });
}

std::unique_ptr<Source> SimulatedBucket::open_object(const std::string& key, uint64_t offset,
                                                     uint64_t length) {
  check_availability();
  const auto object = objects.find(key);
  if (object == objects.end()) {
    throw Error(ErrorCode::not_found, "there is no object {}", key);
  }
  Bytes bytes = object->second.content.substr(offset, length);
  if (damages_reads) {
    bytes[bytes.size() / 2] ^= 2;
  }
  const bool is_cut = !bytes.empty() && scheduler_.is_drawn(fault_percent);
  bytes.resize(is_cut ? scheduler_.pick(bytes.size()) : bytes.size());
  return std::make_unique<OwningSource>(std::move(bytes), is_cut);
}

void SimulatedBucket::delete_object(const std::string& key) {
  execute_request([this, key] { objects.erase(key); });
}

void SimulatedBucket::list_objects(const std::string& prefix,
                                   absl::FunctionRef<void(std::string_view key)> visit) {
  // The search for one segment's objects is part of a download, which may hold a lock.
  if (prefix.ends_with('/')) {
    scheduler_.pause();
  }
  check_availability();
  for (const auto& [key, object] : std::map(objects)) {
    if (key.starts_with(prefix)) {
      visit(key);
    }
  }
}

void SimulatedBucket::deliver_delayed_request() {
  if (!delayed_requests.empty()) {
    std::swap(delayed_requests[scheduler_.pick(delayed_requests.size())], delayed_requests.back());
    delayed_requests.back()();
    delayed_requests.pop_back();
  }
}

void SimulatedBucket::execute_request(std::function<void()> request) {
  scheduler_.pause();
  check_availability();
  if (scheduler_.is_drawn(fault_percent)) {
    delayed_requests.push_back(std::move(request));
    throw Error(ErrorCode::unavailable, "the request has timed out");
  }
  request();
  scheduler_.pause();
}

void SimulatedBucket::check_availability() const {
  if (is_down) {
    throw Error(ErrorCode::unavailable, "the store is down");
  }
}

}  // namespace weir::server::simulation
