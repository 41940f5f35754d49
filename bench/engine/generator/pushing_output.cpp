#include "bench/engine/generator/pushing_output.h"

#include <spdlog/spdlog.h>

#include "git/tree.h"

namespace weir::bench {
namespace {

constexpr uint64_t kBatchBytes = 256 * kMebibyte;
constexpr size_t kMaxBatchBlobCount = 100'000;
constexpr size_t kMaxParallelPushes = 3;
// The voters' disks are full whenever uploads to the object store fall behind.
constexpr std::chrono::minutes kRetryPeriod{5};
constexpr std::chrono::seconds kRetryInterval{2};

void push_with_retries(SmartHttpClient& client, const PushCommand& command, ByteView entries,
                       uint32_t entry_count) {
  const Deadline deadline = get_deadline_after(kRetryPeriod);
  while (true) {
    try {
      client.push_entries({command}, entries, entry_count);
      return;
    } catch (const Error& error) {
      const bool is_transient = error.get_code() == ErrorCode::unavailable ||
                                error.get_code() == ErrorCode::overloaded ||
                                std::string_view(error.what()).find("disk is full") != Bytes::npos;
      if (!is_transient || Clock::now() > deadline) {
        throw;
      }
      spdlog::info("repeating the push of {}: {}", command.ref_name, error.what());
      sleep_unless_stopped({}, kRetryInterval);
    }
  }
}

}  // namespace

void PushingOutput::append_run(const EntryRun& run) {
  total_bytes_ += run.bytes.size();
  entries_ += run.bytes;
  for (const git::PackIndexEntry& entry : run.entries) {
    ids_.push_back(entry.id);
  }
  if (!has_finished_blobs_ &&
      (entries_.size() >= kBatchBytes || ids_.size() >= kMaxBatchBlobCount)) {
    start_batch_push();
  }
}

void PushingOutput::finish_blobs() {
  start_batch_push();
  has_finished_blobs_ = true;
  for (; !pushes_.empty(); pushes_.pop_front()) {
    pushes_.front().get();
  }
}

void PushingOutput::finish_repository(const RefMap& refs) {
  const git::ObjectId zero_id(client_.get_algorithm());
  std::vector<PushCommand> commands;
  for (const auto& [name, id] : refs) {
    commands.push_back({name, zero_id, id});
  }
  for (const PushCommand& temporary : temporary_refs_) {
    commands.push_back({temporary.ref_name, temporary.new_id, zero_id});
  }
  client_.push_entries(commands, entries_, static_cast<uint32_t>(ids_.size()), "import");
}

void PushingOutput::start_batch_push() {
  Bytes tree;
  for (size_t index = 0; index < ids_.size(); ++index) {
    git::append_tree_entry(tree, {git::kModeFile, fmt::format("{:08}", index), ids_[index]});
  }
  git::append_object_entry(entries_, git::ObjectType::tree, tree);
  const git::HashAlgorithm algorithm = client_.get_algorithm();
  temporary_refs_.push_back({fmt::format("refs/import/blobs-{}", temporary_refs_.size()),
                             git::ObjectId(algorithm),
                             git::hash_object(algorithm, git::ObjectType::tree, tree)});
  if (pushes_.size() == kMaxParallelPushes) {
    pushes_.front().get();
    pushes_.pop_front();
  }
  pushes_.push_back(std::async(std::launch::async, push_with_retries, std::ref(client_),
                               temporary_refs_.back(), std::exchange(entries_, {}),
                               static_cast<uint32_t>(std::exchange(ids_, {}).size() + 1)));
}

}  // namespace weir::bench
