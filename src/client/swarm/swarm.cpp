#include "client/swarm/swarm.h"

#include "client/sources/site_file.h"
#include "client/swarm/piece_prefetch.h"
#include "util/request_batcher.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

// A process notices this soon that the host has moved, or that the daemon has restarted or hangs.
// Until then it claims pieces that it cannot serve.
constexpr Milliseconds kCheckInterval = std::chrono::seconds(1);
// A check that fails can take seconds.
constexpr Milliseconds kFailedCheckInterval = std::chrono::seconds(30);

class Swarm final : public PieceSource {
 public:
  Swarm(SwarmSettings settings, Remote remote, Path site_file,
        std::function<void(std::string_view)> warn)
      : settings_(std::move(settings)),
        remote_(std::move(remote)),
        site_file_(std::move(site_file)),
        warn_(std::move(warn)) {}
  Swarm(Swarm&&) = delete;

  ~Swarm() override {
    if (membership_) {
      membership_->start_traffic_report();
    }
    if (const std::optional<SiteReport> report = remote_.find_site_report()) {
      proto::SiteRecord record;
      record.set_name(membership_ ? membership_->get_position().site.name : report->name);
      record.set_node_bytes(traffic_.node_bytes);
      record.set_host_bytes(traffic_.host_bytes);
      update_site_file(site_file_, record);
    }
  }

  bool is_enabled() const override { return settings_.is_enabled(get_site_report()); }

  std::optional<uint64_t> find_tracker_affinity() override {
    const std::shared_ptr<SwarmMembership> membership = find_membership();
    return membership ? std::optional(get_tracker_affinity(membership->get_position().site))
                      : std::nullopt;
  }

  std::unique_ptr<Prefetch> prefetch(const Remote& remote,
                                     std::vector<RemoteRequest> requests) override {
    struct Handle final : Prefetch {
      std::shared_ptr<PiecePrefetch> prefetch;
    };
    std::shared_ptr<SwarmMembership> membership = requests.empty() ? nullptr : find_membership();
    if (!membership) {
      return nullptr;
    }
    auto handle = std::make_unique<Handle>();
    handle->prefetch =
        std::make_shared<PiecePrefetch>(std::move(membership), remote, std::move(requests));
    const std::scoped_lock lock(prefetch_mutex_);
    std::erase_if(prefetches_, std::mem_fn(&std::weak_ptr<PiecePrefetch>::expired));
    prefetches_.push_back(handle->prefetch);
    return handle;
  }

  bool try_download(const Remote& remote, const RemoteRequest& request,
                    absl::FunctionRef<void(const PieceView&)> accept) override {
    const std::optional<Path> path = get_piece_file(remote, request);
    const std::optional<PieceView> piece = path ? try_map_piece(*path) : std::nullopt;
    if (!piece) {
      return false;
    }
    try {
      accept(*piece);
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
      std::error_code ignored;
      std::filesystem::remove(*path, ignored);
      return false;
    }
  }

  uint64_t get_received_bytes() const override { return traffic_.host_bytes; }

 private:
  SiteReport get_site_report() const { return remote_.find_site_report().value_or(SiteReport()); }

  std::shared_ptr<SwarmMembership> find_membership() {
    const std::scoped_lock lock(membership_mutex_);
    if (Clock::now() < check_time_) {
      return membership_;
    }
    Milliseconds interval = kCheckInterval;
    try {
      const std::optional<SitePosition> position = settings_.find_position(get_site_report());
      if (!position) {
        membership_.reset();
      } else if (!membership_ || membership_->get_position() != *position ||
                 !membership_->is_current()) {
        const std::optional<StoreOptions> store = settings_.prepare_store();
        if (!store) {
          throw Error(ErrorCode::io_failure, "the directory of the host store cannot be used");
        }
        membership_ = std::make_shared<SwarmMembership>(*position, settings_.port, *store, remote_,
                                                        policy_, traffic_);
      }
    } catch (const std::runtime_error& error) {
      membership_.reset();
      interval = kFailedCheckInterval;
      if (!std::exchange(has_warned_, true)) {
        warn_(fmt::format("cannot share downloads with other hosts: {}", error.what()));
      }
    }
    check_time_ = get_deadline_after(interval);
    return membership_;
  }

