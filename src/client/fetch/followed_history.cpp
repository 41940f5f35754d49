#include "client/fetch/followed_history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "client/fetch/followed_history.pb.h"
#include "client/host_store/host_store.h"
#include "client/store/pack_writer.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "git/object_walk.h"
#include "platform/file_system.h"
#include "util/algorithm.h"
#include "util/codec.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kHistoryDirectoryName = "history";
constexpr std::string_view kRecordFileName = "record";
constexpr uint64_t kBaseCacheBytes = 32 * kMebibyte;

using IdField = google::protobuf::RepeatedPtrField<std::string>;

std::vector<git::ObjectId> decode_ids(const IdField& field) {
  std::vector<git::ObjectId> ids;
  std::ranges::transform(field, std::back_inserter(ids), git::ObjectId::from_bytes);
  return ids;
}

void encode_ids(std::span<const git::ObjectId> ids, IdField& field) {
  for (const git::ObjectId& id : ids) {
    field.Add(Bytes(id.get_bytes()));
  }
}

uint64_t compute_index_checksum(Path pack_path) {
  return compute_checksum(MappedFile(pack_path.replace_extension(".idx")).get_data());
}

PackedLocation locate_object(const HistoryIncrement& increment, const git::ObjectId& id) {
  const auto [pack_index, position] = find_in_packs(increment.packs, id).value();
  const PackPointer& pack = increment.packs[pack_index];
  return {pack, pack->get_index().get_offset(position)};
}

// Plans from the newest increment to the oldest, since references lead only that way, and stores in
// the opposite order, so that no object is visible before those that it refers to.
class HistoryImport {
 public:
  HistoryImport(const FollowedHistory& history, LocalRepository& repository)
      : history_(history),
        repository_(repository),
        promisor_objects_(objects_),
        has_blobs_(repository.get_filter() != "blob:none"),
        reader_(objects_.get_algorithm(), kBaseCacheBytes),
        steps_(history.get_increments().size()) {}

  void import_objects(std::span<const git::ObjectId> ids) {
    std::ranges::for_each(ids, std::bind_front(&HistoryImport::require_object, this));
    for (size_t index = steps_.size(); index-- > 0;) {
      plan_step(history_.get_increments()[index], steps_[index]);
    }
    update_shallow_boundary(repository_.get_directory(), added_boundary_, {});
    for (size_t index = 0; index < steps_.size(); ++index) {
      run_step(history_.get_increments()[index], steps_[index]);
    }
  }

 private:
  struct Step {
    std::vector<git::ObjectId> ids;  // The required objects of one increment.
    bool is_whole = false;
  };

  void require_object(const git::ObjectId& id) {
    const std::optional<size_t> index = history_.find_increment(id);
    if (index && !promisor_objects_.contains(id) && required_ids_.insert(id).second) {
      steps_[*index].ids.push_back(id);
    }
  }

  void plan_step(const HistoryIncrement& increment, Step& step) {
    if (step.ids.empty()) {
      return;
    }
    increment.verify_packs();
    // The trees of a boundary commit may come from any prerequisite, so only a walk finds them.
    step.is_whole = increment.boundary.empty() &&
                    std::ranges::all_of(increment.tips, [&](const git::ObjectId& id) {
                      return required_ids_.contains(id) || promisor_objects_.contains(id);
                    });
    if (step.is_whole) {
      std::ranges::for_each(increment.prerequisites,
                            std::bind_front(&HistoryImport::require_object, this));
      return;
    }
    // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to `step.ids`.
    for (size_t index = 0; index < step.ids.size(); ++index) {
      require_references(increment, git::ObjectId(step.ids[index]));
    }
  }

  void require_references(const HistoryIncrement& increment, const git::ObjectId& id) {
    const auto [pack, offset] = locate_object(increment, id);
    if (reader_.read_header(*pack, offset).type == git::ObjectType::blob) {
      return;
    }
    const git::Object object = reader_.read_object(*pack, offset);
    const bool is_boundary = std::ranges::count(increment.boundary, id) > 0;
    bool lacks_parent = false;
    git::for_each_reference(id.get_algorithm(), object.type, object.data,
                            [&](const git::ObjectId& child, git::ObjectType type) {
                              if (type == git::ObjectType::commit && is_boundary) {
                                lacks_parent |= !objects_.contains(child);
                              } else if (type != git::ObjectType::blob || has_blobs_) {
                                require_object(child);
                              }
                            });
    if (lacks_parent) {
      added_boundary_.push_back(id);
    }
  }

