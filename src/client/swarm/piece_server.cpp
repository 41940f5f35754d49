#include "client/swarm/piece_server.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "client/swarm/piece_directory.h"
#include "client/swarm/piece_server.pb.h"
#include "net/certificate_authority.h"
#include "net/server/http_server.h"
#include "platform/age_timer.h"
#include "platform/threads.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

constexpr Milliseconds kCleanupInterval = std::chrono::seconds(5);
constexpr size_t kMaxRequestCount = 256;
constexpr size_t kReservedCount = 16;
constexpr size_t kMaxConnectionCount = 2048;

struct Store {
  bool is_expired() const { return age.get_age() >= wire::kCredentialLifetime; }
  // This host's clock may be wrong, so it only measures the time since a node stated its own.
  int64_t get_node_time() const {
    return trust.node_time() + std::chrono::floor<std::chrono::seconds>(age.get_age()).count();
  }

  wire::proto::SwarmTrust trust;  // Without keys until the first claim has returned.
  AgeTimer age;
};

struct PieceRequest {
  Bytes store_name;
  Bytes piece_id;
  Bytes credential;
  Milliseconds wait;
};

PieceRequest parse_piece_request(const net::Request& request) {
  const std::vector<std::string> names = absl::StrSplit(
      request.path.substr(std::min(request.path.size(), wire::kHostPiecePath.size() + 1)), '/');
  PieceRequest result{
      .store_name = decode_hex(names.front()).value_or(""),
      .piece_id = decode_hex(names.back()).value_or(""),
      .credential = decode_base64(request.headers.find(wire::kHostCredentialHeader).value_or(""))
                        .value_or("")};
  if (!request.path.starts_with(wire::kHostPiecePath) || names.size() != 2 ||
      result.piece_id.size() != wire::kPieceIdBytes) {
    throw Error(ErrorCode::invalid_input, "expected the path {}/STORE/PIECE", wire::kHostPiecePath);
  }
  result.wait = Milliseconds(
      std::min<uint64_t>(request.get_unsigned_parameter("wait_ms"), wire::kMaxHostWait.count()));
  return result;
}

class PieceServer final : public DaemonService {
 public:
  explicit PieceServer(LocalServer& calls) {
    calls.add_handler(std::string(kListenMethod), [this](ByteView request, const auto&) {
      return listen(parse_message<proto::ListenRequest>(request)).SerializeAsString();
    });
    calls.add_handler(std::string(kTrustMethod), [this](ByteView request, const auto&) {
      update_trust(parse_message<proto::TrustUpdate>(request));
      return Bytes();
    });
    calls.add_handler(std::string(kPieceStoredMethod), [this](ByteView name, const auto&) {
      wake_requests(std::string(name));
      return Bytes();
    });
  }

  bool has_work() const override {
    const std::scoped_lock lock(listen_mutex_);
    return listener_ != nullptr;
  }

  void add_status(nlohmann::json& status) const override {
    const std::scoped_lock lock(listen_mutex_);
    status["peer_addresses"] = nlohmann::json::array();
    if (listener_) {
      for (const auto& [address, server] : listener_->servers) {
        status["peer_addresses"].push_back(net::Address{address, server.get_port()}.to_string());
      }
    }
    status["peer_sent_bytes"] = sent_bytes_.load();
  }

 private:
  // Exists while a store does.
  struct Listener {
    explicit Listener(const Path& host_store_directory)
        : directory(get_daemon_directory(), host_store_directory) {}

    PieceDirectory directory;
    net::SelfSignedIdentity identity = net::create_self_signed_identity(directory.get_key_path());
    std::map<std::string, net::HttpServer> servers;  // By IP address.
  };

  proto::ListenResponse listen(const proto::ListenRequest& request) {
    const std::scoped_lock lock(listen_mutex_);
    if (!cleanup_task_) {
      cleanup_task_.emplace("piece cleanup", kCleanupInterval, [this](const auto&) { clean_up(); });
    }
    if (request.host_store_directory().empty()) {
      throw Error(ErrorCode::invalid_input, "the command is of an earlier release than the daemon");
    }
    if (!listener_) {
      listener_ = std::make_unique<Listener>(request.host_store_directory());
    }
    listener_->directory.create_piece_directory();
    const net::HttpServerOptions options{
        .address = {request.address(), static_cast<uint16_t>(request.port())},
        .tls = listener_->identity.files,
        .max_connection_count = kMaxConnectionCount,
        .max_request_count = kMaxRequestCount,
        .reserved_count = kReservedCount};
    const Path& directory = listener_->directory.get_piece_path();
    const net::HttpServer& server =
        listener_->servers
            .try_emplace(request.address(), options,
                         std::bind_front(&PieceServer::serve_piece, this, directory))
            .first->second;
    const std::scoped_lock store_lock(store_mutex_);
    stores_.try_emplace(request.store_name());

    proto::ListenResponse response;
    response.set_port(server.get_port());
    response.set_key_digest(listener_->identity.key_digest);
    response.set_certificate_file(listener_->identity.files.certificate_file);
    response.set_key_file(listener_->identity.files.key_file);
    response.set_piece_directory(directory);
    return response;
  }

