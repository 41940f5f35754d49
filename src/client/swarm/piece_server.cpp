#include "client/swarm/piece_server.h"

#include <absl/cleanup/cleanup.h>

#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "client/swarm/piece_directory.h"
#include "client/swarm/piece_request.h"
#include "client/swarm/piece_server.pb.h"
#include "client/swarm/settings.h"
#include "net/certificate_authority.h"
#include "net/server/http_server.h"
#include "platform/age_timer.h"
#include "platform/network.h"
#include "platform/threads.h"
#include "util/schema.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

constexpr Milliseconds kCleanupInterval = std::chrono::seconds(5);
constexpr size_t kMaxRequestCount = 256;
constexpr size_t kReservedCount = 16;
constexpr size_t kMaxConnectionCount = 2048;
constexpr size_t kBufferBytes = 256 * kKibibyte;

struct Store {
  bool is_expired() const { return age.get_age() >= wire::kCredentialLifetime; }
  // This host's clock may be wrong, so it only measures the time since a node stated its own.
  int64_t get_node_time() const {
    return trust.node_time() + std::chrono::floor<std::chrono::seconds>(age.get_age()).count();
  }

  wire::proto::SwarmTrust trust;  // Without keys until the first claim has returned.
  AgeTimer age;
  std::string address;  // The one at which this host serves it.
};

// A piece of a response. It has no file if this host will never have it.
struct ResponsePart {
  wire::PieceFrame frame;
  std::optional<File> file;
};

// Leaves out the pieces that are still being downloaded. `names` are those of their files.
std::vector<ResponsePart> open_pieces(const Path& directory, const PieceLocks& locks,
                                      const PieceRequest& query,
                                      std::span<const std::string> names) {
  std::vector<ResponsePart> parts;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < names.size() && total_bytes < wire::kHostResponseTargetBytes;
       ++index) {
    // A command stores a piece before it releases the lock.
    const bool is_downloading =
        locks.is_piece_downloading(query.store_name, query.piece_ids[index]);
    std::optional<File> file = File::try_open(directory / names[index], OpenMode::read);
    if (file || !is_downloading) {
      const auto size = static_cast<uint32_t>(file ? file->get_size() : 0);
      parts.push_back({{static_cast<uint8_t>(index), size}, std::move(file)});
      total_bytes += size;
    }
  }
  return parts;
}