  void run_step(const HistoryIncrement& increment, const Step& step) {
    if (step.ids.empty()) {
      return;
    }
    if (!step.is_whole) {
      copy_objects(increment, step.ids);
      return;
    }
    // Git takes a tip in a promisor pack as proof of its history, so tips become visible last.
    PackList packs = increment.packs;
    std::ranges::stable_partition(packs, [&](const PackPointer& pack) {
      return !pack->get_index().find_position(increment.tips.back());
    });
    for (const PackPointer& pack : packs) {
      if (!can_link_pack(*pack, objects_) || !try_link_pack(*pack, objects_)) {
        copy_pack(*pack);
      }
    }
  }

  void copy_objects(const HistoryIncrement& increment, std::span<const git::ObjectId> ids) {
    PackWriter blob_writer(objects_);
    PackWriter history_writer(objects_);
    for (const git::ObjectId& id : ids) {
      const auto [pack, offset] = locate_object(increment, id);
      if (find_sole_large_blob(*pack)) {
        copy_pack(*pack);
        continue;
      }
      const git::Object object = reader_.read_object(*pack, offset);
      if (object.type == git::ObjectType::blob) {
        blob_writer.append_object(id, object.type, object.data);
      } else {
        // Trees are mostly ids, and compressing them would save an eighth.
        history_writer.append_object(id, object.type, object.data, git::kNoCompression);
      }
    }
    blob_writer.commit();
    history_writer.commit();
  }

  void copy_pack(const Pack& pack) const {
    const git::PackIndex& index = pack.get_index();
    std::vector<git::PackIndexEntry> entries;
    entries.reserve(index.get_entry_count());
    for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
      entries.push_back({index.get_id(position), index.get_crc(position),
                         index.get_offset(position) - git::kPackHeaderSize});
    }
    PackWriter writer(objects_, {.expected_entry_count = index.get_entry_count()});
    writer.append_run(pack.get_data_from(git::kPackHeaderSize), entries);
    writer.commit();
  }

  const FollowedHistory& history_;
  LocalRepository& repository_;
  const ObjectStore& objects_ = repository_.get_objects();
  const PromisorObjects promisor_objects_;
  const bool has_blobs_;
  PackReader reader_;
  std::vector<Step> steps_;  // One for each increment.
  absl::flat_hash_set<git::ObjectId> required_ids_;
  std::vector<git::ObjectId> added_boundary_;
};

}  // namespace

Path get_followed_root(HostStore& host_store) {
  return host_store.get_directory().get_path("followed-1");
}

Path get_followed_directory(HostStore& host_store, LocalRepository& repository) {
  const Path& git_dir = repository.get_directory().git_dir;
  const FileId id = get_file_status(open_directory_reference(git_dir)).id;
  return get_followed_root(host_store) / fmt::format("{:x}-{:x}", id.device, id.inode);
}

void write_checked_file(const Path& path, ByteView content) {
  Bytes bytes;
  Encoder(bytes).write_fixed(compute_checksum(content));
  StagedFile file(path.parent_path());
  file.get_file().write(bytes.append(content));
  file.rename_to(path);
}

std::optional<Bytes> read_checked_file(const Path& path) {
  const Bytes bytes = read_file_if_exists(path).value_or("");
  if (bytes.size() < sizeof(uint64_t)) {
    return std::nullopt;
  }
  Bytes content = bytes.substr(sizeof(uint64_t));
  const bool is_intact = load_big_endian<uint64_t>(bytes.data()) == compute_checksum(content);
  return is_intact ? std::optional(std::move(content)) : std::nullopt;
}

