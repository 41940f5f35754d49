#include "server/tier/s3_bucket.h"

#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "server/tier/s3_credentials.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using XmlTree = boost::property_tree::ptree;

constexpr int kMaxReadAttemptCount = 4;
// A part that fails for good discards all the parts before it.
constexpr int kMaxWriteAttemptCount = 6;
constexpr Milliseconds kFirstRetryDelay = 100ms;
constexpr Milliseconds kMaxRetryDelay = 1s;
// No attempt to read starts after this, so a store that hangs costs one timeout.
constexpr Milliseconds kReadRetryPeriod = 3s;
constexpr Milliseconds kReadStallTimeout = 10s;
// The store is silent while it makes an object durable.
constexpr Milliseconds kWriteStallTimeout = 60s;
constexpr Milliseconds kProbeInterval = 10s;
constexpr Milliseconds kOutageProbeInterval = 250ms;
// No object has this key, so no damaged or archived object can fail the probe.
constexpr const char* kProbeKey = "health-probe";
// The probe must not wait long behind an object that hangs.
constexpr Milliseconds kRecheckPeriod = 2s;
constexpr uint64_t kMaxPartCount = 10'000;
constexpr uint64_t kMaxXmlBytes = 16 * kMebibyte;

constexpr int kPartialContent = 206;
constexpr int kRangeNotSatisfiable = 416;

TierOptions check_credentials(TierOptions options) {
  read_s3_credentials(options);
  return options;
}

Bytes read_xml_text(Source& response) {
  Bytes text;
  CallbackSink sink([&](ByteView bytes) {
    if (text.size() + bytes.size() > kMaxXmlBytes) {
      throw Error(ErrorCode::unavailable, "the object store's answer exceeds {} bytes",
                  kMaxXmlBytes);
    }
    text.append(bytes);
  });
  copy_stream(response, sink);
  return text;
}

