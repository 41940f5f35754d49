#include "server/upload_pack/exchange.h"

#include <spdlog/spdlog.h>

#include "net/offline.h"

namespace weir::server::upload_pack {
namespace {

// A failure of this node, after which a retry or another node may succeed.
bool is_server_failure(ErrorCode code) {
  return net::get_http_status(code) >= 500 || code == ErrorCode::overloaded;
}

}  // namespace

void read_request_end(Source& input) {
  std::array<char, 1> buffer{};
  input.read(buffer);
}

Exchange::Exchange(RepositoryPointer repository, AdmissionController& admission,
                   EdgeCache* edge_cache, TreeCache& trees, net::Response& response,
                   std::string_view content_type)
    : repository_(std::move(repository)),
      admission_(admission),
      edge_cache_(edge_cache),
      trees_(trees),
      response_(response),
      content_type_(content_type) {
  AdmissionController::RequestScope::get_outage_wait().set_policy(OutageWait::Policy::from_start);
}

void Exchange::admit(CostClass cost_class) {
  if (!slot_ || slot_->cost_class != cost_class) {
    slot_.emplace(admission_, cost_class, QueuePolicy{Deadline::max()});
  }
}

bool Exchange::admit_for_pack(std::string_view section) {
  const auto start_keepalives = [&] {
    if (!band_data_size_) {
      write_line(section);
      begin_pack(git::kMaxBandDataSize);
    }
  };
  if (!slot_) {
    slot_.emplace(admission_, CostClass::small, QueuePolicy{Deadline::max(), start_keepalives});
  }
  return band_data_size_.has_value();
}

RefSnapshot Exchange::read_refs() {
  slot_.reset();
  RefSnapshot refs = repository_->read_refs();
  admit(CostClass::small);
  return refs;
}

void Exchange::begin_pack(size_t band_data_size) {
  band_data_size_ = band_data_size;
  allow_keepalives();
}

void Exchange::allow_keepalives() {
  if (band_data_size_.value_or(0) > 0) {
    get_output();
    response_.set_keepalive(git::kKeepalivePacket);
  }
}

Sink& Exchange::get_output() {
  if (output_ == nullptr) {
    response_.headers.set("Cache-Control", "no-cache");
    output_ = &response_.start_stream(content_type_);
  }
  return *output_;
}

void Exchange::write_bare_line(std::string_view line) {
  Bytes packet;
  git::append_packet(packet, line);
  get_output().write(packet);
}

bool Exchange::try_report_error(const Error& error, bool can_client_fail_over) {
  if (is_server_failure(error.get_code())) {
    // Git shows no message with a status.
    const bool needs_message =
        error.get_code() == ErrorCode::corruption || response_.headers.find(net::kOfflineHeader);
    const bool needs_status = can_client_fail_over || !needs_message;
    if ((needs_status && response_.can_send_error()) || !response_.is_client_connected()) {
      return false;
    }
    spdlog::warn("fetch from {} failed: {}", repository_->get_name(), error.what());
  }
  // Git's protocol has no field for the code, from which a client decides whether to fail over.
  const std::string message =
      can_client_fail_over && is_server_failure(error.get_code())
          ? fmt::format("upload-pack: {} [{}]", error.what(), to_string(error.get_code()))
          : fmt::format("upload-pack: {}", error.what());
  if (!band_data_size_) {
    write_line("ERR " + message);
    return true;
  }
  if (*band_data_size_ == 0) {
    return false;
  }
  git::write_band(get_output(), git::Band::error, message + '\n', *band_data_size_);
  return true;
}

}  // namespace weir::server::upload_pack
