#include "net/client/transfer.h"

#include <absl/cleanup/cleanup.h>

#include "net/address.h"
#include "util/blocking.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr long kSocketBufferBytes = 256 * kKibibyte;
constexpr uint64_t kMaxErrorBodyBytes = 64 * kKibibyte;

void set_path_option(CURL* easy, CURLoption option, const Path& path) {
  if (!path.empty()) {
    curl_easy_setopt(easy, option, path.c_str());
  }
}

void wait_for_events(CURLM* multi, Deadline deadline) {
  const BlockingScope blocking;
  const auto timeout = std::clamp<Milliseconds>(
      std::chrono::ceil<Milliseconds>(deadline - Clock::now()), {}, std::chrono::hours(1));
  curl_multi_poll(multi, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
}

}  // namespace

Transfer::Transfer(CurlSession session, ReleaseSession release_session,
                   const HttpClientOptions& options, ClientRequest request)
    : session_(std::move(session)),
      release_session_(std::move(release_session)),
      request_(std::move(request)) {
  configure_connection(options);
  configure_message(options);
  curl_multi_add_handle(session_.multi.get(), session_.easy.get());
}

Transfer::~Transfer() {
  curl_multi_remove_handle(session_.multi.get(), session_.easy.get());
  curl_easy_reset(session_.easy.get());
  release_session_(std::move(session_));
}

void Transfer::configure_connection(const HttpClientOptions& options) {
  CURL* easy = session_.easy.get();
  curl_easy_setopt(easy, CURLOPT_URL, request_.url.c_str());
  curl_easy_setopt(easy, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(easy, CURLOPT_BUFFERSIZE, kSocketBufferBytes);
  curl_easy_setopt(easy, CURLOPT_UPLOAD_BUFFERSIZE, kSocketBufferBytes);
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, request_.connect_timeout.count());
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, error_text_);
  curl_easy_setopt(easy, CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
  if (options.proxy) {
    curl_easy_setopt(easy, CURLOPT_PROXY, options.proxy->c_str());
  }
  set_path_option(easy, CURLOPT_SSLCERT, options.tls.certificate_file);
  set_path_option(easy, CURLOPT_SSLKEY, options.tls.key_file);
  set_path_option(easy, CURLOPT_CAINFO, options.tls.ca_file);
  if (!options.tls.ca_file.empty()) {
    // Otherwise the system's authorities would be trusted as well.
    curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  }
}

void Transfer::configure_message(const HttpClientOptions& options) {
  CURL* easy = session_.easy.get();
  // An empty value removes a header that libcurl would add.
  Headers headers = {{"User-Agent", "weir/" WEIR_VERSION}, {"Expect", ""}};
  if (request_.method != "GET") {
    headers.set("Content-Type", kBinaryContentType);
    curl_easy_setopt(easy, CURLOPT_POST, 1L);
    curl_easy_setopt(easy, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    if (request_.body_source != nullptr) {
      curl_easy_setopt(easy, CURLOPT_READFUNCTION, supply_body_data);
      curl_easy_setopt(easy, CURLOPT_READDATA, this);
    } else {
      curl_easy_setopt(easy, CURLOPT_POSTFIELDSIZE_LARGE, request_.body.size());
      curl_easy_setopt(easy, CURLOPT_POSTFIELDS, request_.body.empty() ? "" : request_.body.data());
    }
  }
  for (const Headers* overrides : {&options.headers, &request_.headers}) {
    for (const auto& [name, value] : *overrides) {
      headers.set(name, value);
    }
  }
  for (const auto& [name, value] : headers) {
    const std::string line = value.empty() ? name + ":" : name + ": " + value;
    request_headers_.reset(curl_slist_append(request_headers_.release(), line.c_str()));
  }
  curl_easy_setopt(easy, CURLOPT_HTTPHEADER, request_headers_.get());
  curl_easy_setopt(easy, CURLOPT_HEADERFUNCTION, handle_header_line);
  curl_easy_setopt(easy, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, handle_body_data);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, this);
}

void Transfer::wait_for_header() {
  run_until([&] { return status_ != 0; });
  if (status_ == 0) {
    fail("the response has no header");
  }
  for (curl_header* field = nullptr;
       (field = curl_easy_nextheader(session_.easy.get(), CURLH_HEADER, -1, field)) != nullptr;) {
    headers_.set(field->name, field->value);
  }
}

void Transfer::check_status() {
  if (status_ / 100 != 2) {
    run_until([&] { return overflow_.size() > kMaxErrorBodyBytes; });
    throw make_response_error(status_, headers_, overflow_);
  }
}

