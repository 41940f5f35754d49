#include "client/import/repository_import.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "client/large_files/upload.h"
#include "client/push/push_request.h"
#include "platform/random.h"
#include "platform/threads.h"
#include "util/algorithm.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

using git::ObjectId;

constexpr std::string_view kStepRefPrefix = "refs/import/step-";
constexpr std::string_view kBlobRefPrefix = "refs/import/blobs-";
constexpr std::string_view kProgressRefName = "refs/import/progress";  // Of release 0.3.0.
// A smaller blob travels with its commit.
constexpr uint64_t kMinLargeBlobBytes = 128 * kKibibyte;
// A batch is one push and one temporary file. Each push makes at least one segment.
constexpr uint64_t kMinBatchBytes = 16 * kMebibyte;
constexpr uint64_t kMaxBatchBytes = 256 * kMebibyte;
constexpr uint64_t kMinBatchCountPerJob = 2;
constexpr size_t kMaxUpdatesPerPush = 50'000;

bool is_temporary_ref(std::string_view name) {
  return name.starts_with(kStepRefPrefix) || name.starts_with(kBlobRefPrefix) ||
         name == kProgressRefName;
}

absl::flat_hash_set<std::string> list_ref_names(const std::vector<wire::Ref>& refs) {
  absl::flat_hash_set<std::string> names;
  for (const wire::Ref& ref : refs) {
    names.insert(ref.name);
  }
  return names;
}

std::vector<std::span<const SourceBlob>> split_into_batches(std::span<const SourceBlob> blobs,
                                                            size_t job_count) {
  uint64_t total_bytes = 0;
  for (const SourceBlob& blob : blobs) {
    total_bytes += blob.size_bytes;
  }
  const uint64_t batch_bytes =
      std::clamp(total_bytes / (kMinBatchCountPerJob * job_count), kMinBatchBytes, kMaxBatchBytes);
  std::vector<std::span<const SourceBlob>> batches;
  while (!blobs.empty()) {
    size_t count = 0;
    for (uint64_t size_bytes = 0; count < blobs.size() && size_bytes < batch_bytes; ++count) {
      size_bytes += blobs[count].size_bytes;
    }
    batches.push_back(blobs.first(count));
    blobs = blobs.subspan(count);
  }
  return batches;
}

class Import {
 public:
  Import(const SourceRepository& source, Remote& remote, Progress& progress,
         const ImportOptions& options)
      : source_(source),
        remote_(remote),
        progress_(progress),
        options_(options),
        server_refs_(remote.list_refs({})),
        zero_id_(source.get_algorithm()) {
    if (server_refs_.algorithm != source.get_algorithm()) {
      throw Error(ErrorCode::conflict, "the source has object format {}, and the repository {}",
                  git::to_string(source.get_algorithm()), git::to_string(server_refs_.algorithm));
    }
    remote.discover_nodes();
    std::ranges::transform(server_refs_.refs, std::back_inserter(stored_ids_), &wire::Ref::id);
    sort_and_deduplicate(stored_ids_);
    stored_ids_ = source.list_present_ids(stored_ids_);
  }

  ImportResult run() {
    const std::vector<wire::Ref> refs = source_.list_refs();
    if (options_.is_mirror) {
      check_mirror_refs(refs);
    }
    std::vector<RefPush> updates = list_updates(refs);
    push_full_steps(updates);
    if (options_.is_mirror) {
      delete_other_refs(refs);  // First, since a deleted name may conflict with a new one.
    }
    // A repository without a chosen default branch takes the first of main and master that it gets.
    const std::string head_target = source_.read_head_target();
    const auto others = std::ranges::stable_partition(
        updates, [&](const RefPush& update) { return update.name == head_target; });
    push_in_parts({updates.begin(), others.begin()});
    push_in_parts(others);
    if (rejected_count_ > 0) {
      throw Error(ErrorCode::conflict, "{} refs were not imported, and {} were", rejected_count_,
                  changed_count_);
    }
    const ImportResult result{changed_count_, remote_.get_statistics().sent_bytes};
    delete_temporary_refs(head_target);
    return result;
  }

 private:
  RefPush make_update(std::string name, const ObjectId& old_id, const ObjectId& new_id) const {
    return {std::move(name), old_id, new_id, server_refs_.version};
  }