// Returns an empty tree unless the body is XML.
XmlTree read_xml(Source& response) {
  std::istringstream text(read_xml_text(response));
  XmlTree tree;
  try {
    boost::property_tree::read_xml(text, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

// Returns the Unix time of the monotonic clock's zero, if it is `unix_time` now.
std::chrono::seconds compute_clock_origin(int64_t unix_time) {
  return std::chrono::seconds(unix_time) -
         std::chrono::floor<std::chrono::seconds>(Clock::now().time_since_epoch());
}

bool is_transient_status(int status) {
  return status >= 500 || status == 429 || status == 408;
}

// `size_bytes` of some content, from `offset` on.
class PartSource final : public Source {
 public:
  PartSource(Bucket::ContentOpener open_content, uint64_t offset, uint64_t size_bytes)
      : open_content_(open_content), offset_(offset), size_bytes_(size_bytes) {}

  // Call it before the first read too.
  void rewind() {
    content_ = open_content_(offset_);
    remaining_bytes_ = size_bytes_;
  }

  size_t read(MutableByteView buffer) override {
    buffer = buffer.first(std::min(buffer.size(), remaining_bytes_));
    const size_t length = buffer.empty() ? 0 : content_->read(buffer);
    remaining_bytes_ -= length;
    return length;
  }

 private:
  const Bucket::ContentOpener open_content_;
  const uint64_t offset_;
  const uint64_t size_bytes_;
  std::unique_ptr<Source> content_;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace

// A range of an object. When a response ends early it requests the rest, so only the store's word
// that there is no more ends the source.
class S3Bucket::ObjectSource final : public Source {
 public:
  ObjectSource(S3Bucket& bucket, std::string key, uint64_t offset, uint64_t length)
      : bucket_(bucket),
        key_(std::move(key)),
        offset_(offset),
        end_(offset + length),
        response_(bucket.open_range(key_, offset, length)) {}

  size_t read(MutableByteView buffer) override {
    buffer = buffer.first(std::min(buffer.size(), end_ - offset_));
    RetrySchedule schedule({.max_attempt_count = kMaxReadAttemptCount});
    while (response_ && !buffer.empty()) {
      std::string cause = "the response ended early";
      try {
        const size_t length = response_->read(buffer);
        offset_ += length;
        if (length > 0 || has_reached_object_end()) {
          return length;
        }
      } catch (const Error& error) {
        bucket_.failure_count_.Increment();
        cause = error.what();
      }
      if (!schedule.wait_for_next_attempt()) {
        bucket_.health_.record_unreadable(key_, cause);
        throw CutResponseError(
            bucket_.health_.make_outage_error("the object store cut a response: " + cause));
      }
      response_ = bucket_.open_range(key_, offset_, end_ - offset_);
    }
    return 0;
  }

 private:
  bool has_reached_object_end() const {
    return response_->get_status() != kPartialContent ||
           response_->get_headers()
               .find("Content-Range")
               .value_or("")
               .ends_with(fmt::format("/{}", offset_));
  }

  S3Bucket& bucket_;
  const std::string key_;
  uint64_t offset_;
  const uint64_t end_;
  ResponsePointer response_;  // Null if the object has ended.
};

S3Bucket::S3Bucket(TierOptions options, Metrics& metrics)
    : options_(check_credentials(std::move(options))),
      http_({.tls = {.ca_file = options_.ca_file}}),
      health_(metrics),
      request_count_(
          metrics.add_counter("weir_object_store_requests_total", "Requests to the object store")),
      failure_count_(metrics.add_counter("weir_object_store_failures_total",
                                         "Those that failed, or that the store throttled")),
      clock_origin_(compute_clock_origin(get_unix_time())),
      probe_task_("store probe", kOutageProbeInterval, [this](const auto&) { probe_store(); }) {}

void S3Bucket::put_object(const std::string& key, ContentOpener open_content, uint64_t size_bytes) {
  if (size_bytes <= options_.part_bytes) {
    send_content(key, "", open_content, 0, size_bytes);
    return;
  }
  const std::string upload_id =
      read_xml(*send_request(make_object_request("POST", key + "?uploads=")))
          .get("InitiateMultipartUploadResult.UploadId", "");
  if (upload_id.empty()) {
    throw Error(ErrorCode::unavailable, "{} did not begin a multipart upload of {}", options_.url,
                key);
  }
  const std::string upload_query = "uploadId=" + net::encode_url_component(upload_id);
  try {
    send_parts(key, upload_query, open_content, size_bytes);
  } catch (const Error&) {
    try {
      read_xml_text(*send_request(make_object_request("DELETE", key + "?" + upload_query)));
    } catch (const Error& error) {
      spdlog::warn("the parts of object {} stay in the object store: {}", key, error.what());
    }
    throw;
  }
}

std::string S3Bucket::send_content(const std::string& key, std::string_view query,
                                   ContentOpener open_content, uint64_t offset, uint64_t length) {
  PartSource content(open_content, offset, length);
  net::ClientRequest request = make_object_request("PUT", key + std::string(query));
  request.headers.set("Content-Type", net::kBinaryContentType);
  // The store can then refuse the upload before its body is sent.
  request.headers.set("Expect", "100-continue");
  request.body_source = &content;
  request.body_source_size = length;
  request.stall_timeout = kWriteStallTimeout;
  const ResponsePointer response =
      take_response(send_with_retries(request, [&] { content.rewind(); }), request);
  read_xml_text(*response);
  return std::string(response->get_headers().find("ETag").value_or(""));
}

void S3Bucket::send_parts(const std::string& key, const std::string& upload_query,
                          ContentOpener open_content, uint64_t size_bytes) {
  const uint64_t part_bytes = std::max(options_.part_bytes, (size_bytes / kMaxPartCount) + 1);
  XmlTree completion;
  for (uint64_t number = 1, offset = 0; offset < size_bytes; ++number, offset += part_bytes) {
    const uint64_t length = std::min(part_bytes, size_bytes - offset);
    XmlTree& part = completion.add_child("CompleteMultipartUpload.Part", {});
    part.put("PartNumber", number);
    part.put("ETag", send_content(key, fmt::format("?partNumber={}&{}", number, upload_query),
                                  open_content, offset, length));
  }
  std::ostringstream text;
  boost::property_tree::write_xml(text, completion);
  const std::string body = text.str();
  net::ClientRequest request = make_object_request("POST", key + "?" + upload_query);
  request.body = body;
  request.stall_timeout = kWriteStallTimeout;
  // This request can fail after the store has sent status 200.
  const XmlTree response = read_xml(*send_request(request));
  if (!response.get_child_optional("CompleteMultipartUploadResult")) {
    throw Error(ErrorCode::unavailable, "the object store did not join the parts of {}: {}", key,
                escape_text(response.get("Error.Code", "no cause")));
  }
}

std::unique_ptr<Source> S3Bucket::open_object(const std::string& key, uint64_t offset,
                                              uint64_t length) {
  return std::make_unique<ObjectSource>(*this, key, offset, length);
}

S3Bucket::ResponsePointer S3Bucket::open_range(const std::string& key, uint64_t offset,
                                               uint64_t length) {
  const net::ClientRequest request = make_range_request(key, offset, length);
  const Clock::time_point start_time = Clock::now();
  Attempt attempt = send_with_retries(request);
  if (!attempt.is_answered()) {
    health_.record_unreadable(key, attempt.cause);
  } else if (!attempt.response || attempt.response->get_status() != kRangeNotSatisfiable) {
    // A range past the end reads no content, so its answer says nothing about an archived object.
    health_.record_readable(key, start_time);
  }
  if (attempt.error_code == "InvalidObjectState") {
    throw Error(ErrorCode::corruption,
                "it is in an archive storage class (InvalidObjectState), and must be restored");
  }
  ResponsePointer response = take_response(std::move(attempt), request);
  if (response->get_status() == kRangeNotSatisfiable) {
    return nullptr;
  }
  if (response->get_status() != kPartialContent && offset != 0) {
    throw Error(ErrorCode::unavailable, "the object store ignored the range of a request for {}",
                key);
  }
  return response;
}

void S3Bucket::delete_object(const std::string& key) {
  try {
    read_xml_text(*send_request(make_object_request("DELETE", key)));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
  }
}

void S3Bucket::list_objects(const std::string& prefix,
                            absl::FunctionRef<void(std::string_view key)> visit) {
  std::string continuation;  // The signature needs the parameters in sorted order.
  while (true) {
    const XmlTree response = read_xml(*send_request(
        make_request("GET", fmt::format("/?{}list-type=2&prefix={}", continuation,
                                        net::encode_url_component(options_.key_prefix + prefix)))));
    const auto page = response.get_child_optional("ListBucketResult");
    if (!page) {
      throw Error(ErrorCode::unavailable, "{} did not answer with a listing of a bucket",
                  options_.url);
    }
    for (const auto& [name, item] : *page) {
      const std::string key = item.get("Key", "");
      if (name == "Contents" && key.starts_with(options_.key_prefix + prefix)) {
        visit(std::string_view(key).substr(options_.key_prefix.size()));
      }
    }
    const std::string token = page->get("NextContinuationToken", "");
    if (page->get("IsTruncated", "") != "true" || token.empty()) {
      return;
    }
    continuation = fmt::format("continuation-token={}&", net::encode_url_component(token));
  }
}

net::ClientRequest S3Bucket::make_request(std::string method, std::string_view target) const {
  return {.method = std::move(method),
          .url = options_.url + std::string(target),
          .stall_timeout = kReadStallTimeout,
          .stop_token = stop_source_.get_token(),
          .is_error_status_accepted = true};
}

net::ClientRequest S3Bucket::make_object_request(std::string method, const std::string& key) const {
  return make_request(std::move(method), fmt::format("/{}{}", options_.key_prefix, key));
}

net::ClientRequest S3Bucket::make_range_request(const std::string& key, uint64_t offset,
                                                uint64_t length) const {
  net::ClientRequest request = make_object_request("GET", key);
  request.headers.set("Range", fmt::format("bytes={}-{}", offset, offset + length - 1));
  return request;
}

S3Bucket::ResponsePointer S3Bucket::send_request(const net::ClientRequest& request) {
  return take_response(send_with_retries(request), request);
}

S3Bucket::Attempt S3Bucket::send_with_retries(const net::ClientRequest& request,
                                              absl::FunctionRef<void()> rewind_body) {
  const bool is_read = request.method == "GET";
  RetrySchedule schedule(
      {.max_attempt_count = is_read ? kMaxReadAttemptCount : kMaxWriteAttemptCount,
       .timeout = is_read ? std::optional(kReadRetryPeriod) : std::nullopt,
       .first_delay = kFirstRetryDelay,
       .max_delay = kMaxRetryDelay,
       .stop_token = request.stop_token});
  Attempt attempt;
  do {
    health_.check_available();
    rewind_body();
    attempt = send_once(request);
  } while (attempt.is_transient && schedule.wait_for_next_attempt());
  // A store that refuses writes, because it is full, may still serve reads.
  if (attempt.is_transient && is_read) {
    health_.record_outage(attempt.cause);
  }
  return attempt;
}

S3Bucket::Attempt S3Bucket::send_once(net::ClientRequest request) {
  request_count_.Increment();
  Attempt attempt;
  try {
    // The signature omits the body: every object is read back and checked, which covers more.
    net::add_aws_signature(
        read_s3_credentials(options_), options_.region,
        get_unix_time() + (clock_origin_.load() - compute_clock_origin(get_unix_time())).count(),
        request);
    ResponsePointer response = http_.open(request);
    const int status = response->get_status();
    if (status / 100 == 2 || status == kRangeNotSatisfiable) {
      return {std::move(response)};
    }
    // Status 404 alone may come from a proxy, or mean a wrong bucket.
    attempt.error_code = read_xml(*response).get("Error.Code", "");
    attempt.cause = fmt::format("status {} {}", status, escape_text(attempt.error_code));
    attempt.is_transient =
        is_transient_status(status) || attempt.error_code == "RequestTimeout" ||
        (attempt.error_code == "RequestTimeTooSkewed" && adopt_clock(response->get_headers()));
  } catch (const Error& error) {
    attempt = {.cause = error.what(), .is_transient = true};
  }
  failure_count_.Increment(attempt.is_answered() ? 0 : 1);
  return attempt;
}

S3Bucket::ResponsePointer S3Bucket::take_response(Attempt attempt,
                                                  const net::ClientRequest& request) const {
  if (!attempt.is_answered()) {
    throw health_.make_outage_error(
        fmt::format("the object store failed a {} request: {}", request.method, attempt.cause));
  }
  if (!attempt.response) {
    throw Error(ErrorCode::not_found, "the object store has no object {}", request.url);
  }
  return std::move(attempt.response);
}

bool S3Bucket::adopt_clock(const net::Headers& headers) {
  const std::string date(headers.find("Date").value_or(""));
  const time_t store_time = curl_getdate(date.c_str(), nullptr);
  if (store_time >= 0) {
    clock_origin_ = compute_clock_origin(store_time);
  }
  return store_time >= 0;
}

bool S3Bucket::update_health() {
  const std::scoped_lock lock(probe_mutex_);
  const Clock::time_point start_time = Clock::now();
  const Attempt attempt = send_once(make_range_request(kProbeKey, 0, 1));
  if (attempt.is_answered()) {
    health_.record_successful_probe(start_time);
    return true;
  }
  // A skewed clock has just been corrected, and a stop is no fault of the store.
  if (attempt.error_code != "RequestTimeTooSkewed" && !stop_source_.stop_requested()) {
    health_.record_outage(attempt.cause);
  }
  return false;
}

void S3Bucket::probe_store() {
  if ((Clock::now() >= next_probe_time_ || health_.has_outage()) && update_health()) {
    next_probe_time_ = get_deadline_after(kProbeInterval);
    recheck_unreadable_objects();
  }
}

// It ends at the first object that still fails, so archived objects cost one request for each
// probe.
void S3Bucket::recheck_unreadable_objects() {
  const Deadline deadline = get_deadline_after(kRecheckPeriod);
  while (const std::optional<std::string> key = health_.find_unreadable_key(last_rechecked_key_)) {
    last_rechecked_key_ = *key;
    net::ClientRequest request = make_range_request(*key, 0, 1);
    request.deadline = deadline;
    const Clock::time_point start_time = Clock::now();
    if (!send_once(std::move(request)).is_answered()) {
      return;
    }
    health_.record_readable(*key, start_time);
  }
}

}  // namespace weir::server
