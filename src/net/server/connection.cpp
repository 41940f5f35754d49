#include "net/server/connection.h"

#include <spdlog/spdlog.h>

#include "net/delayed_response.h"
#include "net/server/gzip_source.h"
#include "net/server/response_writer.h"
#include "net/write_outcome.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr std::chrono::seconds kMaxBurstPause{2};

class DecodedBody final : public RequestBody {
 public:
  DecodedBody(Socket& socket, RequestReader& reader) : socket_(socket), reader_(reader) {
    if (reader.is_gzip_encoded()) {
      decompressed_.emplace(reader);
    }
  }

  size_t read(MutableByteView buffer) override {
    if (!repeated_.empty()) {
      const size_t size = repeated_.copy(buffer.data(), buffer.size());
      repeated_.remove_prefix(size);
      return size;
    }
    const size_t size = decompressed_ ? decompressed_->read(buffer) : reader_.read(buffer);
    if (max_recorded_bytes_ && recorded_.size() + size > *max_recorded_bytes_) {
      max_recorded_bytes_.reset();
      Bytes().swap(recorded_);
    } else if (max_recorded_bytes_) {
      recorded_.append(buffer.data(), size);
    }
    total_bytes_ += size;
    if (on_read) {
      on_read(total_bytes_);
    }
    return size;
  }

  void start_recording(size_t max_bytes) override { max_recorded_bytes_ = max_bytes; }
  bool can_rewind() const override { return max_recorded_bytes_.has_value(); }
  void rewind() override {
    max_recorded_bytes_.reset();
    repeated_ = recorded_;
  }

  bool is_received() const override { return reader_.is_received(); }
  Clock::duration get_stall_time() const override {
    return socket_.get_stall_timer().get_stall_time();
  }
  bool try_evict() override { return socket_.try_evict(); }

 private:
  Socket& socket_;
  RequestReader& reader_;
  std::optional<GzipSource> decompressed_;
  uint64_t total_bytes_ = 0;
  std::optional<size_t> max_recorded_bytes_;  // Set while recording.
  Bytes recorded_;
  ByteView repeated_;  // The part of `recorded_` that read() has yet to repeat.
};

Error to_response_error(const std::exception& exception) {
  if (dynamic_cast<const std::bad_alloc*>(&exception) != nullptr) {
    return {ErrorCode::overloaded, "the server is out of memory"};
  }
  return to_error(exception);
}

}  // namespace

Connection::Connection(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters,
                       const ConnectionTimeouts& timeouts)
    : socket_(std::move(descriptor), tls_context, counters), timeouts_(timeouts) {}

Connection::~Connection() {
  end_response();
}

std::optional<InputWait> Connection::process_input(const ServiceContext& context) noexcept {
  try {
    return advance(context);
  } catch (const std::exception& error) {
    spdlog::debug("closing a connection: {}", error.what());
    return std::nullopt;
  }
}

std::shared_ptr<ResponseWriter> Connection::get_response() const {
  const std::scoped_lock lock(response_mutex_);
  return response_;
}

std::optional<InputWait> Connection::advance(const ServiceContext& context) {
  do {
    if (phase_ == Phase::idle) {
      socket_.get_stall_timer().end_wait();
      socket_.get_stall_timer().reset();
      reader_ = std::make_unique<RequestReader>(socket_, input_, timeouts_.stall);
      phase_ = Phase::receiving;
      phase_deadline_ = get_deadline_after(timeouts_.header);
    }
    if (phase_ == Phase::receiving) {
      if (!try_receive_prefix()) {
        return InputWait{
            reader_->has_header() ? get_deadline_after(timeouts_.stall) : phase_deadline_,
            reader_->release_buffers(), true, reader_->has_header()};
      }
      start_response();
      phase_ = Phase::serving;
    }
    if (phase_ == Phase::serving) {
      if (!run_handler(context)) {
        return std::nullopt;
      }
      if (continuation_) {
        reader_->rewind();
        reader_->release_buffers();
        return InputWait{.deadline = Deadline::max(),
                         .is_inside_request = true,
                         .has_header = true,
                         .is_suspended = true};
      }
      end_response();
      phase_ = Phase::discarding;
      phase_deadline_ = get_deadline_after(timeouts_.discard);
    }
    // Closing a socket with unread input resets it, and the client may then lose the response.
    if (!reader_->try_discard_body()) {
      return Clock::now() < phase_deadline_
                 ? std::optional(InputWait{phase_deadline_, reader_->release_buffers(), true})
                 : std::nullopt;
    }
    if (!is_reusable_ || !reader_->is_received()) {
      return std::nullopt;
    }
    reader_.reset();
    phase_ = Phase::idle;
  } while (!input_.empty() || socket_.has_buffered_input());
  socket_.get_stall_timer().reset();
  return InputWait{get_deadline_after(timeouts_.idle)};
}

bool Connection::try_receive_prefix() {
  try {
    return reader_->try_receive_prefix();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unavailable) {
      ResponseWriter response(socket_, *reader_, Milliseconds(0));
      response.disable_reuse();
      response.send_error(error);
    }
    throw;
  }
}

void Connection::start_response() {
  set_response(std::make_shared<ResponseWriter>(socket_, *reader_, timeouts_.stall));
  if (Clock::now() > burst_deadline_) {
    burst_start_time_ = Clock::now();
  }
}

bool Connection::run_handler(const ServiceContext& context) {
  ResponseWriter& response = *response_;
  if (!context.is_reuse_allowed) {
    response.disable_reuse();
  }
  response.allow_suspension(context.resume);
  std::string path;
  try {
    DecodedBody body(socket_, *reader_);
    Request request = reader_->make_request(body);
    path = request.path;
    request.burst_start_time = burst_start_time_;
    request.is_resumed = static_cast<bool>(continuation_);
    if (const auto value = request.headers.find(kAcceptDelayHeader)) {
      response.allow_delay(*value == kAcceptPositionsValue);
    }
    context.run_handler(std::exchange(continuation_, nullptr), request, response);
    continuation_ = response.take_continuation();
    if (!continuation_) {
      response.finish();
    }
    return true;
  } catch (const std::exception& exception) {
    continuation_ = nullptr;
    response.take_continuation();
    const Error error = to_response_error(exception);
    spdlog::debug("request {} failed: {}", quote_text(path), error.what());
    if (socket_.get_stall_timer().is_evicted()) {
      response.disable_reuse();
    }
    return response.send_error(
        response.may_have_effect ? make_unknown_outcome_error("the request", error) : error);
  }
}

void Connection::end_response() {
  continuation_ = nullptr;
  if (response_) {
    response_->close();
    is_reusable_ = response_->is_connection_reusable();
    set_response(nullptr);
    burst_deadline_ = get_deadline_after(kMaxBurstPause);
  }
}

void Connection::set_response(std::shared_ptr<ResponseWriter> response) {
  const std::scoped_lock lock(response_mutex_);
  response_.swap(response);
}

}  // namespace weir::net