  // An empty repository, or a clone with remote-tracking branches, would delete the branches.
  void check_mirror_refs(const std::vector<wire::Ref>& refs) const {
    if (refs.empty() && !server_refs_.refs.empty()) {
      throw Error(ErrorCode::invalid_input,
                  "nothing was imported: the source has no refs, so --mirror would delete all");
    }
    const absl::flat_hash_set<std::string> names = list_ref_names(refs);
    constexpr std::string_view kPrefix = "refs/heads/";
    for (const wire::Ref& ref : server_refs_.refs) {
      if (!ref.name.starts_with(kPrefix) || names.contains(ref.name)) {
        continue;
      }
      const std::string tracking_name = "refs/remotes/origin/" + ref.name.substr(kPrefix.size());
      if (names.contains(tracking_name) && server_refs_.find(tracking_name) == nullptr) {
        throw Error(ErrorCode::invalid_input,
                    "nothing was imported: --mirror would delete {}, which the source has as {}; "
                    "import a 'git clone --mirror'",
                    quote_text(ref.name), quote_text(tracking_name));
      }
    }
  }

  // As `git push` does without --force, it moves no tag and rewinds no branch.
  std::vector<RefPush> list_updates(const std::vector<wire::Ref>& refs) {
    std::vector<RefPush> updates;
    for (const wire::Ref& ref : refs) {
      const wire::Ref* old_ref = server_refs_.find(ref.name);
      if (is_temporary_ref(ref.name) || (old_ref != nullptr && old_ref->id == ref.id)) {
        continue;
      }
      if (ref.name.starts_with(wire::kSubmitRefPrefix)) {
        report_rejection(ref.name, "a push to that name would be a submit");
      } else if (old_ref != nullptr && !options_.is_mirror &&
                 (ref.name.starts_with("refs/tags/") ||
                  !source_.is_ancestor(old_ref->id, ref.id))) {
        report_rejection(ref.name, "the server has another value, which only --mirror replaces");
      } else {
        updates.push_back(
            make_update(ref.name, old_ref != nullptr ? old_ref->id : zero_id_, ref.id));
      }
    }
    return updates;
  }

  static std::vector<ObjectId> list_new_ids(std::span<const RefPush> updates) {
    std::vector<ObjectId> ids;
    for (const RefPush& update : updates) {
      if (!update.new_id.is_zero()) {
        ids.push_back(update.new_id);
      }
    }
    sort_and_deduplicate(ids);
    return ids;
  }

  // A step pushes its commits that have no child in it. Parents come first, so it brings no commit
  // of a later one. The commits after the last full step go with the refs.
  void push_full_steps(std::span<const RefPush> updates) {
    std::set<ObjectId> tips;
    size_t commit_count = 0;
    const std::vector<ObjectId> new_ids = list_new_ids(updates);
    source_.visit_commits({new_ids, stored_ids_}, [&](IdSpan commit) {
      tips.insert(commit.front());
      for (const ObjectId& parent : commit.subspan(1)) {
        tips.erase(parent);
      }
      if (++commit_count % options_.commits_per_step != 0) {
        return;
      }
      std::vector<RefPush> step;
      for (const ObjectId& tip : std::exchange(tips, {})) {
        step.push_back(make_update(fmt::format("{}{}", kStepRefPrefix, tip), zero_id_, tip));
      }
      push_history(step);
      check_updated(step);
    });
  }

  void push_in_parts(std::span<RefPush> updates) {
    while (!updates.empty()) {
      const std::span<RefPush> part = updates.first(std::min(updates.size(), kMaxUpdatesPerPush));
      updates = updates.subspan(part.size());
      push_history(part);
      for (const RefPush& update : part) {
        if (update.status == PushStatus::updated) {
          ++changed_count_;
        } else {
          report_rejection(update.name, update.reason);
        }
      }
    }
  }

  // Either all of `updates` are deletions, or none.
  void push_history(std::span<RefPush> updates) {
    const std::vector<ObjectId> new_ids = list_new_ids(updates);
    if (new_ids.empty()) {
      send_push(updates, [](const File& /*output*/) {});
      accept_equal_values(updates);
      return;
    }
    const ObjectRange range{new_ids, stored_ids_};
    push_large_blobs(range);
    send_push(updates, [&](const File& output) {
      source_.write_history_pack(range, kMinLargeBlobBytes, output);
    });
    accept_equal_values(updates);
    for (const RefPush& update : updates) {
      if (update.status == PushStatus::updated) {
        stored_ids_.push_back(update.new_id);
      }
    }
  }

  // The last push of a killed import may take effect after this one has listed the refs.
  void accept_equal_values(std::span<RefPush> updates) {
    std::optional<wire::RefList> refs;
    for (RefPush& update : updates) {
      if (update.status == PushStatus::updated) {
        continue;
      }
      if (!refs) {
        refs = remote_.list_refs({});
      }
      const wire::Ref* ref = refs->find(update.name);
      if ((ref != nullptr ? ref->id : zero_id_) == update.new_id) {
        update.status = PushStatus::updated;
      }
    }
  }