// Returns the bytes of the pieces.
uint64_t send_pieces(std::span<const ResponsePart> parts, net::Response& response) {
  uint64_t piece_bytes = 0;
  for (const ResponsePart& part : parts) {
    piece_bytes += part.frame.size;
  }
  Sink& output = response.start_stream(
      net::kBinaryContentType, parts.size() * wire::PieceFrame::kEncodedBytes + piece_bytes);
  thread_local Bytes buffer(kBufferBytes, '\0');
  for (const auto& [frame, file] : parts) {
    output.write(frame.encode());
    for (uint64_t offset = 0; file && offset < frame.size; offset += kBufferBytes) {
      const auto data = MutableByteView(buffer).first(std::min(kBufferBytes, frame.size - offset));
      file->read_at(offset, data);
      output.write({data.data(), data.size()});
    }
  }
  return piece_bytes;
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
    calls.add_handler(std::string(kLeaveMethod), [this](ByteView store_name, const auto&) {
      if (const std::scoped_lock lock(store_mutex_); stores_.erase(Bytes(store_name)) == 0) {
        return Bytes();
      }
      clean_up();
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

  struct Waiter {
    std::condition_variable woken;
    bool is_woken = false;
  };
  using WaiterMap = std::multimap<std::string, Waiter*>;  // By file name.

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
    set_store_address(request.store_name(), request.address());
    close_unused_servers();
    const net::HttpServer& server =
        listener_->servers
            .try_emplace(request.address(), options,
                         std::bind_front(&PieceServer::serve_pieces, this, directory))
            .first->second;

    proto::ListenResponse response;
    response.set_port(server.get_port());
    response.set_key_digest(listener_->identity.key_digest);
    response.set_certificate_file(listener_->identity.files.certificate_file);
    response.set_key_file(listener_->identity.files.key_file);
    response.set_piece_directory(directory);
    return response;
  }

  void set_store_address(const Bytes& store_name, const std::string& address) {
    const std::scoped_lock lock(store_mutex_);
    stores_[store_name].address = address;
  }

  void update_trust(const proto::TrustUpdate& update) {
    const std::scoped_lock lock(store_mutex_);
    if (const auto entry = stores_.find(update.store_name()); entry != stores_.end()) {
      entry->second = {.trust = update.trust(), .address = entry->second.address};
      trust_changed_.notify_all();
    }
  }

  void clean_up() {
    const std::scoped_lock lock(listen_mutex_);
    const std::vector<std::string> addresses = list_own_addresses();
    std::unique_lock store_lock(store_mutex_);
    std::erase_if(stores_, [&](const auto& entry) {
      return entry.second.is_expired() || std::ranges::count(addresses, entry.second.address) == 0;
    });
    const bool is_idle = stores_.empty();
    store_lock.unlock();
    if (is_idle) {
      listener_.reset();
    } else if (listener_) {
      close_unused_servers();
      listener_->directory.remove_expired_pieces();
    }
  }

  // Requires `listen_mutex_`.
  void close_unused_servers() {
    std::erase_if(listener_->servers, [&](const auto& server) {
      const std::scoped_lock lock(store_mutex_);
      return std::ranges::none_of(
          stores_, [&](const auto& entry) { return entry.second.address == server.first; });
    });
  }

  void serve_pieces(const Path& directory, net::Request& request, net::Response& response) {
    const PieceRequest query = parse_piece_request(request);
    const Deadline deadline = get_deadline_after(query.wait);
    const PieceLocks locks(directory);
    const std::optional<Store> store = wait_for_store(query.store_name, deadline);
    if (!store && locks.is_piece_downloading(query.store_name, query.piece_ids.front())) {
      return;
    }
    if (!store || !is_authorized(*store, query.credential, request.client_key_digest)) {
      throw Error(ErrorCode::permission_denied,
                  "the request has no current credential for this repository and TLS key");
    }
    std::vector<std::string> names;
    names.reserve(query.piece_ids.size());
    for (const Bytes& id : query.piece_ids) {
      names.push_back(get_piece_file_name(query.store_name, store->trust.repository_id(), id));
    }
    std::vector<ResponsePart> parts;
    wait_for_pieces(names, deadline, [&] {
      parts = open_pieces(directory, locks, query, names);
      return !parts.empty();
    });
    sent_bytes_ += send_pieces(parts, response);
  }

  static bool is_authorized(const Store& store, ByteView credential, ByteView key_digest) {
    return wire::is_credential_valid(store.trust, credential, key_digest, store.get_node_time());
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

  // Calls `try_open` at once, after the download of any of `names`, and at `deadline`, until it
  // returns true.
  void wait_for_pieces(std::span<const std::string> names, Deadline deadline,
                       absl::FunctionRef<bool()> try_open) {
    Waiter waiter;
    std::vector<WaiterMap::iterator> entries;
    std::unique_lock lock(waiter_mutex_);
    for (const std::string& name : names) {
      entries.push_back(waiters_.emplace(name, &waiter));
    }
    lock.unlock();
    const absl::Cleanup remove_entries = [&] {
      const std::scoped_lock removal_lock(waiter_mutex_);
      std::ranges::for_each(entries, [&](WaiterMap::iterator entry) { waiters_.erase(entry); });
    };
    while (!try_open() && Clock::now() < deadline) {
      lock.lock();
      waiter.woken.wait_until(lock, deadline,
                              [&] { return std::exchange(waiter.is_woken, false); });
      lock.unlock();
    }
  }

  void wake_requests(const std::string& name) {
    const std::scoped_lock lock(waiter_mutex_);
    for (auto [entry, end] = waiters_.equal_range(name); entry != end; ++entry) {
      entry->second->is_woken = true;
      entry->second->woken.notify_one();
    }
  }

  // Requests take the first two mutexes, one at a time. `listen_mutex_` comes before either.
  std::mutex store_mutex_;
  std::condition_variable trust_changed_;
  std::map<Bytes, Store> stores_;

  std::mutex waiter_mutex_;
  WaiterMap waiters_;
  std::atomic<uint64_t> sent_bytes_ = 0;

  mutable std::mutex listen_mutex_;
  std::unique_ptr<Listener> listener_;
  std::optional<PeriodicTask> cleanup_task_;
};

}  // namespace

std::unique_ptr<DaemonService> create_piece_server(LocalServer& calls) {
  return std::make_unique<PieceServer>(calls);
}

}  // namespace weir::client
