#include "client/commands/concurrent_checkout.h"

#include <absl/cleanup/cleanup.h>

#include "client/store/staged_file.h"
#include "git/commit.h"
#include "git/hasher.h"
#include "platform/file_system.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

// A smaller history arrives in less time than the extra requests for the commit and its trees take.
constexpr uint64_t kMinHistoryObjectCount = 20'000;

// Forwards the progress of both tasks, starts the checkout, and stops a task if the other has
// failed.
class TaskCoordinator final : public Progress {
 public:
  explicit TaskCoordinator(Progress& progress) : progress_(progress) {}

  // The fetch announces its objects once it has locked the directory of resumable packs. The trees
  // of the checkout then cannot take that lock.
  void add_expected(TransferPhase phase, uint64_t object_count) override {
    progress_.add_expected(phase, object_count);
    history_object_count_ += phase == TransferPhase::history ? object_count : 0;
    if (history_object_count_ >= kMinHistoryObjectCount) {
      decide(Decision::concurrent);
    }
  }

  void add_received(TransferPhase phase, uint64_t object_count, uint64_t byte_count) override {
    if (has_failed_) {
      throw Error(ErrorCode::internal, "the transfer was cancelled");
    }
    progress_.add_received(phase, object_count, byte_count);
  }

  void add_expected_content(uint64_t size) override { progress_.add_expected_content(size); }
  void add_finished_content(uint64_t size) override { progress_.add_finished_content(size); }
  void add_expected_files(uint64_t count) override { progress_.add_expected_files(count); }
  void add_finished_files(uint64_t file_count, uint64_t byte_count) override {
    progress_.add_finished_files(file_count, byte_count);
  }
  void finish_phase(std::string_view name) override { progress_.finish_phase(name); }
  void report_queue_position(uint64_t position) override {
    progress_.report_queue_position(position);
  }
  void warn(std::string_view message) override { progress_.warn(message); }

  // Throws the exception of the task that fails first.
  void run_tasks(absl::FunctionRef<void()> fetch, absl::FunctionRef<void()> check_out) {
    run_on_threads(2, 2, [&](size_t task_index) {
      try {
        if (task_index == 0) {
          const absl::Cleanup release_checkout = [this] { decide(Decision::sequential); };
          fetch();
          return;
        }
        decision_.wait(Decision::pending);
        if (decision_ == Decision::concurrent) {
          check_out();
        }
      } catch (...) {
        if (!has_failed_.exchange(true)) {
          throw;
        }
      }
    });
  }

 private:
  enum class Decision { pending, concurrent, sequential };

  // Only the first call has an effect.
  void decide(Decision decision) {
    Decision expected = Decision::pending;
    decision_.compare_exchange_strong(expected, decision);
    decision_.notify_all();
  }

  Progress& progress_;
  std::atomic<uint64_t> history_object_count_ = 0;
  std::atomic<Decision> decision_ = Decision::pending;
  std::atomic<bool> has_failed_ = false;
};

class ContentCopier final : public BlobConsumer {
 public:
  void consume(size_t /*index*/, ByteView content) override { content_ = content; }
  const Bytes& get_content() const { return content_; }

 private:
  Bytes content_;
};

// Returns the tree of `commit` without storing the commit, or nullopt if `commit` is not one.
std::optional<git::ObjectId> download_commit_tree(LocalRepository& repository,
                                                  ObjectFetcher& fetcher,
                                                  const git::ObjectId& commit) {
  ContentCopier copier;
  TransferProgress ignored_progress;
  throw_if_missing(
      stream_objects(fetcher.get_context(), {}, {.blobs = {{commit}}}, copier, ignored_progress)
          .missing);
  const git::HashAlgorithm algorithm = repository.get_algorithm();
  if (git::hash_object(algorithm, git::ObjectType::commit, copier.get_content()) != commit) {
    return std::nullopt;
  }
  return git::parse_commit(algorithm, copier.get_content()).tree;
}

}  // namespace

ConcurrentCheckoutResult check_out_during_fetch(
    const GitDirectory& directory, const Head& target, const Selection& selection,
    FlushMode flush_mode, Progress& progress,
    absl::FunctionRef<void(LocalRepository&, ObjectFetcher&)> fetch_history) {
  TaskCoordinator coordinator(progress);
  LocalRepository history_repository(directory);
  ObjectFetcher history_fetcher(history_repository, coordinator);
  LocalRepository checkout_repository(directory);
  ObjectFetcher checkout_fetcher(checkout_repository, coordinator);
  std::optional<CheckoutResult> checkout;
  coordinator.run_tasks([&] { fetch_history(history_repository, history_fetcher); },
                        [&] {
                          if (const auto tree = download_commit_tree(
                                  checkout_repository, checkout_fetcher, *target.commit)) {
                            checkout = write_first_tree(checkout_repository, checkout_fetcher,
                                                        target, *tree, selection, flush_mode);
                          }
                        });
  if (checkout) {
    progress.finish_phase("history");
    move_head(history_repository, checkout->old_head, {target});
  }
  RemoteStatistics statistics = history_fetcher.get_remote_statistics();
  statistics += checkout_fetcher.get_remote_statistics();
  return {std::move(checkout), statistics};
}

void discard_concurrent_checkout(const LocalRepository& repository) {
  const GitDirectory& directory = repository.get_directory();
  for (const Path& path : list_directory(directory.work_tree)) {
    if (path.filename() != ".git") {
      remove_tree(path);
    }
  }
  remove_file(repository.get_index_path());
}

}  // namespace weir::client
