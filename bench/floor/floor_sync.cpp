#include "bench/floor/floor_sync.h"

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <latch>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/floor/frame_applier.h"
#include "bench/floor/tls_connection.h"

namespace weir::bench::floor {
namespace {

// Threads that apply frames yield to those that relay, on which other machines depend.
constexpr int kApplyingNiceIncrement = 5;

using SharedFrame = std::shared_ptr<const Bytes>;

// Has no bound but the stripe's size, so that a slow consumer delays no other.
class FrameQueue {
 public:
  void push_frame(SharedFrame frame) {
    const std::lock_guard lock(mutex_);
    frames_.push_back(std::move(frame));
    pushed_.notify_one();
  }

  SharedFrame pop_frame() {
    std::unique_lock lock(mutex_);
    pushed_.wait(lock, [this] { return !frames_.empty(); });
    SharedFrame frame = std::move(frames_.front());
    frames_.pop_front();
    return frame;
  }

 private:
  std::mutex mutex_;
  std::condition_variable pushed_;
  std::deque<SharedFrame> frames_;
};

bool is_last_frame(ByteView frame) {
  return frame.size() == kFrameHeaderBytes;
}

template <typename Task>
std::jthread start_thread(Task task) {
  return std::jthread([task](const std::stop_token& stop_token) {
    try {
      task(stop_token);
    } catch (const std::exception& error) {
      fmt::print(stderr, "weir-floor: {}\n", error.what());
      std::_Exit(EXIT_FAILURE);
    }
  });
}

void flush_file_system() {
  if (syncfs(File::open(".", OpenMode::read).get_descriptor()) != 0) {
    throw_system_error("flush", "the file system");
  }
}

class FloorSync {
 public:
  FloorSync(SSL_CTX* context, const FloorSyncOptions& options)
      : context_(context),
        options_(options),
        queues_(options.child_count > 0 ? options.child_count + 1 : 0) {}

  void run_threads() {
    std::vector<std::jthread> relay_threads;
    relay_threads.reserve(queues_.size());
    for (size_t child = 0; child < options_.child_count; ++child) {
      relay_threads.push_back(start_thread([=, this](auto) { serve_child(queues_[child]); }));
    }
    if (!queues_.empty()) {
      relay_threads.push_back(start_thread([this](auto) { receive_relayed_stripe(); }));
    }
    std::jthread flusher = start_thread([this](const auto& stop) { flush_repeatedly(stop); });
    std::vector<std::jthread> applying_threads;
    applying_threads.push_back(start_thread([this](auto) { apply_base_stream(); }));
    for (size_t stripe = 0; stripe < options_.parent_addresses.size(); ++stripe) {
      applying_threads.push_back(start_thread([=, this](auto) { apply_stripe(stripe); }));
    }
    applying_threads.clear();
    flusher.request_stop();
    const double files_seconds = get_seconds_since(start_time_);
    flush_file_system();
    print_report(files_seconds);
  }

 private:
  std::unique_ptr<Source> open_stream(const std::string& address, const std::string& name) const {
    if (!options_.stream_directory.empty()) {
      return std::make_unique<File>(File::open(options_.stream_directory / name, OpenMode::read));
    }
    return std::make_unique<TlsConnection>(TlsConnection::request_stream(context_, address, name));
  }

  std::unique_ptr<Source> open_stripe(size_t stripe) const {
    return open_stream(options_.parent_addresses[stripe], fmt::format("stripe-{}", stripe));
  }

  // Replaces the content of `frame`. Returns false if it ends the stream.
  bool receive_frame(Source& stream, Bytes& frame) {
    frame.resize(std::max(frame.size(), kFrameHeaderBytes));
    read_fully(stream, MutableByteView(frame).first(kFrameHeaderBytes));
    frame.resize(kFrameHeaderBytes + load_big_endian<uint32_t>(frame.data()));
    read_fully(stream, MutableByteView(frame).subspan(kFrameHeaderBytes));
    stream_bytes_ += frame.size();
    return !is_last_frame(frame);
  }

  void receive_relayed_stripe() {
    const std::unique_ptr<Source> stream = open_stripe(options_.relayed_stripe);
    for (bool has_more = true; has_more;) {
      const auto frame = std::make_shared<Bytes>();
      has_more = receive_frame(*stream, *frame);
      for (FrameQueue& queue : queues_) {
        queue.push_frame(frame);
      }
    }
  }

  void serve_child(FrameQueue& queue) const {
    std::string stream_name;
    TlsConnection connection =
        TlsConnection::accept_request(context_, accept_socket(options_.listener), stream_name);
    for (bool has_more = true; has_more;) {
      const SharedFrame frame = queue.pop_frame();
      connection.write(*frame);
      connection.flush();
      has_more = !is_last_frame(*frame);
    }
  }

  void apply_base_stream() {
    const std::unique_ptr<Source> stream = open_stream(options_.server_address, options_.base);
    const PathSet no_paths;
    FrameApplier applier(no_paths);
    Bytes frame;
    receive_frame(*stream, frame);
    skipped_paths_ = applier.apply_frame(frame);
    header_applied_.count_down();
    while (receive_frame(*stream, frame)) {
      applier.apply_frame(frame);
    }
  }

  void apply_stripe(size_t stripe) {
    // On Linux this changes the calling thread only.
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kApplyingNiceIncrement);
    FrameApplier applier(skipped_paths_);
    if (stripe == options_.relayed_stripe && !queues_.empty()) {
      header_applied_.wait();
      for (SharedFrame frame; !is_last_frame(*(frame = queues_.back().pop_frame()));) {
        applier.apply_frame(*frame);
      }
      return;
    }
    const std::unique_ptr<Source> stream = open_stripe(stripe);
    header_applied_.wait();
    for (Bytes frame; receive_frame(*stream, frame);) {
      applier.apply_frame(frame);
    }
  }

  // The disk then works while the cores do, and the last flush has little left to write.
  void flush_repeatedly(const std::stop_token& stop_token) const {
    while (options_.flush_interval_ms > 0 && !stop_token.stop_requested()) {
      flush_file_system();
      std::this_thread::sleep_for(Milliseconds(options_.flush_interval_ms));
    }
  }

  void print_report(double files_seconds) const {
    const double flush_seconds = get_seconds_since(start_time_) - files_seconds;
    const uint64_t received_bytes = options_.stream_directory.empty() ? stream_bytes_.load() : 0;
    const nlohmann::json report = {
        {"seconds", {{"files", files_seconds}, {"flush", flush_seconds}}},
        {"transfer", {{"received_bytes", received_bytes}}}};
    fmt::print("{}\n", report.dump());
    std::fflush(stdout);
  }

  SSL_CTX* const context_;
  const FloorSyncOptions& options_;
  const Clock::time_point start_time_ = Clock::now();
  // One for each child, and then this agent's own. An agent without children has none.
  std::vector<FrameQueue> queues_;
  std::atomic<uint64_t> stream_bytes_ = 0;
  // Written before `header_applied_` opens, and only read afterwards.
  PathSet skipped_paths_;
  std::latch header_applied_{1};
};

}  // namespace

void run_floor_sync(SSL_CTX* context, const FloorSyncOptions& options) {
  FloorSync(context, options).run_threads();
}

}  // namespace weir::bench::floor