  void update_trust(const proto::TrustUpdate& update) {
    const std::scoped_lock lock(store_mutex_);
    stores_[update.store_name()] = {.trust = update.trust()};
    trust_changed_.notify_all();
  }

  void clean_up() {
    const std::scoped_lock lock(listen_mutex_);
    std::unique_lock store_lock(store_mutex_);
    std::erase_if(stores_, [](const auto& entry) { return entry.second.is_expired(); });
    const bool is_idle = stores_.empty();
    store_lock.unlock();
    if (is_idle) {
      listener_.reset();
    } else if (listener_) {
      listener_->directory.remove_expired_pieces();
    }
  }

  void serve_piece(const Path& directory, net::Request& request, net::Response& response) {
    const PieceRequest query = parse_piece_request(request);
    const Deadline deadline = get_deadline_after(query.wait);
    const std::optional<Store> store = wait_for_store(query.store_name, deadline);
    const bool is_downloading = PieceDirectory::has_download_marker(directory);
    if (!store && is_downloading) {
      response.status = wire::kPiecePendingStatus;
      return;
    }
    if (!store || !wire::is_credential_valid(store->trust, query.credential,
                                             request.client_key_digest, store->get_node_time())) {
      throw Error(ErrorCode::permission_denied,
                  "the request has no current credential for this repository and TLS key");
    }
    const uint64_t repository_id = store->trust.repository_id();
    const std::optional<File> file = wait_for_file(
        directory, get_piece_file_name(query.store_name, repository_id, query.piece_id),
        is_downloading ? deadline : Clock::now());
    if (!file && !is_downloading) {
      throw Error(ErrorCode::not_found, "this host neither has the piece nor is downloading any");
    }
    if (!file) {
      response.status = wire::kPiecePendingStatus;
      return;
    }
    const MappedFile piece(*file);
    response.send(net::kBinaryContentType, piece.get_data());
    sent_bytes_ += piece.get_data().size();
  }

  // The tracker can name this host to another before this host's own command has passed on the
  // tracker's answer.
  std::optional<Store> wait_for_store(const Bytes& store_name, Deadline deadline) {
    std::unique_lock lock(store_mutex_);
    const auto find_store = [&] {
      const auto entry = stores_.find(store_name);
      const bool is_usable = entry != stores_.end() && !entry->second.is_expired() &&
                             entry->second.trust.node_keys_size() > 0;
      return is_usable ? std::optional(entry->second) : std::nullopt;
    };
    trust_changed_.wait_until(lock, deadline, [&] { return find_store().has_value(); });
    return find_store();
  }

  std::optional<File> wait_for_file(const Path& directory, const std::string& name,
                                    Deadline deadline) {
    std::condition_variable stored;
    std::unique_lock lock(waiter_mutex_);
    const auto waiter = waiters_.emplace(name, &stored);
    std::error_code ignored;
    stored.wait_until(lock, deadline, [&] { return exists(directory / name, ignored); });
    waiters_.erase(waiter);
    lock.unlock();
    return File::open_if_exists(directory / name, OpenMode::read);
  }

  void wake_requests(const std::string& name) {
    const std::scoped_lock lock(waiter_mutex_);
    for (auto [waiter, end] = waiters_.equal_range(name); waiter != end; ++waiter) {
      waiter->second->notify_one();
    }
  }

  // Requests take the first two mutexes, one at a time. `listen_mutex_` comes before either.
  std::mutex store_mutex_;
  std::condition_variable trust_changed_;
  std::map<Bytes, Store> stores_;

  std::mutex waiter_mutex_;
  std::multimap<std::string, std::condition_variable*> waiters_;  // By file name.
  std::atomic<uint64_t> sent_bytes_ = 0;

  mutable std::mutex listen_mutex_;
  std::unique_ptr<Listener> listener_;
  std::optional<PeriodicTask> cleanup_task_;
};

}  // namespace

std::string get_piece_file_name(ByteView store_name, uint64_t repository_id, ByteView piece_id) {
  return fmt::format("{}-{}-{}", encode_hex(store_name), repository_id, encode_hex(piece_id));
}

std::unique_ptr<DaemonService> create_piece_server(LocalServer& calls) {
  return std::make_unique<PieceServer>(calls);
}

}  // namespace weir::client
