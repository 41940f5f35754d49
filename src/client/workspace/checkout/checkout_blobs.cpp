#include "client/workspace/checkout/checkout_blobs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/host_store/host_store.h"
#include "client/host_store/stored_pieces.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/base_prefetcher.h"
#include "client/workspace/checkout/moved_files.h"
#include "platform/mapped_pages.h"
#include "platform/memory_limit.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr uint64_t kArenaBytes = 256 * kMebibyte;
constexpr size_t kLookupsPerTask = 8192;
// The other workspaces of a machine have started the same sync by then.
constexpr std::chrono::seconds kUnusedPieceLifetime = std::chrono::minutes(10);
// While no checkout runs, the pieces take at most this part of the size of the last one's files.
constexpr uint64_t kIdlePieceDivisor = 4;
constexpr uint64_t kMinIdlePieceBytes = 32 * kMebibyte;
// A plan of fewer files leaves only a few megabytes unused.
constexpr size_t kMinChangeCountForRelease = 16'384;

// The plan has read the trees, and its threads have freed the changes of each directory.
void release_plan_memory(const ObjectStore& store) {
  for (const auto& pack : store.get_packs()) {
    release_mapped_pages(pack->get_pack_file());
  }
  release_free_memory();
}

bool has_old_blob(const FileChange& change) {
  return change.old_record && change.old_record->get_mode() != git::kModeGitlink;
}

BlobRequest create_request(const ObjectStore& store, std::span<const FileChange> changes,
                           std::span<FileChange* const> absent) {
  // remove_stale_pack_files() removes the spool of a killed process.
  BlobRequest request{.spool_directory = store.get_directory() / "pack"};
  request.blobs.reserve(absent.size());
  for (const FileChange* change : absent) {
    request.blobs.push_back(
        {change->new_record->get_id(),
         has_old_blob(*change) ? std::optional(change->old_record->get_id()) : std::nullopt});
  }
  assign_move_bases(store, changes, absent, request);
  return request;
}

wire::CheckoutRequest describe_checkout(const PlanOptions& options,
                                        const git::SparseProfile& old_cone) {
  wire::CheckoutRequest request{.target_tree = options.target_tree, .base_tree = options.head_tree};
  std::vector<std::string> directories = options.profile.get_directories();
  if (options.head_tree == options.target_tree) {
    // Only the profile changes, so the blobs are those of the added directories.
    request.base_tree.reset();
    std::erase_if(directories, [&](const std::string& directory) {
      return old_cone.get_coverage(directory) == git::Coverage::full;
    });
  }
  if (!options.profile.is_full()) {
    request.cone_directories = std::move(directories);
  }
  return request;
}

// Offers the file that a large blob will replace as a source of chunks.
class BaseFileOpener final : public BlobConsumer {
 public:
  BaseFileOpener(const Path& work_tree, std::span<const std::string_view> paths)
      : work_tree_(work_tree), paths_(paths) {}

  std::optional<File> open_base_file(size_t index) override {
    return open_regular_file(Directory::open_root(work_tree_), paths_[index]);
  }

 private:
  const Path& work_tree_;
  const std::span<const std::string_view> paths_;
};

void throw_if_paths_missing(std::span<const MissingObject> missing,
                            std::span<const RequestedObject> blobs,
                            absl::FunctionRef<std::string_view(size_t index)> get_path) {
  if (missing.empty()) {
    return;
  }
  const bool has_expired = std::ranges::any_of(missing, &MissingObject::is_expired);
  absl::flat_hash_set<git::ObjectId> ids;
  for (const MissingObject& object : missing) {
    ids.insert(object.id);
  }
  std::vector<std::string> lines;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (ids.contains(blobs[index].id)) {
      lines.push_back(fmt::format("{} ({})", get_path(index), blobs[index].id));
    }
  }
  if (!has_expired) {
    throw Error(ErrorCode::not_found, "the server does not have the content of:{}",
                format_list(lines));
  }
  throw Error(ErrorCode::expired,
              "the server's retention period has expired for the content of:{}\n"
              "Local commits and files are intact. Move your work to a current commit with "
              "'git rebase --onto', choose a profile without these paths, or ask someone who has "
              "the files to push the commit again.",
              format_list(lines));
}

void throw_if_changes_missing(std::span<const MissingObject> missing, const BlobRequest& request,
                              std::span<FileChange* const> changes) {
  throw_if_paths_missing(missing, request.blobs,
                         [&](size_t index) { return changes[index]->get_path(); });
}