  void push_large_blobs(const ObjectRange& range) {
    std::vector<SourceBlob> blobs = source_.list_blobs(range, kMinLargeBlobBytes);
    std::vector<ObjectId> ids;
    std::ranges::transform(blobs, std::back_inserter(ids), &SourceBlob::id);
    ids = find_missing_ids(remote_, ids);
    const absl::flat_hash_set<ObjectId> missing_ids(ids.begin(), ids.end());
    std::erase_if(blobs, [&](const SourceBlob& blob) { return !missing_ids.contains(blob.id); });
    progress_.add_expected(TransferPhase::upload, blobs.size());

    // Concurrent pushes cannot share chunks, so each job takes its batches from another part of the
    // list. The versions of one file then arrive one after another.
    const auto batches = split_into_batches(blobs, options_.job_count);
    const size_t job_count = options_.job_count;
    const size_t stride = (batches.size() + job_count - 1) / job_count;
    run_on_threads(stride * job_count, job_count, [&](size_t task_index) {
      const size_t index = ((task_index % job_count) * stride) + (task_index / job_count);
      if (index < batches.size()) {
        push_blob_batch(batches[index]);
      }
    });
  }

  // Thread-safe.
  void push_blob_batch(std::span<const SourceBlob> blobs) {
    const ObjectId tree_id = source_.make_blob_tree(blobs);
    RefPush update = make_update(generate_unique_name(kBlobRefPrefix), zero_id_, tree_id);
    const uint64_t sent_bytes = send_push(
        {&update, 1}, [&](const File& output) { source_.write_blob_pack(tree_id, blobs, output); });
    check_updated({&update, 1});
    progress_.add_received(TransferPhase::upload, blobs.size(), sent_bytes);
  }

  // Thread-safe. Returns the size of the request.
  uint64_t send_push(std::span<RefPush> updates, absl::FunctionRef<void(const File&)> write_pack) {
    const PushOptions push_options{.server_options = {"import"}};
    std::vector<RefPush*> pointers;
    for (RefPush& update : updates) {
      pointers.push_back(&update);
    }
    File file = source_.create_temporary_file();
    file.write(encode_push_commands(pointers, push_options));
    write_pack(file);
    const MappedFile body(file);
    const uint64_t nonce = generate_nonce();
    RemoteRequest request{.body = body.get_data(), .affinity = nonce};
    if (const auto refusal = send_push_request(remote_, request, nonce, pointers, push_options)) {
      throw Error(ErrorCode::conflict, "the server did not accept the objects: {}", *refusal);
    }
    return body.get_data().size();
  }

  static void check_updated(std::span<const RefPush> updates) {
    for (const RefPush& update : updates) {
      if (update.status != PushStatus::updated) {
        throw Error(ErrorCode::conflict, "the server refused the temporary ref {}: {}", update.name,
                    update.reason);
      }
    }
  }

  void report_rejection(const std::string& name, std::string_view reason) {
    ++rejected_count_;
    progress_.warn(fmt::format("ref {} is not imported: {}", quote_text(name), reason));
  }

  void delete_refs(absl::FunctionRef<bool(const std::string& name)> is_selected) {
    std::vector<RefPush> deletions;
    for (const wire::Ref& ref : server_refs_.refs) {
      if (is_selected(ref.name)) {
        deletions.push_back(make_update(ref.name, ref.id, zero_id_));
      }
    }
    push_in_parts(deletions);
  }

  void delete_other_refs(const std::vector<wire::Ref>& source_refs) {
    const absl::flat_hash_set<std::string> names = list_ref_names(source_refs);
    delete_refs(
        [&](const std::string& name) { return !names.contains(name) && !is_temporary_ref(name); });
  }

  void delete_temporary_refs(const std::string& head_target) {
    server_refs_ = remote_.list_refs({{"refs/import/"}});
    delete_refs(is_temporary_ref);
    if (!head_target.empty() && server_refs_.head_target != head_target) {
      progress_.warn(fmt::format(
          "the default branch is {} in the source, but {} on the server. To change it, run 'weir "
          "admin repo set-default-branch'",
          quote_text(head_target), quote_text(server_refs_.head_target)));
    }
  }

  const SourceRepository& source_;
  Remote& remote_;
  Progress& progress_;
  const ImportOptions& options_;
  wire::RefList server_refs_;
  const ObjectId zero_id_;
  std::vector<ObjectId> stored_ids_;  // The server and the source both have their closures.
  uint64_t changed_count_ = 0;
  uint64_t rejected_count_ = 0;
};

}  // namespace

ImportResult import_repository(const SourceRepository& source, Remote& remote, Progress& progress,
                               const ImportOptions& options) {
  return Import(source, remote, progress, options).run();
}

}  // namespace weir::client
