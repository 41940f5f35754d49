#include "net/curl_transfer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "net/address.h"
#include "net/curl_wait.h"
#include "net/delayed_response.h"
#include "net/server_timing.h"
#include "util/blocking.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr size_t kMaxErrorBodyBytes = 64 * kKibibyte;
// The wait for the header buffers this much of the body. The rest goes straight to the caller's
// buffer, which is reused, and not through one that grows for each response.
constexpr size_t kMaxEarlyBodyBytes = 64 * kKibibyte;
constexpr int kProxyAuthenticationRequired = 407;

std::string get_origin(std::string_view url) {
  return strip_credentials(url.substr(0, url.find('/', sizeof("https://") - 1)));
}

void wait_for_events(CURLM* multi, Deadline deadline) {
  const BlockingScope blocking;
  const auto timeout = std::clamp<Milliseconds>(
      std::chrono::ceil<Milliseconds>(deadline - Clock::now()), {}, std::chrono::hours(1));
  wait_for_transfers(multi, timeout);
}

}  // namespace

CurlTransfer::BorrowedSession::~BorrowedSession() {
  curl_multi_remove_handle(multi.get(), easy.get());
  pool.release(std::move(*this));
}

CurlTransfer::CurlTransfer(CurlSessionPool& pool, const HttpClientOptions& options,
                           ClientRequest request)
    : options_(options), request_(std::move(request)), session_(pool, get_origin(request_.url)) {
  CURL* easy = session_.easy.get();
  option_lists_ = configure_curl_handle(easy, options_, request_, session_.proxy_auth_methods);
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, error_text_.data());
  curl_easy_setopt(easy, CURLOPT_HEADERFUNCTION, handle_header_line);
  curl_easy_setopt(easy, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, handle_body_data);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(easy, CURLOPT_READFUNCTION, supply_body_data);
  curl_easy_setopt(easy, CURLOPT_READDATA, this);
  curl_easy_setopt(easy, CURLOPT_SOCKOPTFUNCTION, handle_new_socket);
  curl_easy_setopt(easy, CURLOPT_SOCKOPTDATA, this);
  curl_easy_setopt(easy, CURLOPT_PREREQFUNCTION, handle_send);
  curl_easy_setopt(easy, CURLOPT_PREREQDATA, this);
  curl_multi_add_handle(session_.multi.get(), easy);
  receive_header();
}

// libcurl answers a proxy's challenge by itself, so that status is final only at the end.
void CurlTransfer::receive_header() {
  run_until([&] { return status_ != 0 && status_ != kProxyAuthenticationRequired; });
  is_header_returned_ = true;
  if (status_ == 0) {
    fail("the connection closed before the end of the response header");
  }
  if (status_ == kProxyAuthenticationRequired) {
    fail("the proxy requires a valid user name and password (status 407)",
         options_.trust_error_code);
  }
  for (curl_header* field = nullptr;
       (field = curl_easy_nextheader(session_.easy.get(), CURLH_HEADER, -1, field)) != nullptr;) {
    const std::string_view value = field->value;
    // libcurl 7.88 leaves the line ending in an empty value.
    headers_.set(field->name, value.substr(0, value.find_first_of("\r\n")));
  }
  if (const std::optional<Clock::duration> server_time = find_server_time(headers_)) {
    curl_off_t setup_microseconds = 0;
    curl_easy_getinfo(session_.easy.get(), CURLINFO_PRETRANSFER_TIME_T, &setup_microseconds);
    round_trip_time_ = std::max(
        header_time_ - start_time_ - std::chrono::microseconds(setup_microseconds) - *server_time,
        Clock::duration());
  }
  if (headers_.find("Content-Type") == kDelayedContentType) {
    DelayedHeader header = DelayedHeader::read(*this, request_.stall_timeout, request_.on_queued);
    status_ = header.status;
    headers_ = std::move(header.headers);
  }
}

void CurlTransfer::check_status() {
  if (status_ / 100 != 2) {
    throw make_response_error(status_, headers_, read_error_body());
  }
}

Bytes CurlTransfer::read_error_body() {
  Bytes message(kMaxErrorBodyBytes, '\0');
  message.resize(read_fully(*this, message));
  return message;
}

