#include "server/sites/offline_monitor.h"

#include <spdlog/spdlog.h>

#include "replication/log/outage_tracker.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kCheckInterval{1};
// Longer than an election.
constexpr std::chrono::seconds kBarrierTimeout{5};
constexpr Milliseconds kRetryDelay{10};

Milliseconds get_read_duration(const proto::Site& site) {
  return Milliseconds(site.offline_read_ms());
}

std::string describe_reads(const proto::Site& site) {
  if (site.offline_read_ms() == 0) {
    return fmt::format(
        "To keep cached content readable in the next outage, run 'weir admin site set {} "
        "--offline-reads DURATION'",
        site.name());
  }
  return fmt::format(
      "It serves the content that it has for {} after its last quorum (--offline-reads)",
      format_duration(get_read_duration(site)));
}

}  // namespace

std::optional<Milliseconds> find_contact_age(const proto::QuorumContact& contact,
                                             replication::Sequence applied_sequence,
                                             int64_t own_unix_time) {
  if (contact.own_unix_time() <= 0 || own_unix_time < contact.own_unix_time() ||
      applied_sequence < contact.sequence()) {
    return std::nullopt;
  }
  // Both times are rounded down.
  return std::chrono::seconds(own_unix_time - contact.own_unix_time() + 1);
}

OfflineMonitor::OfflineMonitor(replication::Replica& replica, const NodeSites& sites)
    : replica_(replica),
      sites_(sites),
      contact_path_(replica.get_options().data_directory / "quorum-contact"),
      contact_(load_contact()),
      task_("offline monitor", kCheckInterval,
            std::bind_front(&OfflineMonitor::check_quorum, this)) {}

std::optional<OfflineMonitor::Contact> OfflineMonitor::load_contact() const {
  proto::QuorumContact record;
  try {
    if (!record.ParseFromString(read_file_if_exists(contact_path_).value_or(""))) {
      return std::nullopt;
    }
  } catch (const Error& error) {
    spdlog::warn("cannot read the time of the last quorum: {}", error.what());
  }
  const auto age =
      find_contact_age(record, replica_.get_state()->get_position().sequence, get_unix_time());
  return age ? std::optional(Contact{record, *age}) : std::nullopt;
}

std::optional<Milliseconds> OfflineMonitor::find_offline_duration() const {
  const std::scoped_lock lock(mutex_);
  if (!is_offline_) {
    return std::nullopt;
  }
  return contact_ ? contact_->get_age() : start_timer_.get_age();
}

std::optional<int64_t> OfflineMonitor::wait_for_offline_read_time() {
  const std::optional<proto::Site> site = sites_.get_map()->get_own_site();
  if (!site || site->offline_read_ms() == 0) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  if (!is_offline_) {
    task_.wake();
    checked_.wait_for(lock, replication::kDefaultTimeout,
                      [&, count = check_count_] { return check_count_ != count; });
  }
  if (!is_offline_ || !contact_ || contact_->get_age() >= get_read_duration(*site)) {
    return std::nullopt;
  }
  return contact_->record.cluster_unix_time();
}

// While the node is offline a barrier is always pending, so it returns as soon as the quorum does.
void OfflineMonitor::check_quorum(const std::stop_token& stop_token) {
  do {
    const std::optional<proto::Site> site = sites_.get_map()->get_own_site();
    if (!site || !is_quorum_lost(*site)) {
      set_offline(nullptr);
      return;
    }
    set_offline(&*site);
  } while (sleep_unless_stopped(stop_token, kRetryDelay));
}

bool OfflineMonitor::is_quorum_lost(const proto::Site& site) {
  const Deadline earliest_timeout =
      get_deadline_after(replication::OutageTracker::kLongOutageTimeout);
  Contact contact;
  contact.record.set_own_unix_time(get_unix_time());
  try {
    contact.record.set_sequence(replica_.probe_quorum(kBarrierTimeout)->get_position().sequence);
  } catch (const Error&) {
    // A node that is stopping, or that a recovery has replaced, fails early for another reason.
    return Clock::now() >= earliest_timeout;
  }
  contact.record.set_cluster_unix_time(replica_.get_unix_time());
  {
    const std::scoped_lock lock(mutex_);
    contact_ = contact;
  }
  set_offline(nullptr);
  if (site.offline_read_ms() > 0) {
    write_file(contact_path_, contact.record.SerializeAsString());
  }
  return false;
}

void OfflineMonitor::set_offline(const proto::Site* site) {
  const std::scoped_lock lock(mutex_);
  std::optional<Error> error;
  if (site != nullptr) {
    error = Error(ErrorCode::unavailable,
                  "site {} is offline: node {} reaches no quorum of the voters, and refuses refs "
                  "and writes until it does. {}",
                  site->name(), replica_.get_options().self.name, describe_reads(*site));
  }
  if (std::exchange(is_offline_, error.has_value()) != error.has_value()) {
    spdlog::warn("{}", error ? error->what() : "this node's site is online again");
  }
  replica_.set_offline_error(std::move(error));
  ++check_count_;
  checked_.notify_all();
}

}  // namespace weir::server
