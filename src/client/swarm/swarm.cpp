#include "client/swarm/swarm.h"

#include "client/sources/site_file.h"
#include "client/swarm/piece_transfer.h"
#include "platform/file_system.h"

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
    if (const std::optional<SiteReport> report = remote_.find_site_report();
        report && !site_file_.empty()) {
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
      std::shared_ptr<PieceTransfer> transfer;
    };
    std::shared_ptr<SwarmMembership> membership = requests.empty() ? nullptr : find_membership();
    if (!membership) {
      return nullptr;
    }
    auto handle = std::make_unique<Handle>();
    handle->transfer =
        std::make_shared<PieceTransfer>(std::move(membership), remote, std::move(requests));
    const std::scoped_lock lock(transfer_mutex_);
    std::erase_if(transfers_, std::mem_fn(&std::weak_ptr<PieceTransfer>::expired));
    transfers_.push_back(handle->transfer);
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
      try_remove_file(*path);
      return false;
    }
  }

  uint64_t get_received_bytes() const override { return traffic_.host_bytes; }

 private:
  SiteReport get_site_report() const { return remote_.find_site_report().value_or(SiteReport()); }

  std::shared_ptr<SwarmMembership> find_membership() {
    const std::scoped_lock lock(membership_mutex_);
    if (membership_ && membership_->is_refused()) {
      // The advice that this process has from before the refusal lasts this long.
      membership_.reset();
      check_time_ = get_deadline_after(SiteObserver::kAdviceDuration);
    }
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
        membership_ =
            std::make_shared<SwarmMembership>(*position, settings_.port, *store, remote_, traffic_);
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

  std::shared_ptr<PieceTransfer> find_transfer(const Bytes& piece_id) {
    std::vector<std::shared_ptr<PieceTransfer>> transfers;  // May end after the lock's release.
    const std::scoped_lock lock(transfer_mutex_);
    for (const std::weak_ptr<PieceTransfer>& entry : transfers_) {
      const std::shared_ptr<PieceTransfer>& transfer = transfers.emplace_back(entry.lock());
      if (transfer && transfer->contains(piece_id)) {
        return transfer;
      }
    }
    return nullptr;
  }

  std::optional<Path> get_piece_file(const Remote& remote, const RemoteRequest& request) {
    const Bytes id = wire::compute_piece_id(request.endpoint, request.body.value_or(""));
    if (const std::shared_ptr<PieceTransfer> transfer = find_transfer(id)) {
      return transfer->wait_for_piece(id, remote.get_stop_token());
    }
    std::shared_ptr<SwarmMembership> membership = find_membership();
    if (!membership) {
      return std::nullopt;
    }
    return PieceTransfer(std::move(membership), remote, {request})
        .wait_for_piece(id, remote.get_stop_token());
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
  SwarmTraffic traffic_;

  std::mutex membership_mutex_;
  std::shared_ptr<SwarmMembership> membership_;
  Deadline check_time_ = Deadline::min();
  bool has_warned_ = false;

  std::mutex transfer_mutex_;
  std::vector<std::weak_ptr<PieceTransfer>> transfers_;
};

}  // namespace

std::shared_ptr<PieceSource> create_swarm(SwarmSettings settings, Remote remote, Path site_file,
                                          std::function<void(std::string_view)> warn) {
  return std::make_shared<Swarm>(std::move(settings), std::move(remote), std::move(site_file),
                                 std::move(warn));
}

}  // namespace weir::client
