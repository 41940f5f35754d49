// The threads follow the leader/followers pattern. All idle workers wait on one epoll instance, in
// which every idle connection and the listener are armed for one event. The worker that takes an
// event handles it, so a request is never handed from one thread to another. The last idle worker
// starts a new one before it becomes busy.
//
// A suspended response has two sources of events: its socket, for the client's departure, and the
// resume queue. So events name a connection by id, and one that finds it gone or in use is
// harmless.

#include "net/server/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <list>

#include "net/server/connection.h"
#include "net/server/response_writer.h"
#include "net/server/resume_queue.h"
#include "platform/threads.h"
#include "platform/worker_thread.h"
#include "util/replace_key.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr Milliseconds kWorkerIdleTimeout = std::chrono::seconds(10);
constexpr Milliseconds kTimerInterval(125);
// A running handler gets its first check for a keepalive after this time.
constexpr Milliseconds kFirstKeepaliveDelay(500);
constexpr Milliseconds kMinEvictedStallTime(1'000);
// After stop(), a connection has this long to complete its handshake and header, or to send the
// rest of an answered request. A handler that needs longer is logged.
constexpr Milliseconds kStopGrace = std::chrono::seconds(2);
// Far above the rate of keepalives and progress messages, which do not count as progress.
constexpr int64_t kMinDrainBytesPerSecond = 1024;
constexpr ConnectionTimeouts kTimeouts;

// The data of an epoll event: one of these constants, or a connection's id.
constexpr uint64_t kExitEvent = 1;
constexpr uint64_t kListenerEvent = 2;
constexpr uint64_t kResumeEvent = 3;
constexpr uint64_t kFirstConnectionId = 4;
constexpr uint32_t kInputOnce = EPOLLIN | EPOLLONESHOT;

// Every connection needs a descriptor, and the default soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// Eviction frees more than is needed, so that new connections need no eviction.
uint64_t count_excess(uint64_t usage, uint64_t limit) {
  return usage - std::min(usage, limit - limit / 8);
}

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const HttpServerOptions& options, Handler handler)
      : options_(options),
        handler_(std::move(handler)),
        tls_context_(options.tls.has_certificate() ? create_server_tls_context(options.tls)
                                                   : nullptr),
        listener_(listen_on(options.address)),
        port_(get_local_port(listener_)) {
    // OpenSSL writes to sockets without MSG_NOSIGNAL.
    std::signal(SIGPIPE, SIG_IGN);
    raise_descriptor_limit();
    update_limits();
    const std::scoped_lock lock(mutex_);
    if (!try_arm(EPOLL_CTL_ADD, listener_.get(), kListenerEvent, kInputOnce) ||
        !try_arm(EPOLL_CTL_ADD, resume_queue_->get_descriptor(), kResumeEvent, kInputOnce) ||
        !try_arm(EPOLL_CTL_ADD, exit_event_.get(), kExitEvent, EPOLLIN) || !try_start_worker()) {
      throw_system_error("serve on", options.address.to_string());
    }
    timer_task_.emplace("connection timers", kTimerInterval, [this](const auto&) { run_timers(); });
  }

  void stop(Deadline deadline) {
    std::unique_lock lock(mutex_);
    stop_accepting();
    state_changed_.wait_until(lock, deadline, [&] { return slots_.empty(); });
    for (auto& [id, slot] : slots_) {
      slot.connection.get_socket().shut_down();
    }
    state_changed_.wait(lock, [&] { return slots_.empty(); });
    ::eventfd_write(exit_event_.get(), 1);
    state_changed_.wait(lock, [&] { return workers_.empty(); });
    lock.unlock();
    timer_task_.reset();
    ended_workers_.clear();
  }

  void drain_connections(Milliseconds stall_timeout, const std::function<void()>& on_waiting) {
    std::unique_lock lock(mutex_);
    stop_accepting();
    while (close_stalled_connections(stall_timeout) > 0) {
      lock.unlock();
      on_waiting();
      lock.lock();
      state_changed_.wait_for(lock, kTimerInterval, [&] { return slots_.empty(); });
    }
  }

  uint16_t get_port() const { return port_; }

  HttpServerStatistics get_statistics() const {
    const std::scoped_lock lock(mutex_);
    return {.connection_count = slots_.size(),
            .active_request_count = active_request_count_,
            .suspended_request_count = suspended_count_,
            .request_count = request_count_,
            .refused_count = refused_count_,
            .evicted_count = evicted_count_,
            .received_bytes = traffic_.received_bytes,
            .sent_bytes = traffic_.sent_bytes};
  }

 private:
  using Timer = std::pair<Deadline, uint64_t>;  // A time and a slot's id.

  // Only the worker that has unset a slot's `wait` may process its connection or erase it.
  struct Slot {
    Slot(uint64_t slot_id, FileDescriptor descriptor, SSL_CTX* tls_context,
         TrafficCounters& traffic)
        : id(slot_id), connection(std::move(descriptor), tls_context, traffic, kTimeouts) {}

    bool is_suspended() const { return wait && wait->is_suspended; }

    const uint64_t id;
    Connection connection;
    std::set<Timer>::iterator timer;
    bool is_resumption_pending = false;  // It was resumed before its handler had returned.
    std::optional<InputWait> wait;       // Unset while a worker serves the connection.
    bool is_silence_counted = false;
    // While draining: the connection is closed at this time, unless it has by then transferred
    // `required_bytes` in total.
    std::optional<Deadline> drain_deadline;
    int64_t required_bytes = 0;
  };
  using WorkerList = std::list<std::optional<WorkerThread>>;

  bool try_arm(int operation, int descriptor, uint64_t key, uint32_t events) const {
    epoll_event event{.events = events, .data = {.u64 = key}};
    return ::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
  }

  // The methods from here to run_timers() require mutex_, or take it.

  void stop_accepting() {
    is_stopping_ = true;
    stop_time_ = std::min(stop_time_.load(), Clock::now());
    ::shutdown(listener_.get(), SHUT_RDWR);
    for (auto& [id, slot] : slots_) {
      if (slot.is_suspended()) {
        resume_queue_->push(id);
      } else if (slot.wait && !slot.wait->is_inside_request) {
        slot.connection.get_socket().shut_down();
      } else if (slot.wait) {
        set_input_timer(slot);
      }
    }
  }

  void set_timer(Slot& slot, Deadline time) {
    replace_key(timers_, slot.timer, Timer(time, slot.id));
  }

  void set_input_timer(Slot& slot) {
    const InputWait& wait = slot.wait.value();
    set_timer(slot, is_stopping_ && !wait.has_header
                        ? std::min(wait.deadline, stop_time_.load() + kStopGrace)
                        : wait.deadline);
  }

  // Returns the number of the connections that stay open.
  size_t close_stalled_connections(Milliseconds stall_timeout) {
    size_t open_count = 0;
    for (auto& [id, slot] : slots_) {
      Socket& socket = slot.connection.get_socket();
      const int64_t byte_count = socket.count_transferred_bytes();
      if (!slot.drain_deadline || byte_count > slot.required_bytes) {
        slot.drain_deadline = get_deadline_after(stall_timeout);
        slot.required_bytes = byte_count + stall_timeout.count() * kMinDrainBytesPerSecond / 1000;
      }
      if (Clock::now() < *slot.drain_deadline) {
        ++open_count;
      } else {
        socket.shut_down();
        slot.required_bytes = INT64_MAX;
      }
    }
    return open_count;
  }

  // Half of the descriptors stay free for files and for calls to other nodes.
  void update_limits() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    reserved_connection_count_ = std::min<uint64_t>(options_.reserved_count, limit.rlim_cur / 8);
    connection_limit_ = std::min<uint64_t>(options_.max_connection_count,
                                           limit.rlim_cur / 2 - reserved_connection_count_);
  }

  size_t get_request_limit() const {
    return std::min(options_.max_request_count, connection_limit_);
  }

  bool try_start_worker() {
    if (workers_.size() >= options_.max_request_count + options_.reserved_count) {
      return false;
    }
    try {
      WorkerList started(1);
      started.front().emplace([this, position = started.begin()] { run_worker(position); });
      workers_.splice(workers_.end(), started);
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());
      return false;
    }
    ++idle_worker_count_;
    return true;
  }

  void run_worker(WorkerList::iterator position) {
    while (true) {
      epoll_event event{};
      const int event_count = ::epoll_wait(epoll_.get(), &event, 1, kWorkerIdleTimeout.count());
      std::unique_lock lock(mutex_);
      if (event.data.u64 == kExitEvent || (event_count == 0 && idle_worker_count_ > 1)) {
        --idle_worker_count_;
        ended_workers_.splice(ended_workers_.end(), workers_, position);
        state_changed_.notify_all();
        return;
      }
      if (event.data.u64 == kListenerEvent) {
        accept_connection();
      } else if (event.data.u64 == kResumeEvent) {
        resume_connection(lock);
      } else if (Slot* const slot = find_slot(event.data.u64); slot != nullptr && slot->wait) {
        handle_socket_event(*slot, lock);
      }
    }
  }

  Slot* find_slot(uint64_t id) {
    const auto entry = slots_.find(id);
    return entry == slots_.end() ? nullptr : &entry->second;
  }

  void resume_connection(std::unique_lock<std::mutex>& lock) {
    const std::optional<uint64_t> id = resume_queue_->try_pop();
    try_arm(EPOLL_CTL_MOD, resume_queue_->get_descriptor(), kResumeEvent, kInputOnce);
    Slot* const slot = id ? find_slot(*id) : nullptr;
    if (slot != nullptr && slot->is_suspended()) {
      serve_connection(*slot, lock);
    } else if (slot != nullptr) {
      slot->is_resumption_pending = !slot->wait;
    }
  }

  // A suspended slot is armed only for the end of its connection.
  void handle_socket_event(Slot& slot, std::unique_lock<std::mutex>& lock) {
    if (slot.is_suspended()) {
      --suspended_count_;
      close_connection(slot);
    } else {
      serve_connection(slot, lock);
    }
  }

  // At a limit, and after a failure, the listener stays disarmed until a connection is closed or
  // the next run_timers().
  void accept_connection() {
    is_listener_armed_ = false;
    update_limits();
    if (is_stopping_ || slots_.size() >= connection_limit_ + reserved_connection_count_) {
      return;
    }
    FileDescriptor descriptor(
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.is_open() && errno != EAGAIN && errno != ECONNABORTED) {
      return;
    }
    try {
      if (descriptor.is_open()) {
        const uint64_t id = next_id_++;
        std::set<Timer> timer = {{Deadline::max(), id}};  // Allocated before the slot exists.
        Slot& slot = slots_.try_emplace(id, id, std::move(descriptor), tls_context_.get(), traffic_)
                         .first->second;
        slot.timer = timers_.insert(timer.extract(timer.begin())).position;
        register_for_input(slot, {get_deadline_after(kTimeouts.idle)}, EPOLL_CTL_ADD);
      }
    } catch (const std::bad_alloc&) {
      return;
    }
    arm_listener();
  }

  void arm_listener() {
    is_listener_armed_ = try_arm(EPOLL_CTL_MOD, listener_.get(), kListenerEvent, kInputOnce);
  }

  // Closes the connection if the kernel cannot watch it.
  void register_for_input(Slot& slot, const InputWait& wait, int operation) {
    Socket& socket = slot.connection.get_socket();
    if (!try_arm(operation, socket.get_descriptor(), slot.id,
                 wait.is_suspended ? EPOLLRDHUP | EPOLLONESHOT : kInputOnce)) {
      close_connection(slot);
      return;
    }
    slot.wait = wait;
    const bool is_resumed = std::exchange(slot.is_resumption_pending, false) || is_stopping_;
    if (wait.is_suspended) {
      ++suspended_count_;
      if (is_resumed) {
        resume_queue_->push(slot.id);
      }
      return;
    }
    set_input_timer(slot);
    // Above the connection limit, the time that a client was silent in the listen queue counts as
    // stall time.
    if (count_excess(slots_.size(), connection_limit_) > 0 && !slot.is_silence_counted) {
      socket.get_stall_timer().reset(socket.get_silent_time());
      slot.is_silence_counted = operation == EPOLL_CTL_MOD;
    }
    socket.get_stall_timer().begin_wait();
    buffered_bytes_ += wait.buffered_bytes;
    if (buffered_bytes_ > 2 * options_.max_buffered_bytes) {
      timer_task_->wake();
    }
  }

  void close_connection(Slot& slot) {
    timers_.erase(slot.timer);
    slots_.erase(slots_.find(slot.id));
    if (!is_listener_armed_ && !is_stopping_) {
      arm_listener();
    }
    state_changed_.notify_all();
  }

  void serve_connection(Slot& slot, std::unique_lock<std::mutex>& lock) {
    if (slot.is_suspended()) {
      --suspended_count_;
    } else {
      set_timer(slot, get_deadline_after(kFirstKeepaliveDelay));
    }
    buffered_bytes_ -= std::exchange(slot.wait, std::nullopt).value().buffered_bytes;
    const bool has_spare_worker = --idle_worker_count_ > 0 || try_start_worker();
    const size_t request_limit = has_spare_worker ? get_request_limit() : 0;
    const bool is_reuse_allowed = slots_.size() <= connection_limit_ && !is_stopping_;
    // Suspended responses cannot be evicted, so they leave some connections to other requests.
    const bool is_suspension_allowed =
        !is_stopping_ && suspended_count_ < connection_limit_ - connection_limit_ / 32;
    lock.unlock();
    const auto run_handler = [&](const Handler& continuation, Request& request,
                                 Response& response) {
      handle_request(continuation, request, response, request_limit);
    };
    const std::optional<InputWait> wait = slot.connection.process_input(
        {run_handler, is_reuse_allowed, is_suspension_allowed ? make_resumer(slot.id) : nullptr});
    lock.lock();
    ++idle_worker_count_;
    if (wait && (wait->is_inside_request || !is_stopping_)) {
      register_for_input(slot, *wait, EPOLL_CTL_MOD);
    } else {
      close_connection(slot);
    }
  }

  // Returns an empty function if memory is short.
  std::function<void()> make_resumer(uint64_t id) const noexcept {
    try {
      return [queue = resume_queue_, id] { queue->push(id); };
    } catch (const std::bad_alloc&) {
      return nullptr;
    }
  }

  // It visits the connections only while a resource is short.
  void evict_stalled_connections() {
    uint64_t excess_connection_count = count_excess(slots_.size(), connection_limit_);
    uint64_t excess_request_count = count_excess(active_request_count_, get_request_limit());
    uint64_t excess_bytes = count_excess(buffered_bytes_, options_.max_buffered_bytes);
    if (excess_connection_count + excess_request_count + excess_bytes == 0) {
      return;
    }
    std::vector<std::pair<Clock::duration, Slot*>> candidates;
    for (auto& [id, slot] : slots_) {
      if (slot.is_suspended()) {
        continue;
      }
      const StallTimer& timer = slot.connection.get_socket().get_stall_timer();
      // A connection that is evicted but not yet closed sorts first, so that it counts as freed.
      candidates.emplace_back(timer.is_evicted() ? Clock::duration::max() : timer.get_stall_time(),
                              &slot);
    }
    std::ranges::sort(candidates, std::greater());
    for (const auto& [stall_time, slot] : candidates) {
      const uint64_t freed_bytes = slot->wait ? slot->wait->buffered_bytes : 0;
      const uint64_t freed_request_count = slot->wait ? 0 : 1;
      const bool is_needed =
          (freed_bytes > 0 && excess_bytes > 0) ||
          (stall_time >= kMinEvictedStallTime &&
           (excess_connection_count > 0 || (freed_request_count > 0 && excess_request_count > 0)));
      Socket& socket = slot->connection.get_socket();
      evicted_count_ += is_needed && socket.try_evict() ? 1 : 0;
      if (socket.get_stall_timer().is_evicted()) {
        excess_connection_count -= std::min<uint64_t>(excess_connection_count, 1);
        excess_request_count -= std::min(excess_request_count, freed_request_count);
        excess_bytes -= std::min(excess_bytes, freed_bytes);
      }
    }
  }

  // A shutdown raises an event, and the worker that takes it erases the slot.
  void run_timers() {
    WorkerList ended_workers;
    std::vector<std::shared_ptr<ResponseWriter>> responses;
    {
      const std::scoped_lock lock(mutex_);
      ended_workers.swap(ended_workers_);
      evict_stalled_connections();
      const Clock::time_point now = Clock::now();
      while (!timers_.empty() && timers_.begin()->first <= now) {
        Slot& slot = slots_.at(timers_.begin()->second);
        if (slot.wait && !slot.is_suspended()) {
          set_timer(slot, Deadline::max());
          slot.connection.get_socket().shut_down();
        } else if (std::shared_ptr<ResponseWriter> response = slot.connection.get_response()) {
          set_timer(slot, response->get_next_keepalive_time(now));
          responses.push_back(std::move(response));
        } else {
          set_timer(slot, now + kFirstKeepaliveDelay);
        }
      }
      if (!is_listener_armed_ && !is_stopping_) {
        arm_listener();
      }
    }
    for (const std::shared_ptr<ResponseWriter>& response : responses) {
      response->send_keepalive();
    }
  }

  void handle_request(const Handler& continuation, Request& request, Response& response,
                      size_t request_limit) {
    const size_t other_request_count = active_request_count_++;
    const absl::Cleanup count_end = [&] {
      --active_request_count_;
      if (Clock::now() - stop_time_.load() > kStopGrace) {
        spdlog::info("{} {} ran for {:.1f} s after the server stopped accepting", request.method,
                     quote_text(request.path), get_seconds_since(stop_time_));
      }
    };
    if (other_request_count >= request_limit &&
        !(options_.is_essential && options_.is_essential(request))) {
      ++refused_count_;
      throw Error(ErrorCode::overloaded, "the server is overloaded: {} requests are in progress",
                  other_request_count);
    }
    request_count_ += continuation ? 0 : 1;
    (continuation ? continuation : handler_)(request, response);
  }

  const HttpServerOptions options_;
  const Handler handler_;
  const TlsContext tls_context_;
  FileDescriptor listener_;
  const uint16_t port_;
  const FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor exit_event_{::eventfd(0, EFD_CLOEXEC)};
  const std::shared_ptr<ResumeQueue> resume_queue_ = std::make_shared<ResumeQueue>();
  TrafficCounters traffic_;
  std::atomic<uint64_t> active_request_count_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> refused_count_ = 0;
  std::atomic<Clock::time_point> stop_time_ = Clock::time_point::max();

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  absl::node_hash_map<uint64_t, Slot> slots_;
  // For each slot's id: the end of its wait for input, or else the time of its next keepalive.
  std::set<Timer> timers_;
  uint64_t next_id_ = kFirstConnectionId;
  size_t suspended_count_ = 0;
  WorkerList workers_;
  WorkerList ended_workers_;  // They are joined without the mutex.
  size_t idle_worker_count_ = 0;
  size_t connection_limit_ = 0;
  size_t reserved_connection_count_ = 0;
  uint64_t buffered_bytes_ = 0;  // Of the slots that wait.
  uint64_t evicted_count_ = 0;
  bool is_listener_armed_ = true;
  bool is_stopping_ = false;

  std::optional<PeriodicTask> timer_task_;
};

HttpServer::HttpServer(const HttpServerOptions& options, Handler handler)
    : implementation_(std::make_unique<Implementation>(options, std::move(handler))) {}

HttpServer::~HttpServer() {
  stop(Clock::now());
}

void HttpServer::stop(Deadline deadline) {
  implementation_->stop(deadline);
}

void HttpServer::drain_connections(Milliseconds stall_timeout,
                                   const std::function<void()>& on_waiting) {
  implementation_->drain_connections(stall_timeout, on_waiting);
}

uint16_t HttpServer::get_port() const {
  return implementation_->get_port();
}

HttpServerStatistics HttpServer::get_statistics() const {
  return implementation_->get_statistics();
}

}  // namespace weir::net