std::optional<HistoryIncrement> HistoryIncrement::open(const Path& directory,
                                                       git::HashAlgorithm algorithm) {
  try {
    const std::optional<Bytes> bytes = read_checked_file(directory / kRecordFileName);
    if (!bytes) {
      return std::nullopt;
    }
    const auto record = parse_message<proto::IncrementRecord>(*bytes);
    HistoryIncrement increment{.directory = directory,
                               .tips = decode_ids(record.tips()),
                               .prerequisites = decode_ids(record.prerequisites()),
                               .boundary = decode_ids(record.boundary()),
                               .filter = record.filter(),
                               .unix_time = record.unix_time()};
    for (const proto::IncrementRecord::PackFile& file : record.packs()) {
      const Path path = directory / "pack" / file.name();
      if (compute_index_checksum(path) != file.index_checksum()) {
        return std::nullopt;
      }
      increment.packs.push_back(std::make_shared<const Pack>(path, algorithm));
      increment.data_checksums.push_back(file.data_checksum());
    }
    return increment;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void HistoryIncrement::write_record() const {
  proto::IncrementRecord record;
  for (const PackPointer& pack : packs) {
    proto::IncrementRecord::PackFile& file = *record.add_packs();
    file.set_name(pack->get_path().filename());
    file.set_data_checksum(compute_checksum(pack->get_data()));
    file.set_index_checksum(compute_index_checksum(pack->get_path()));
  }
  encode_ids(tips, *record.mutable_tips());
  encode_ids(prerequisites, *record.mutable_prerequisites());
  encode_ids(boundary, *record.mutable_boundary());
  record.set_filter(filter);
  record.set_unix_time(unix_time);
  write_checked_file(directory / kRecordFileName, record.SerializeAsString());
}

void HistoryIncrement::verify_packs() const {
  for (size_t index = 0; index < packs.size(); ++index) {
    if (compute_checksum(packs[index]->get_data()) != data_checksums[index]) {
      remove_file(directory / kRecordFileName);
      throw Error(ErrorCode::io_failure, "the followed pack {} is damaged",
                  quote_text(packs[index]->get_path().string()));
    }
  }
}

std::vector<Path> list_increment_directories(const Path& followed_directory) {
  std::vector<Path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(followed_directory / kHistoryDirectoryName, error);
       entry != end(entry); entry.increment(error)) {
    directories.push_back(entry->path());
  }
  std::ranges::sort(directories);
  return directories;
}

Path get_next_increment_directory(const Path& followed_directory) {
  uint64_t number = 0;
  for (const Path& directory : list_increment_directories(followed_directory)) {
    number = std::max(number, parse_unsigned(directory.filename().string()).value_or(0));
  }
  return followed_directory / kHistoryDirectoryName / fmt::format("{:012}", number + 1);
}

FollowedHistory::FollowedHistory(const Path& followed_directory, LocalRepository& repository,
                                 std::span<const git::ObjectId> haves)
    : repository_(repository), reader_(repository.get_algorithm(), kBaseCacheBytes) {
  const std::vector<Path> directories = list_increment_directories(followed_directory);
  if (directories.empty()) {
    return;
  }
  const ObjectStore& objects = repository.get_objects();
  const PromisorObjects promisor_objects(objects);
  const auto is_stored = [&](const git::ObjectId& id) { return promisor_objects.contains(id); };
  const bool is_shallow = repository.is_shallow();
  const auto is_satisfied = [&](const git::ObjectId& id) {
    if (!is_stored(id)) {
      return find_increment(id).has_value();
    }
    // `git gc` forgets where the history of an unreachable commit is cut off.
    return !is_shallow || std::ranges::any_of(haves, [&](const git::ObjectId& have) {
      const git::PeeledObject tip = git::peel_tags(objects, have);
      return tip.type == git::ObjectType::commit && git::is_ancestor(objects, id, tip.id);
    });
  };
  for (const Path& directory : directories) {
    std::optional<HistoryIncrement> increment =
        HistoryIncrement::open(directory, repository.get_algorithm());
    if (increment && increment->filter == repository.get_filter() &&
        (is_shallow || increment->boundary.empty()) &&
        !std::ranges::all_of(increment->tips, is_stored) &&
        std::ranges::all_of(increment->prerequisites, is_satisfied)) {
      increments_.push_back(std::move(*increment));
    }
  }
}

std::optional<size_t> FollowedHistory::find_increment(const git::ObjectId& id) const {
  const auto increment = std::ranges::find_if(
      increments_, [&](const HistoryIncrement& candidate) { return candidate.contains(id); });
  return increment == increments_.end() ? std::nullopt
                                        : std::optional<size_t>(increment - increments_.begin());
}

std::optional<git::Object> FollowedHistory::try_read_object(const git::ObjectId& id) const {
  const std::optional<size_t> index = find_increment(id);
  if (!index) {
    return std::nullopt;
  }
  const auto [pack, offset] = locate_object(increments_[*index], id);
  return reader_.read_object(*pack, offset);
}

wire::HistoryRequest FollowedHistory::extend_request(wire::HistoryRequest request) const {
  for (const HistoryIncrement& increment : increments_) {
    std::ranges::copy(increment.tips, std::back_inserter(request.haves));
    if (request.shallow) {
      std::ranges::copy(increment.boundary, std::back_inserter(request.shallow->boundary));
    }
  }
  sort_and_deduplicate(request.haves);
  return request;
}

void FollowedHistory::import_objects(std::span<const git::ObjectId> ids) const {
  HistoryImport(*this, repository_).import_objects(ids);
}

}  // namespace weir::client