// Whether the file of `change` cannot be written from the unnamed file of a large blob.
bool lacks_final_file(const FileChange& change) {
  return !change.new_file || change.is_converted;
}

}  // namespace

CheckoutBlobs::CheckoutBlobs(LocalRepository& repository, ObjectFetcher& fetcher,
                             const Directory& root, const PlanOptions& options,
                             const git::SparseProfile& old_cone, FlushMode flush_mode)
    : repository_(repository),
      fetcher_(fetcher),
      target_{repository.get_directory().work_tree, root, flush_mode},
      description_(describe_checkout(options, old_cone)),
      head_commit_(options.head_commit),
      target_commit_(options.target_commit),
      arena_(kArenaBytes) {}

void CheckoutBlobs::fetch_all(std::span<FileChange> changes) {
  fetch_and_keep(changes, std::not_fn(&FileChange::is_finished), true);
}

void CheckoutBlobs::fetch_prerequisites(std::span<FileChange> changes) {
  const auto is_prerequisite = [](const FileChange& change) {
    return change.new_record->get_mode() == git::kModeSymlink ||
           get_base_name(change.get_path()) == kAttributeFileName;
  };
  fetch_and_keep(changes, is_prerequisite, false);
}

void CheckoutBlobs::stream_files(std::span<FileChange> changes, FileWriter& writer,
                                 bool stores_blobs) {
  const std::vector<FileChange*> absent = list_absent(
      changes, [&](const FileChange& change) { return stores_blobs || !change.is_filtered; });
  if (!absent.empty()) {
    BlobRequest request = create_request(repository_.get_objects(), changes, absent);
    add_checkout(request);
    WritingConsumer consumer(target_, absent, stores_blobs);
    consumer.set_writer(writer);
    if (!stores_blobs) {
      retain_pieces();
    }
    const BlobFetchResult result = stores_blobs ? fetcher_.fetch_blobs(request, consumer)
                                                : fetcher_.stream_objects(request, consumer);
    throw_if_changes_missing(result.missing, request, absent);
    fetched_count_ += result.blob_count;
  }
  if (stores_blobs) {
    fetcher_.merge_packs();
    return;
  }
  const auto needs_blob = [](const FileChange& change) {
    return !change.is_finished && lacks_final_file(change);
  };
  fetch_and_keep(changes, needs_blob, false);
}

void CheckoutBlobs::stage_files(std::span<FileChange> changes) {
  staging_.reset();
  std::vector<FileChange*> absent = list_absent(changes, [](const FileChange&) { return true; });
  if (absent.empty()) {
    return;
  }
  const ObjectStore& objects = repository_.get_objects();
  BlobRequest request = create_request(objects, changes, absent);
  add_checkout(request);
  retain_pieces();
  if (absent.size() >= kMinChangeCountForRelease) {
    release_plan_memory(objects);
  }
  staging_ = std::make_unique<Staging>();
  staging_->changes = std::move(absent);
  staging_->consumer.emplace(target_, staging_->changes,
                             /*stores_blobs=*/false);
  run_with_base_prefetch(staging_->changes, *staging_->consumer, [&] {
    staging_->fetch = fetcher_.stage_blobs(std::move(request), *staging_->consumer);
  });
  throw_if_changes_missing(staging_->fetch->take_missing(), staging_->fetch->get_request(),
                           staging_->changes);
}

void CheckoutBlobs::complete_staged_files(std::span<FileChange> changes) {
  if (!staging_) {
    return;
  }
  staging_->consumer->mark_inspected();
  staging_->fetch->check_bases();
  throw_if_changes_missing(staging_->fetch->take_missing(), staging_->fetch->get_request(),
                           staging_->changes);
  // Only a small blob has a size by now. Git reads the blob of a filtered file from the store.
  const auto needs_blob = [](const FileChange& change) {
    return change.is_filtered || (!change.new_size && lacks_final_file(change));
  };
  fetch_and_keep(changes, needs_blob, false);
}

void CheckoutBlobs::write_staged_files(FileWriter& writer) {
  if (!staging_) {
    return;
  }
  staging_->consumer->set_writer(writer);
  const BlobFetchResult result = staging_->fetch->deliver_blobs();
  throw_if_changes_missing(result.missing, staging_->fetch->get_request(), staging_->changes);
  fetched_count_ += result.blob_count;
  staging_.reset();
}

