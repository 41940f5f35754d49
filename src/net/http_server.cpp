// The threads follow the leader/followers pattern. All idle workers wait on one epoll instance, in
// which every idle connection and the listener are armed for one event. The worker that takes an
// event handles it, so a request is never handed from one thread to another. The last idle worker
// starts a new one before it becomes busy.

#include "net/http_server.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <csignal>
#include <list>

#include "net/server/connection.h"
#include "util/threads.h"

namespace weir::net {
namespace {

constexpr Milliseconds kWorkerIdleTimeout = std::chrono::seconds(10);
constexpr Milliseconds kSweepInterval(250);

// Every connection needs a descriptor, and the default soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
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
    arm(EPOLL_CTL_ADD, listener_.get(), &listener_, EPOLLONESHOT);
    arm(EPOLL_CTL_ADD, exit_event_.get(), &exit_event_, 0);
    start_worker();
    sweeper_.emplace("connection sweep", kSweepInterval, [this](const auto&) { sweep(); });
  }

  void stop(Deadline deadline) {
    sweeper_.reset();
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    ::shutdown(listener_.get(), SHUT_RDWR);
    close_idle_connections(Milliseconds(0), Milliseconds(0));
    state_changed_.wait_until(lock, deadline, [&] { return slots_.empty(); });
    for (Slot& slot : slots_) {
      slot.connection.get_socket().shut_down();
    }
    state_changed_.wait(lock, [&] { return slots_.empty(); });
    ::eventfd_write(exit_event_.get(), 1);
    state_changed_.wait(lock, [&] { return worker_count_ == 0; });
  }

  uint16_t get_port() const { return port_; }

  HttpServerStatistics get_statistics() const {
    const std::scoped_lock lock(mutex_);
    return {.connection_count = slots_.size(),
            .active_request_count = worker_count_ - idle_worker_count_,
            .request_count = request_count_,
            .received_bytes = traffic_.received_bytes,
            .sent_bytes = traffic_.sent_bytes};
  }

 private:
  // Only the worker that took a slot's event may use its connection or erase it.
  struct Slot {
    Connection connection;
    std::list<Slot>::iterator position;
    std::optional<Clock::time_point> idle_since;  // Unset while a worker serves the connection.
    bool is_excess = false;  // Accepted past `max_connection_count`. It serves one request.
  };

  void arm(int operation, int descriptor, void* key, uint32_t flags) const {
    epoll_event event{.events = EPOLLIN | flags, .data = {.ptr = key}};
    if (::epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) {
      throw_system_error("watch", "a socket");
    }
  }

  // Requires mutex_, except in the constructor. stop() waits for the detached thread.
  void start_worker() {
    ++worker_count_;
    ++idle_worker_count_;
    try {
      std::thread([this] { run_worker(); }).detach();
    } catch (const std::system_error& error) {
      --worker_count_;
      --idle_worker_count_;
      spdlog::warn("cannot start a request thread: {}", error.what());
    }
  }

  void run_worker() {
    while (true) {
      epoll_event event{};
      const int event_count = ::epoll_wait(epoll_.get(), &event, 1, kWorkerIdleTimeout.count());
      std::unique_lock lock(mutex_);
      if (event.data.ptr == &exit_event_ || (event_count == 0 && idle_worker_count_ > 1)) {
        --worker_count_;
        --idle_worker_count_;
        state_changed_.notify_all();
        return;
      }
      if (event.data.ptr == &listener_) {
        accept_connection();
      } else if (event_count == 1) {
        serve_connection(*static_cast<Slot*>(event.data.ptr), lock);
      }
    }
  }