Bytes Transfer::read_remaining_body(uint64_t limit_bytes) {
  const uint64_t declared_size =
      parse_unsigned(headers_.find("Content-Length").value_or("")).value_or(0);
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

size_t Transfer::read(MutableByteView buffer) {
  if (overflow_offset_ < overflow_.size()) {
    const size_t size = overflow_.copy(buffer.data(), buffer.size(), overflow_offset_);
    overflow_offset_ += size;
    return size;
  }
  overflow_.clear();
  overflow_offset_ = 0;
  destination_ = buffer;
  const absl::Cleanup forget_buffer = [&] { destination_ = {}; };
  run_until([&] { return destination_.size() < buffer.size(); });
  return buffer.size() - destination_.size();
}

void Transfer::run_until(const std::function<bool()>& is_satisfied) {
  CURLM* multi = session_.multi.get();
  const std::stop_callback wake_on_stop(request_.stop_token, [&] { curl_multi_wakeup(multi); });
  const auto schedule_liveness_check = [&] {
    return request_.is_server_alive ? get_deadline_after(request_.liveness_check_interval)
                                    : Deadline::max();
  };
  uint64_t transferred_bytes = get_transferred_bytes();
  Deadline stall_deadline = get_deadline_after(request_.stall_timeout);
  Deadline next_check = schedule_liveness_check();
  for (bool is_first = true; !result_ && !is_satisfied(); is_first = false) {
    if (request_.stop_token.stop_requested()) {
      fail("the request was cancelled");
    }
    const Deadline deadline = std::min(request_.deadline, stall_deadline);
    if (Clock::now() >= deadline) {
      fail("the request timed out");
    }
    bool is_alive = true;
    if (Clock::now() >= next_check) {
      is_alive = request_.is_server_alive();
      next_check = schedule_liveness_check();
    } else if (!is_first) {
      wait_for_events(multi, std::min(deadline, next_check));
    }
    collect_result();
    if (const uint64_t bytes = get_transferred_bytes(); bytes != transferred_bytes) {
      transferred_bytes = bytes;
      stall_deadline = get_deadline_after(request_.stall_timeout);
      next_check = schedule_liveness_check();
    } else if (!is_alive && !result_ && !is_satisfied()) {
      fail("the server does not answer");
    }
  }
  if (upload_error_) {
    std::rethrow_exception(upload_error_);
  }
  if (!is_satisfied() && result_ != CURLE_OK) {
    fail(error_text_[0] == '\0' ? curl_easy_strerror(*result_) : error_text_);
  }
}

void Transfer::collect_result() {
  int count = 0;
  curl_multi_perform(session_.multi.get(), &count);
  if (const CURLMsg* message = curl_multi_info_read(session_.multi.get(), &count)) {
    result_ = message->data.result;
  }
}

uint64_t Transfer::get_transferred_bytes() const {
  curl_off_t sent_bytes = 0;
  curl_off_t received_bytes = 0;
  curl_easy_getinfo(session_.easy.get(), CURLINFO_SIZE_UPLOAD_T, &sent_bytes);
  curl_easy_getinfo(session_.easy.get(), CURLINFO_SIZE_DOWNLOAD_T, &received_bytes);
  return static_cast<uint64_t>(sent_bytes + received_bytes);
}

void Transfer::fail(std::string_view cause) const {
  throw Error(ErrorCode::unavailable, "{}: {}", Url::parse(request_.url).get_origin(), cause);
}

size_t Transfer::handle_header_line(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<Transfer*>(self);
  long status = 0;
  curl_easy_getinfo(transfer.session_.easy.get(), CURLINFO_RESPONSE_CODE, &status);
  const bool is_end_of_header = data[0] == '\r' || data[0] == '\n';
  if (is_end_of_header && status >= 200) {
    transfer.status_ = static_cast<int>(status);
  }
  return size;
}

size_t Transfer::handle_body_data(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<Transfer*>(self);
  const ByteView bytes(data, size);
  const size_t copied_size = bytes.copy(transfer.destination_.data(), transfer.destination_.size());
  transfer.destination_ = transfer.destination_.subspan(copied_size);
  transfer.overflow_.append(bytes.substr(copied_size));
  return size;
}

size_t Transfer::supply_body_data(char* data, size_t, size_t size, void* self) {
  auto& transfer = *static_cast<Transfer*>(self);
  try {
    return transfer.request_.body_source->read({data, size});
  } catch (...) {
    transfer.upload_error_ = std::current_exception();
    return CURL_READFUNC_ABORT;
  }
}

}  // namespace weir::net