void CheckoutBlobs::retain_pieces() {
  const FetchContext& context = fetcher_.get_context();
  if (context.host_store && !context.keeps_copies()) {
    // A clone moves its Git directory when it ends, so the path would not do.
    const FileId id =
        try_get_file_status(repository_.get_directory().git_dir).value_or(FileStatus()).id;
    piece_marker_ = StoredPieces(context.host_store->get_directory())
                        .open_checkout_marker(fmt::format("{}-{}", id.device, id.inode));
  }
}

void CheckoutBlobs::release_pieces(const EncodedIndex& index) {
  if (!std::exchange(piece_marker_, std::nullopt)) {
    return;
  }
  uint64_t file_bytes = 0;
  for (const IndexRecord& record : index.records) {
    file_bytes += record.get_stat().size;
  }
  piece_removal_ =
      std::async(std::launch::async, [host_store = fetcher_.get_context().host_store, file_bytes] {
        StoredPieces(host_store->get_directory())
            .remove_unused_pieces(get_unix_time() - kUnusedPieceLifetime.count(),
                                  std::max(kMinIdlePieceBytes, file_bytes / kIdlePieceDivisor));
      });
}

bool CheckoutBlobs::fetch_old_blobs(std::span<const FileChange> changes) {
  std::vector<RequestedObject> blobs;
  for (const FileChange& change : changes) {
    if (change.disk_state == DiskState::foreign && has_old_blob(change) &&
        change.old_record->get_stat().size <= kMaxRewrittenBytes &&
        !repository_.get_objects().contains(change.old_record->get_id())) {
      blobs.push_back({change.old_record->get_id()});
    }
  }
  if (!blobs.empty()) {
    fetcher_.fetch_objects(blobs);
  }
  return !blobs.empty();
}

void CheckoutBlobs::add_checkout(BlobRequest& request) const {
  request.checkout = description_;
  request.base_commit = head_commit_;
  request.target_commit = target_commit_;
}

std::vector<FileChange*> CheckoutBlobs::list_absent(std::span<FileChange> changes,
                                                    ChangeFilter is_selected) const {
  std::vector<FileChange*> absent;
  for (FileChange& change : changes) {
    if (change.writes_blob() && is_selected(change)) {
      absent.push_back(&change);
    }
  }
  const size_t task_count = (absent.size() + kLookupsPerTask - 1) / kLookupsPerTask;
  run_on_threads(task_count, choose_thread_count(task_count, 1), [&](size_t task) {
    std::span part = std::span(absent).subspan(task * kLookupsPerTask);
    part = part.first(std::min(part.size(), kLookupsPerTask));
    std::vector<git::ObjectId> ids;
    for (const FileChange* change : part) {
      ids.push_back(change->new_record->get_id());
    }
    const std::vector<bool> is_stored = repository_.get_objects().contains_each(ids);
    for (size_t index = 0; index < part.size(); ++index) {
      part[index] = is_stored[index] ? nullptr : part[index];
    }
  });
  std::erase(absent, nullptr);
  return absent;
}

void CheckoutBlobs::fetch_and_keep(std::span<FileChange> changes, ChangeFilter is_selected,
                                   bool is_whole_checkout) {
  const std::vector<FileChange*> absent = list_absent(changes, is_selected);
  if (absent.empty()) {
    return;
  }
  BlobRequest request = create_request(repository_.get_objects(), changes, absent);
  if (is_whole_checkout) {
    add_checkout(request);
  }
  // Deltas fit in memory. Many whole blobs do not, and are read from their packs again.
  request.bypasses_cache =
      2 * static_cast<size_t>(std::ranges::count_if(
              absent, [](const FileChange* change) { return has_old_blob(*change); })) >
      absent.size();
  KeepingConsumer consumer(target_, absent, arena_);
  const BlobFetchResult result = fetcher_.fetch_blobs(request, consumer);
  throw_if_changes_missing(result.missing, request, absent);
  fetched_count_ += result.blob_count;
  fetcher_.merge_packs();
}

BlobFetchResult fetch_named_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const BlobRequest& request,
                                  std::span<const std::string_view> paths) {
  BaseFileOpener consumer(repository.get_directory().work_tree, paths);
  BlobFetchResult result = fetcher.fetch_blobs(request, consumer);
  throw_if_paths_missing(result.missing, request.blobs, [&](size_t index) { return paths[index]; });
  fetcher.merge_packs();
  return result;
}

}  // namespace weir::client