Bytes CurlTransfer::read_remaining_body(uint64_t limit_bytes) {
  const uint64_t declared_size =
      request_.method == "HEAD"
          ? 0
          : parse_unsigned(headers_.find("Content-Length").value_or("")).value_or(0);
  const auto is_too_large = [&] { return std::max(declared_size, overflow_.size()) > limit_bytes; };
  overflow_.erase(0, std::exchange(overflow_offset_, 0));
  overflow_.reserve(is_too_large() ? 0 : declared_size);
  run_until(is_too_large);
  if (is_too_large()) {
    throw Error(ErrorCode::limit_exceeded, "the response body exceeds the limit of {} bytes",
                limit_bytes);
  }
  return std::exchange(overflow_, {});
}

size_t CurlTransfer::read(MutableByteView buffer) {
  if (overflow_offset_ < overflow_.size()) {
    const size_t size = overflow_.copy(buffer.data(), buffer.size(), overflow_offset_);
    overflow_offset_ += size;
    return size;
  }
  overflow_.clear();
  overflow_offset_ = 0;
  destination_ = buffer;
  const absl::Cleanup clear_destination = [&] { destination_ = {}; };
  run_until([&] { return destination_.size() < buffer.size(); });
  return buffer.size() - destination_.size();
}

size_t CurlTransfer::read_appending(Bytes& body) {
  const size_t old_size = body.size();
  body.append(overflow_, std::exchange(overflow_offset_, 0));
  overflow_.clear();
  overflow_.swap(body);
  const absl::Cleanup return_body = [&] { overflow_.swap(body); };
  run_until([&] { return overflow_.size() > old_size; });
  return overflow_.size() - old_size;
}

void CurlTransfer::run_until(absl::FunctionRef<bool()> is_satisfied) {
  while (!result_ && !is_satisfied()) {
    if (!std::exchange(is_paused_, false)) {
      wait_for_progress();
    } else if (const CURLcode code = curl_easy_pause(session_.easy.get(), CURLPAUSE_CONT);
               code != CURLE_OK) {
      result_ = code;
    }
  }
  if (upload_error_) {
    std::rethrow_exception(upload_error_);
  }
  if (!is_satisfied() && result_ != CURLE_OK) {
    if (result_ == CURLE_COULDNT_CONNECT && has_silent_address_) {
      fail_to_connect();
    }
    if (result_ == CURLE_ABORTED_BY_CALLBACK) {
      fail("the connection closed before the response");
    }
    const char* message =
        error_text_[0] == '\0' ? curl_easy_strerror(*result_) : error_text_.data();
    fail(escape_text(message),
         classify_curl_failure(session_.easy.get(), *result_, message, options_));
  }
}

void CurlTransfer::wait_for_progress() {
  CURLM* multi = session_.multi.get();
  const std::stop_callback wake_on_stop(request_.stop_token, [&] { curl_multi_wakeup(multi); });
  const auto schedule_liveness_check = [&] {
    return request_.is_server_alive ? get_deadline_after(request_.liveness_check_interval)
                                    : Deadline::max();
  };
  const Deadline deadline = std::min(request_.deadline, get_deadline_after(request_.stall_timeout));
  Deadline check_time = schedule_liveness_check();
  bool is_alive = true;
  while (true) {
    if (request_.stop_token.stop_requested()) {
      fail("the request was cancelled");
    }
    // Input that arrived while this thread was not running counts before a stall does.
    if (Clock::now() < request_.deadline && perform()) {
      if (request_.on_progress) {
        request_.on_progress();
      }
      return;
    }
    if (Clock::now() >= connect_deadline_) {
      abandon_connection_attempts();
    }
    if (Clock::now() >= deadline) {
      fail("the request timed out");
    }
    if (!is_alive) {
      fail("the server does not answer");
    }
    if (Clock::now() >= check_time) {
      is_alive = request_.is_server_alive();
      check_time = schedule_liveness_check();
    } else {
      wait_for_events(multi, std::min({deadline, connect_deadline_, check_time}));
    }
  }
}

bool CurlTransfer::perform() {
  int count = 0;
  curl_multi_perform(session_.multi.get(), &count);
  check_connected();
  if (const CURLMsg* message = curl_multi_info_read(session_.multi.get(), &count)) {
    result_ = message->data.result;
    return true;
  }
  curl_off_t sent_bytes = 0;
  curl_off_t received_bytes = 0;
  long header_bytes = 0;
  curl_easy_getinfo(session_.easy.get(), CURLINFO_SIZE_UPLOAD_T, &sent_bytes);
  curl_easy_getinfo(session_.easy.get(), CURLINFO_SIZE_DOWNLOAD_T, &received_bytes);
  curl_easy_getinfo(session_.easy.get(), CURLINFO_HEADER_SIZE, &header_bytes);
  const auto total_bytes = static_cast<uint64_t>(sent_bytes + received_bytes + header_bytes);
  return std::exchange(transferred_bytes_, total_bytes) != total_bytes;
}

