#include "server/admin/backup_sender.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <list>
#include <nlohmann/json.hpp>

#include "replication/model/cluster_image.h"
#include "replication/model/format_level.h"
#include "replication/model/history.h"
#include "replication/model/repository_image.h"
#include "storage/segment/entry_check.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::server {
namespace {

// Each pass sends only the files that the earlier ones have not, so it is shorter.
constexpr int kMaxPassCount = 10;
constexpr size_t kMaxNamedEntryCount = 20;

// The segments of one catalog. While it lives, the voters try to keep their files. None is open.
class PinnedRepository {
 public:
  PinnedRepository(RepositoryPointer repository, std::vector<replication::SegmentRecord> segments)
      : repository_(std::move(repository)), segments_(std::move(segments)) {
    for (const replication::SegmentRecord& segment : segments_) {
      repository_->get_ledger().add_hold(storage::SegmentId::from_bytes(segment.id));
    }
  }
  PinnedRepository(PinnedRepository&&) = delete;
  ~PinnedRepository() {
    for (const replication::SegmentRecord& segment : segments_) {
      repository_->get_ledger().remove_hold(storage::SegmentId::from_bytes(segment.id));
    }
  }

  Repository& get_repository() const { return *repository_; }
  const std::vector<replication::SegmentRecord>& get_segments() const { return segments_; }

 private:
  const RepositoryPointer repository_;
  const std::vector<replication::SegmentRecord> segments_;
};

// The whole cluster at one log position.
struct PinnedCluster {
  replication::StatePtr state;
  uint64_t unix_time = get_unix_time();
  std::list<PinnedRepository> repositories;
};

PinnedCluster pin_cluster(RepositoryRegistry& repositories) {
  PinnedCluster cluster{repositories.get_replica().read_current_state()};
  for (const replication::RepositoryRecord& record : list_repositories(*cluster.state)) {
    if (!is_repository_deleted(*cluster.state, record.id)) {
      cluster.repositories.emplace_back(repositories.get_repository(record.id),
                                        list_segments(*cluster.state, record.id));
    }
  }
  return cluster;
}

// Writes one segment, with zeros in place of each entry that has no intact copy.
class SegmentSalvage {
 public:
  SegmentSalvage(Repository& repository, const storage::SegmentId& id)
      : repository_(repository), id_(id) {}

  // Ends early if the table is unreadable, if the entries' source is unavailable, or if the segment
  // is unreadable and has left the catalog. Throws only what `output` throws.
  void write_segment(Sink& output) {
    if (!try_read([&] { segment_ = repository_.load_segment(id_); })) {
      return;
    }
    const storage::EntryTable& table = segment_->get_table();
    Bytes buffer;
    for (storage::EntryRange rest{0, table.get_info().history.end}; rest.get_count() > 0;) {
      if (!try_read([&] {
            const storage::EntryRange block = table.take_block(rest);
            read_block(block, buffer);
            rest.begin = block.end;
          })) {
        return;
      }
      output.write(buffer);
    }
    buffer.clear();
    MemorySink table_bytes(buffer);
    if (try_read([&] { table.write(table_bytes); })) {
      output.write(buffer);
    }
  }

  bool is_replaced() const {
    return error_ && !find_segment(*repository_.get_replica().read_current_state(),
                                   repository_.get_id(), id_.get_bytes());
  }

  // Returns nullopt if the whole segment was written.
  std::optional<Error> find_problem() const {
    if (!error_ || lost_indexes_.empty()) {
      return error_;
    }
    const std::vector<storage::EntryIndex> indexes =
        list_unreadable_entries(segment_->get_table(), lost_indexes_);
    std::vector<std::string> names;
    for (auto index = indexes.begin(); index != indexes.end() && names.size() < kMaxNamedEntryCount;
         ++index) {
      names.push_back(describe_entry(*index));
    }
    return Error(error_->get_code(), "{} entries have no intact copy ({}{}): {}", indexes.size(),
                 fmt::join(names, ", "), indexes.size() > names.size() ? ", ..." : "",
                 error_->what());
  }

 private:
  bool try_read(absl::FunctionRef<void()> read) {
    try {
      read();
      return true;
    } catch (const Error& error) {
      error_ = error;
      return false;
    }
  }

  void read_block(storage::EntryRange block, Bytes& buffer) {
    buffer.resize(segment_->get_table().get_stored_size(block));
    segment_->salvage_entries(block, buffer, [&](storage::EntryIndex index, const Error& error) {
      if (!find_segment(*repository_.get_replica().get_state(), repository_.get_id(),
                        id_.get_bytes())) {
        throw error;  // The following entries would fail in the same way.
      }
      error_ = error;
      lost_indexes_.push_back(index);
    });
  }

  std::string describe_entry(storage::EntryIndex index) const {
    const storage::EntryTable& table = segment_->get_table();
    const bool is_chunk = table.get_kind(index) == storage::EntryKind::chunk;
    return fmt::format("{} {}", is_chunk ? "chunk" : git::to_string(table.get_type(index)),
                       table.get_id(index));
  }