  // Requires mutex_. At a limit the listener stays disarmed until the next sweep().
  void accept_connection() {
    is_listener_armed_ = false;
    if (is_stopping_ ||
        slots_.size() >= options_.max_connection_count + options_.max_excess_connection_count) {
      return;
    }
    FileDescriptor descriptor(
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (descriptor.is_open()) {
      Socket socket(std::move(descriptor), tls_context_.get(), traffic_);
      const auto slot = slots_.insert(slots_.end(), Slot{Connection(std::move(socket))});
      slot->position = slot;
      slot->is_excess = slots_.size() > options_.max_connection_count;
      park_connection(*slot, EPOLL_CTL_ADD);
    } else if (errno == EMFILE || errno == ENFILE) {
      return;
    }
    arm_listener();
  }

  // Requires mutex_.
  void arm_listener() {
    arm(EPOLL_CTL_MOD, listener_.get(), &listener_, EPOLLONESHOT);
    is_listener_armed_ = true;
  }

  // Requires mutex_.
  void park_connection(Slot& slot, int operation) {
    slot.idle_since = Clock::now();
    arm(operation, slot.connection.get_socket().get_descriptor(), &slot, EPOLLONESHOT);
  }

  void serve_connection(Slot& slot, std::unique_lock<std::mutex>& lock) {
    slot.idle_since.reset();
    if (--idle_worker_count_ == 0 && worker_count_ < options_.max_thread_count) {
      start_worker();
    }
    lock.unlock();
    bool is_reusable = false;
    do {
      is_reusable = slot.connection.serve_request(
                        options_, slot.is_excess ? refusing_handler_ : counting_handler_) &&
                    !slot.is_excess;
    } while (is_reusable && slot.connection.has_buffered_input());
    lock.lock();
    ++idle_worker_count_;
    if (is_reusable && !is_stopping_) {
      park_connection(slot, EPOLL_CTL_MOD);
    } else {
      slots_.erase(slot.position);
      state_changed_.notify_all();
    }
  }

  // Requires mutex_. The shutdown raises an event, and the worker that takes it erases the slot.
  void close_idle_connections(Milliseconds regular_timeout, Milliseconds excess_timeout) {
    const Clock::time_point now = Clock::now();
    for (Slot& slot : slots_) {
      const Milliseconds timeout = slot.is_excess ? excess_timeout : regular_timeout;
      if (slot.idle_since && *slot.idle_since <= now - timeout) {
        slot.connection.get_socket().shut_down();
      }
    }
  }

  void sweep() {
    const std::scoped_lock lock(mutex_);
    close_idle_connections(options_.idle_timeout, options_.header_timeout);
    if (!is_listener_armed_) {
      arm_listener();
    }
  }

  const HttpServerOptions options_;
  const Handler handler_;
  const Handler counting_handler_ = [this](Request& request, Response& response) {
    ++request_count_;
    handler_(request, response);
  };
  const Handler refusing_handler_ = [this](Request& request, Response& response) {
    if (!request.has_trusted_certificate) {
      throw Error(ErrorCode::overloaded, "the server is at its limit of {} connections",
                  options_.max_connection_count)
          .with_retry_after(std::chrono::seconds(1));
    }
    response.headers.set("Connection", "close");
    counting_handler_(request, response);
  };
  const TlsContext tls_context_;
  FileDescriptor listener_;
  const uint16_t port_;
  const FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor exit_event_{::eventfd(0, EFD_CLOEXEC)};
  TrafficCounters traffic_;
  std::atomic<uint64_t> request_count_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  std::list<Slot> slots_;
  size_t worker_count_ = 0;
  size_t idle_worker_count_ = 0;
  bool is_listener_armed_ = true;
  bool is_stopping_ = false;

  std::optional<PeriodicTask> sweeper_;
};

HttpServer::HttpServer(const HttpServerOptions& options, Handler handler)
    : implementation_(std::make_unique<Implementation>(options, std::move(handler))) {}

HttpServer::~HttpServer() {
  stop(Clock::now());
}

void HttpServer::stop(Deadline deadline) {
  implementation_->stop(deadline);
}

uint16_t HttpServer::get_port() const {
  return implementation_->get_port();
}

HttpServerStatistics HttpServer::get_statistics() const {
  return implementation_->get_statistics();
}

}  // namespace weir::net