// libcurl 7.88 reports no connect time until the TLS handshake has ended too, so the kernel is
// asked.
void CurlTransfer::check_connected() {
  if (connect_deadline_ == Deadline::max()) {
    return;
  }
  for (const ConnectingSocket& socket : connecting_sockets_) {
    round_trip_time_ = round_trip_time_ ? round_trip_time_ : socket.measure_round_trip_time();
  }
  curl_off_t request_time = 0;
  curl_easy_getinfo(session_.easy.get(), CURLINFO_PRETRANSFER_TIME_T, &request_time);
  if (round_trip_time_ || request_time > 0) {
    connecting_sockets_.clear();
    connect_deadline_ = Deadline::max();
  }
}

// libcurl then sees those attempts fail, and tries the name's next address if there is one.
void CurlTransfer::abandon_connection_attempts() {
  if (connecting_sockets_.empty()) {
    fail_to_connect();
  }
  for (const ConnectingSocket& socket : std::exchange(connecting_sockets_, {})) {
    socket.abort_connection();
  }
  has_silent_address_ = true;
  connect_deadline_ = get_deadline_after(request_.connect_timeout);
}

void CurlTransfer::fail_to_connect() const {
  fail(fmt::format("no connection after {} ms", request_.connect_timeout.count()));
}

void CurlTransfer::fail(std::string_view cause, ErrorCode code) const {
  throw Error(code, "{}: {}", session_.origin, cause);
}

int CurlTransfer::handle_new_socket(void* self, curl_socket_t socket, curlsocktype /*purpose*/) {
  auto& transfer = *static_cast<CurlTransfer*>(self);
  transfer.connecting_sockets_.emplace_back(socket);
  transfer.connect_deadline_ = get_deadline_after(transfer.request_.connect_timeout);
  return CURL_SOCKOPT_OK;
}

// libcurl calls it for each copy of the request, also for the one after a proxy's challenge.
int CurlTransfer::handle_send(void* self, char*, char*, int, int) {
  auto& transfer = *static_cast<CurlTransfer*>(self);
  if (std::exchange(transfer.is_response_pending_, true) && !transfer.request_.is_idempotent) {
    return CURL_PREREQFUNC_ABORT;
  }
  if (transfer.request_.on_send) {
    transfer.request_.on_send();
  }
  return CURL_PREREQFUNC_OK;
}

size_t CurlTransfer::handle_header_line(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<CurlTransfer*>(self);
  transfer.is_response_pending_ = false;
  long status = 0;
  curl_easy_getinfo(transfer.session_.easy.get(), CURLINFO_RESPONSE_CODE, &status);
  const bool is_end_of_header = data[0] == '\r' || data[0] == '\n';
  if (is_end_of_header && status >= 200) {
    transfer.status_ = static_cast<int>(status);
    transfer.header_time_ = Clock::now();
  }
  return size;
}

size_t CurlTransfer::handle_body_data(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<CurlTransfer*>(self);
  if (transfer.status_ == kProxyAuthenticationRequired) {
    return size;
  }
  if (!transfer.is_header_returned_ && transfer.overflow_.size() + size > kMaxEarlyBodyBytes) {
    transfer.is_paused_ = true;
    return CURL_WRITEFUNC_PAUSE;
  }
  const ByteView bytes(data, size);
  const size_t copied_size = bytes.copy(transfer.destination_.data(), transfer.destination_.size());
  transfer.destination_ = transfer.destination_.subspan(copied_size);
  try {
    transfer.overflow_.append(bytes.substr(copied_size));
  } catch (const std::bad_alloc&) {
    return CURL_WRITEFUNC_ERROR;
  }
  return size;
}

size_t CurlTransfer::supply_body_data(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<CurlTransfer*>(self);
  try {
    return transfer.request_.body_source->read({data, size});
  } catch (...) {
    transfer.upload_error_ = std::current_exception();
    return CURL_READFUNC_ABORT;
  }
}

}  // namespace weir::net
