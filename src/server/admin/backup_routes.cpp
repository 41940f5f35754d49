#include "server/admin/backup_routes.h"

#include <spdlog/spdlog.h>

#include "platform/random.h"
#include "replication/model/backups.h"
#include "replication/model/cluster_image.h"
#include "replication/model/offloaded_segments.h"
#include "replication/model/receipts.h"
#include "replication/model/repository_image.h"
#include "server/admin/backup_sender.h"
#include "server/http/json_body.h"
#include "server/tier/tier.h"
#include "util/retry.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::server {
namespace {

using storage::SegmentPart;

// Enough for the names of about five million files.
constexpr uint64_t kMaxFileListBytes = 256 * kMebibyte;
// A store that throttles slows a restore, instead of filling the voters' disks.
constexpr int kMaxUploadAttempts = 6;
constexpr Milliseconds kFirstUploadRetryDelay{200};
constexpr Milliseconds kMaxUploadRetryDelay{2000};
// The segments of a restore that never ends are kept this long, or until this process ends.
constexpr std::chrono::days kMaxRestoreDuration{7};
// A larger image is restored in several log commands.
constexpr uint64_t kRestorePartBytes = 8 * kMebibyte;
// The last command inserts every part into the state.
constexpr Milliseconds kRestoreTimeoutPerPart{2000};
// Two restores of one snapshot, with N later ids each, overlap with probability 2 * N / this.
constexpr uint64_t kIdOffsetLimit = uint64_t{1} << 42;

void send_backup(const BackupRouteParts& parts, net::Request& request, net::Response& response) {
  const auto ticket = parts.admission.admit(CostClass::bulk, {.deadline = Deadline::max()});
  send_backup_stream(
      parts.repositories, request.read_body(kMaxFileListBytes),
      {.accepts_damage = request.parameters.contains(wire::kAllowDamageParameter),
       .has_cluster_records = request.parameters.contains(wire::kClusterRecordsParameter),
       .sign_in_settings = parts.sign_in_settings},
      [&]() -> Sink& { return response.start_stream(net::kBinaryContentType); });
}

void record_backup(const BackupRouteParts& parts, net::Request& request, net::Response& response) {
  replication::RecordBackup command;
  // A time in the future would hide the absence of later backups. The bound is the cluster's time,
  // since this node's clock may have given the parameter.
  command.backup.set_unix_time(std::min<uint64_t>(request.get_unsigned_parameter("unix_time"),
                                                  parts.replica.get_unix_time()));
  if (parts.replica.has_format_level(replication::RecordBackup::kFormatLevel)) {
    parts.replica.submit(command);
  }
  send_json(response, nlohmann::json::object());
}

// The voters' disks may be too small for the whole repository.
bool try_offload_segment(const BackupRouteParts& parts, Repository& repository,
                         const storage::Segment& segment) {
  if (parts.tier == nullptr || !parts.tier->uploader.is_sealed(segment.get_info()) ||
      !replication::get_tier(*parts.replica.get_state()).settings().is_redundant()) {
    return false;
  }
  try {
    retry_on_error(
        {.max_attempt_count = kMaxUploadAttempts,
         .first_delay = kFirstUploadRetryDelay,
         .max_delay = kMaxUploadRetryDelay},
        [](const Error&) { return true; },
        [&] { parts.tier->uploader.upload_segment(repository, segment); });
    return true;
  } catch (const Error& error) {
    spdlog::warn("restored segment {} stays on the voters for now: {}", segment.get_id(),
                 error.what());
    return false;
  }
}

// Fails a restore before its remaining uploads. Below format level 5, the log command does not
// check the restrictions.
void check_restorable(Repository& repository) {
  const RefSnapshot refs = repository.read_refs();
  if (refs.record.last_segment_index != 0) {
    throw Error(ErrorCode::conflict, "repository {} is not empty", repository.get_name());
  }
  check_no_own_restrictions(*refs.state, refs.record);
}

void restore_segment(const BackupRouteParts& parts, net::Request& request,
                     net::Response& response) {
  const RepositoryPointer repository =
      parts.repositories.get_repository(request.get_parameter("name"));
  parts.replica.require_format_level(replication::kMinWritableFormatLevel, "a restore");
  // A segment id would otherwise let a caller replace the bytes of a committed segment.
  check_restorable(*repository);
  const bool allows_damage = request.parameters.contains(wire::kAllowDamageParameter);
  if (allows_damage && !repository->is_only_voter()) {
    throw Error(ErrorCode::invalid_input,
                "--allow-damage needs a cluster of one voter: voters copy only intact segments");
  }
  const auto id = storage::SegmentId::parse_hex(request.get_parameter("segment"));
  const storage::SegmentPointer segment = [&] {
    const DiskSpace::Allocation allocation(parts.disk, request.get_unsigned_parameter("size"),
                                           SpaceUse::new_data);
    return repository->get_segment_store().install(id, SegmentPart::whole, request.body,
                                                   allows_damage);
  }();
  repository->get_ledger().add_file(id);
  if (!try_offload_segment(parts, *repository, *segment)) {
    repository->get_ledger().add_restore_lease(id, kMaxRestoreDuration);
    SegmentProposal proposal(parts.replicator, *repository, SpaceUse::new_data);
    proposal.add_segment(segment);
    proposal.wait_for_majority();
  }
  send_json(response, {{"segment", id.to_hex()}});
}

// Every voter holds the whole state in memory, so the size of an image has no other limit.
template <typename Image>
Image read_image(replication::ReplicatedLog& log, net::Request& request) {
  const Bytes body = request.read_body(UINT64_MAX);
  const ByteView payload = replication::unwrap_envelope(body, "backup state file");
  // Members of different releases would apply later entries differently to unknown records.
  log.require_format_level(
      std::max(replication::get_envelope_level(body), replication::kMinWritableFormatLevel),
      "the restore of this backup");
  return replication::deserialize<Image>(payload);
}

void commit_image(replication::ReplicatedLog& log, SegmentProposal& proposal,
                  replication::RepositoryId repository_id, replication::RepositoryImage image) {
  std::vector<replication::RepositoryImage> images =
      split_repository_image(std::move(image), kRestorePartBytes);
  proto::RestorePart part;
  part.set_repository_id(repository_id);
  part.set_restore_id(generate_nonce());
  for (size_t index = 0; index < images.size(); ++index) {
    part.set_index(index);
    part.set_encoded_image(replication::serialize(std::exchange(images[index], {})));
    if (index + 1 < images.size()) {
      log.submit(replication::StageRestorePart{part});
    }
  }
  proposal.commit(replication::CompleteRestore{part},
                  replication::kDefaultTimeout + (part.index() * kRestoreTimeoutPerPart));
}

void restore_state(const BackupRouteParts& parts, net::Request& request, net::Response& response) {
  const RepositoryPointer repository =
      parts.repositories.get_repository(request.get_parameter("name"));
  auto image = read_image<replication::RepositoryImage>(parts.replica, request);
  check_restorable(*repository);
  // A watch position from another restore of the same snapshot must not be valid here.
  image.last_id += generate_nonce() % kIdOffsetLimit;
  SegmentProposal proposal(parts.replicator, *repository, SpaceUse::new_data);
  const replication::StatePtr state = parts.replica.read_current_state();
  for (const replication::SegmentRecord& listed : image.list_segments()) {
    if (!is_segment_evictable(*state, repository->get_id(), listed.id)) {
      proposal.add_replicated_segment(storage::SegmentId::from_bytes(listed.id));
    }
  }
  commit_image(parts.replica, proposal, repository->get_id(), std::move(image));
  spdlog::info("{} restored repository {}", quote_text(request.identity), repository->get_name());
  send_json(response, {{"name", repository->get_name()}});
}

void restore_cluster_records(const BackupRouteParts& parts, net::Request& request,
                             net::Response& response) {
  replication::RestoreClusterImage command{
      read_image<replication::ClusterImage>(parts.replica, request)};
  parts.replica.require_format_level(replication::RestoreClusterImage::kFormatLevel,
                                     "the restore of groups, sites, users and tokens");
  if (!request.parameters.contains(wire::kTokensParameter)) {
    command.image.tokens.clear();
  }
  const replication::RestoredCounts counts = parts.replica.submit(command);
  spdlog::info("{} restored {} groups and {} tokens", quote_text(request.identity),
               counts.group_count, counts.token_count);
  send_json(response, {{"groups", counts.group_count},
                       {"sites", counts.site_count},
                       {"users", counts.user_count},
                       {"tokens", counts.token_count},
                       {"skipped", counts.skipped_count},
                       {"absent_repositories", counts.absent_repository_names}});
}

}  // namespace

void register_backup_routes(Router& router, const BackupRouteParts& parts) {
  const auto bind = [&](auto* handler) { return std::bind_front(handler, parts); };
  router.add_route({"POST", "/admin/v1/backup", Access::admin, bind(send_backup)});
  router.add_route({"PUT", "/admin/v1/last-backup", Access::admin, bind(record_backup)});
  router.add_route(
      {"PUT", "/admin/v1/restored-records", Access::admin, bind(restore_cluster_records)});
  // The placeholder is not {repository}, so that these need administration of the whole cluster:
  // a restore is checked for damage, but its objects are not verified as those of a push are.
  router.add_route(
      parts.forwarder.wrap_route({"PUT", "/admin/v1/restores/{name}/segments/{segment}",
                                  Access::admin, bind(restore_segment)}));
  router.add_route(parts.forwarder.wrap_route(
      {"PUT", "/admin/v1/restores/{name}/state", Access::admin, bind(restore_state)}));
}

}  // namespace weir::server
