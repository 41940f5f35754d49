#pragma once

#include <future>

#include "client/fetch/object_fetcher.h"
#include "client/fetch/staged_fetch.h"
#include "client/workspace/checkout/blob_consumers.h"

namespace weir::client {

// Fetches the blobs that a checkout writes and the repository lacks. Large blobs become the
// `new_file` of their change. The methods throw expired or not_found, naming the paths, if the
// cluster cannot supply some.
class CheckoutBlobs {
 public:
  // `options` are those of the plan, and `old_cone` is what is checked out now. `root` and the
  // first two arguments must outlive this object.
  CheckoutBlobs(LocalRepository& repository, ObjectFetcher& fetcher, const Directory& root,
                const PlanOptions& options, const git::SparseProfile& old_cone,
                FlushMode flush_mode);

  // Stores those of the unfinished changes. What fits in memory is also kept in the changes, for as
  // long as this object lives.
  void fetch_all(std::span<FileChange> changes);
  // Stores those that are read before any file is written: attribute files and link targets.
  void fetch_prerequisites(std::span<FileChange> changes);
  // Passes each to `writer` as it arrives. Without `stores_blobs`, it stores only those from which
  // a file cannot be written at once.
  void stream_files(std::span<FileChange> changes, FileWriter& writer, bool stores_blobs);

  // These three are the steps of a checkout that changes no file until it has every byte, and
  // stores no blob from which it can write a file at once. The first one downloads. `changes` must
  // stay valid until the last one, or until the first is called again.
  void stage_files(std::span<FileChange> changes);
  // Fetches what the inspected `changes` turn out to need besides.
  void complete_staged_files(std::span<FileChange> changes);
  // Applies, hashes and writes each staged blob.
  void write_staged_files(FileWriter& writer);

  // Ends the use of the pieces that the checkout has added to the host store, and bounds those
  // that stay by the size of the files in `index`. The removals run until this object is destroyed.
  // Staged blobs stay readable.
  void release_pieces(const EncodedIndex& index);

  // Stores the old blobs of the foreign changes, as far as the cluster has them. Returns whether it
  // asked for any.
  bool fetch_old_blobs(std::span<const FileChange> changes);

  uint64_t get_fetched_count() const { return fetched_count_; }

 private:
  using ChangeFilter = absl::FunctionRef<bool(const FileChange&)>;

  struct Staging {
    std::vector<FileChange*> changes;
    std::optional<WritingConsumer> consumer;
    std::unique_ptr<StagedFetch> fetch;
  };

  void retain_pieces();
  void add_checkout(BlobRequest& request) const;
  std::vector<FileChange*> list_absent(std::span<FileChange> changes,
                                       ChangeFilter is_selected) const;
  void fetch_and_keep(std::span<FileChange> changes, ChangeFilter is_selected,
                      bool is_whole_checkout);

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const ConsumerTarget target_;
  const wire::CheckoutRequest description_;
  const std::optional<git::ObjectId> head_commit_;
  const std::optional<git::ObjectId> target_commit_;
  ContentArena arena_;
  std::unique_ptr<Staging> staging_;
  std::optional<File> piece_marker_;
  std::future<void> piece_removal_;
  uint64_t fetched_count_ = 0;
};

// Fetches `request.blobs`, where `paths[i]` is a path of blob i. If the cluster cannot supply some,
// it stores the others and throws expired or not_found, naming the paths.
BlobFetchResult fetch_named_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const BlobRequest& request,
                                  std::span<const std::string_view> paths);

}  // namespace weir::client