  Repository& repository_;
  const storage::SegmentId id_;
  storage::SegmentPointer segment_;
  std::optional<Error> error_;  // The latest.
  std::vector<storage::EntryIndex> lost_indexes_;
};

class BackupSender {
 public:
  BackupSender(std::string_view file_list, BackupStreamOptions options, Sink& output)
      : stream_(output), options_(std::move(options)) {
    for (const std::string_view line : split_trimmed_lines(file_list)) {
      held_files_.emplace(line, "");
    }
  }

  // Returns false, and sends no manifest, if a segment of `cluster` is gone.
  bool try_send_snapshot(const PinnedCluster& cluster) {
    nlohmann::json repositories = nlohmann::json::array();
    for (const PinnedRepository& pinned : cluster.repositories) {
      nlohmann::json segments = nlohmann::json::array();
      for (const replication::SegmentRecord& segment : pinned.get_segments()) {
        std::optional<nlohmann::json> file = try_send_segment(pinned.get_repository(), segment);
        if (!file) {
          return false;
        }
        segments.push_back(std::move(*file));
      }
      repositories.push_back(send_state(*cluster.state, pinned.get_repository()));
      repositories.back()["segments"] = std::move(segments);
    }
    nlohmann::json manifest = {{"version", wire::kBackupFormatVersion},
                               {"history", get_history_id(*cluster.state).to_hex()},
                               {"sequence", cluster.state->get_position().sequence},
                               {"unix_time", cluster.unix_time},
                               {"repositories", std::move(repositories)}};
    if (options_.has_cluster_records) {
      manifest["cluster"] = send_image(*cluster.state, ".records",
                                       replication::serialize(make_cluster_image(*cluster.state)));
    }
    if (!options_.sign_in_settings.empty()) {
      manifest["sign_in"] = options_.sign_in_settings;
    }
    stream_.write_file(wire::kBackupManifestName, [&](Sink& output) {
      output.write(manifest.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
    });
    return true;
  }

 private:
  // Returns the file's description for the manifest, or nullopt if the segment is gone.
  std::optional<nlohmann::json> try_send_segment(Repository& repository,
                                                 const replication::SegmentRecord& segment) {
    const auto id = storage::SegmentId::from_bytes(segment.id);
    const std::string name = fmt::format("{}.segment", id);
    const auto [held, is_new] = held_files_.try_emplace(make_line(name, segment.size_bytes));
    // A restored repository has its own copy of a segment, which may be intact.
    if (is_new || !held->second.empty()) {
      held->second.clear();
      SegmentSalvage salvage(repository, id);
      bool is_replaced = false;
      stream_.write_file(name, [&](Sink& output) {
        salvage.write_segment(output);
        is_replaced = salvage.is_replaced();
        if (const std::optional<Error> problem = salvage.find_problem()) {
          // A client of release 0.2.0 would keep the file, and take it for intact.
          if (!options_.accepts_damage && !is_replaced) {
            throw Error(*problem);
          }
          held->second = problem->what();
        }
      });
      if (is_replaced) {
        return std::nullopt;
      }
    }
    nlohmann::json description = {{"file", name}, {"size_bytes", segment.size_bytes}};
    if (!held->second.empty()) {
      description["problem"] = held->second;
    }
    return description;
  }

  // Returns the repository's part of the manifest, without its segments.
  nlohmann::json send_state(const replication::State& state, const Repository& repository) {
    return {
        {"name", get_repository(state, repository.get_id()).name},
        {"object_format", git::to_string(repository.get_algorithm())},
        {"state",
         send_image(state, ".state",
                    replication::serialize(make_repository_image(state, repository.get_id())))}};
  }

  // Returns the description of the file, which has `payload` and the format level of `state`.
  nlohmann::json send_image(const replication::State& state, const char* extension,
                            ByteView payload) {
    const Bytes image = replication::wrap_in_envelope(payload, get_format_level(state));
    const std::string name = encode_hex(compute_sha256(image)) + extension;
    if (held_files_.try_emplace(make_line(name, image.size())).second) {
      stream_.write_file(name, [&](Sink& output) { output.write(image); });
    }
    return {{"file", name}, {"size_bytes", image.size()}};
  }

  static std::string make_line(std::string_view name, uint64_t size_bytes) {
    return fmt::format("{} {}", name, size_bytes);
  }

  wire::BackupStreamWriter stream_;
  const BackupStreamOptions options_;
  // By "NAME SIZE", what is wrong with each file that the caller has. It is empty for an intact
  // one.
  absl::flat_hash_map<std::string, std::string> held_files_;
};

}  // namespace

void send_backup_stream(RepositoryRegistry& repositories, std::string_view file_list,
                        const BackupStreamOptions& options,
                        absl::FunctionRef<Sink&()> open_output) {
  std::optional<BackupSender> sender;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    const PinnedCluster cluster = pin_cluster(repositories);
    if (!sender) {
      sender.emplace(file_list, options, open_output());
    }
    if (sender->try_send_snapshot(cluster)) {
      return;
    }
  }
  throw Error(ErrorCode::unavailable, "compaction removed a segment of the snapshot {} times",
              kMaxPassCount);
}

}  // namespace weir::server