  std::shared_ptr<PiecePrefetch> find_prefetch(const Bytes& piece_id) {
    std::vector<std::shared_ptr<PiecePrefetch>> prefetches;  // May end after the lock's release.
    const std::scoped_lock lock(prefetch_mutex_);
    for (const std::weak_ptr<PiecePrefetch>& entry : prefetches_) {
      const std::shared_ptr<PiecePrefetch>& prefetch = prefetches.emplace_back(entry.lock());
      if (prefetch && prefetch->contains(piece_id)) {
        return prefetch;
      }
    }
    return nullptr;
  }

  struct PieceClaim {
    Bytes id;
    bool is_bulk = false;
  };

  // Each request in flight needs a connection, so without batches the readers of one mount would
  // cost the tracker dozens of handshakes.
  ClaimedPiece claim_piece(SwarmMembership& membership, Remote& remote, const PieceClaim& claim) {
    const auto send_batch = [&](const std::vector<PieceClaim>& claims) {
      std::vector<Bytes> ids(claims.size());
      std::ranges::transform(claims, ids.begin(), &PieceClaim::id);
      const bool is_bulk = std::ranges::any_of(claims, &PieceClaim::is_bulk);
      return membership.claim_pieces(remote, ids, is_bulk);
    };
    return claims_.send_requests({&claim, 1}, remote.get_stop_token(), send_batch).at(0);
  }

  std::optional<Path> get_piece_file(Remote remote, const RemoteRequest& request) {
    const Bytes id = wire::compute_piece_id(request.endpoint, request.body.value_or(""));
    if (const std::shared_ptr<PiecePrefetch> prefetch = find_prefetch(id)) {
      return prefetch->wait_for_piece(id, remote.get_stop_token());
    }
    const std::shared_ptr<SwarmMembership> membership = find_membership();
    if (!membership) {
      return std::nullopt;
    }
    try {
      const File marker = membership->open_download_marker();
      const ClaimedPiece piece =
          claim_piece(*membership, remote, {id, is_bulk_transfer({&request, 1})});
      membership->download_piece(remote, request, piece);
      return membership->get_piece_path(piece);
    } catch (const Error& error) {
      if (is_outage(error.get_code())) {
        throw;
      }
      return std::nullopt;
    }
  }

  static std::optional<PieceView> try_map_piece(const Path& path) {
    try {
      const auto file = std::make_shared<const MappedFile>(path);
      return PieceView{wire::get_piece_content(file->get_data()), file};
    } catch (const Error&) {
      return std::nullopt;  // It has been evicted, or the daemon has ended.
    }
  }

  const SwarmSettings settings_;
  const Remote remote_;
  const Path site_file_;
  const std::function<void(std::string_view)> warn_;
  SourcePolicy policy_;
  RequestBatcher<PieceClaim, ClaimedPiece> claims_{/*max_running_count=*/1,
                                                   wire::kMaxPiecesPerClaim};
  SwarmTraffic traffic_;

  std::mutex membership_mutex_;
  std::shared_ptr<SwarmMembership> membership_;
  Deadline check_time_ = Deadline::min();
  bool has_warned_ = false;

  std::mutex prefetch_mutex_;
  std::vector<std::weak_ptr<PiecePrefetch>> prefetches_;
};

}  // namespace

std::shared_ptr<PieceSource> create_swarm(SwarmSettings settings, Remote remote, Path site_file,
                                          std::function<void(std::string_view)> warn) {
  return std::make_shared<Swarm>(std::move(settings), std::move(remote), std::move(site_file),
                                 std::move(warn));
}

}  // namespace weir::client
