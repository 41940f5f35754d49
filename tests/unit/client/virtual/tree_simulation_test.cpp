// Runs the real NodeTable, FileTree, journal and switch on a simulated disk, server and kernel.
//
// Wherever the tree waits for I/O without its mutex, other steps may run: saves, writes through old
// descriptors and mappings, renames, and the steps of a sync. A sync also runs between a rename and
// its reply. At any I/O the process may be killed or lose power. Each write has a unique token, and
// every acknowledged token must stay at its path until its user or a forced sync discards it.
//
// $WEIR_TREE_SEEDS sets the number of schedules.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "client/virtual/simulated_kernel.h"
#include "client/virtual/simulated_mount.h"
#include "platform/environment.h"

namespace weir::client {
namespace {

constexpr int kStepCount = 400;
constexpr int kMaxNestingDepth = 3;
constexpr int kCommitCount = 4;
constexpr size_t kMaxDescriptorCount = 4;
constexpr std::array kPaths = {"a", "b", "d/a", "d/b", "e/a", "e/f/a"};

// Unwinds the stack of a process that has ended.
struct ProcessEnd {};

class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

using Counters = std::map<std::string, int>;

class TreeSimulation {
 public:
  TreeSimulation(uint64_t seed, Counters& counters) : random_(seed), counters_(counters) {
    for (int index = 0; index < kCommitCount; ++index) {
      FileContents files;
      for (const char* path : kPaths) {
        if (draw(4) != 0) {
          files[path] = fmt::format("{} version {}", path, draw(3));
        }
      }
      commits_[source_.add_tree(files)] = files;
    }
    source_.on_download = [this] { interleave_steps(); };
    start_process(std::make_unique<SimulatedStorage>());
  }

  const std::string& get_trace() const { return trace_; }

  // Throws Violation.
  void run() {
    for (int step = 0; step < kStepCount; ++step) {
      try {
        run_step();
      } catch (const ProcessEnd&) {
        start_process(std::move(next_storage_));
      }
      if (draw(300) == 0) {
        damage_journal();
      }
      if (draw(4) == 0) {
        check_state();
      }
    }
  }

 private:
  struct OpenFile {
    std::string path;
    SimulatedKernel::Descriptor inode;
  };

  // The command's side of a sync.
  struct PendingSync {
    proto::SwitchRequest request;
    uint64_t start_time = 0;
    std::deque<proto::LocalPath> undecided;
    std::optional<std::deque<StaleEntry>> stale_entries;  // Set once it is committed.
  };

  // Whether each token is durable.
  using Tokens = std::map<Bytes, bool>;

  size_t draw(size_t count) { return random_() % count; }
  Bytes create_token() { return fmt::format("<{}>", ++time_); }
  FileTree& get_tree() { return mount_->files; }

  void trace_event(std::string_view event) {
    trace_ += fmt::format("{:{}}{}\n", "", 2 * nesting_depth_, event);
  }

  void count_event(const std::string& event) {
    ++counters_[event];
    trace_event(event);
  }

  // Scheduling

  void run_step() {
    const size_t choice = draw(20);
    if (choice < 8) {
      advance_sync();
    } else if (choice < 17) {
      run_user_step(kPaths.at(draw(kPaths.size())));
    } else if (choice < 18) {
      run_flush([this] { mount_->nodes.sync(); });
    } else if (draw(4) == 0) {
      run_flush([this] { run_exclusively([this] { mount_->nodes.compact_journal(0); }); });
    }
  }

  void interleave_steps() {
    if (is_exclusive_ || nesting_depth_ == kMaxNestingDepth || draw(3) != 0) {
      return;
    }
    ++nesting_depth_;
    const absl::Cleanup leave = [this] { --nesting_depth_; };
    for (size_t count = draw(6); count > 0; --count) {
      run_step();
    }
  }

  // For code that holds the table's mutex during I/O.
  void run_exclusively(absl::FunctionRef<void()> operation) {
    const absl::Cleanup restore = [this, was_exclusive = std::exchange(is_exclusive_, true)] {
      is_exclusive_ = was_exclusive;
    };
    operation();
  }

  // Skips an `operation` that would wait for another NodeTable::sync().
  void run_flush(absl::FunctionRef<void()> operation) {
    if (!std::exchange(is_flushing_, true)) {
      const absl::Cleanup finish = [this] { is_flushing_ = false; };
      operation();
    }
  }

  // Failures

  void handle_io(const std::string& name) {
    if (may_crash_ && draw(400) == 0) {
      const bool loses_power = draw(2) == 0;
      count_event(loses_power ? "power loss" : "kill");
      next_storage_ =
          loses_power ? storage_->copy_after_power_loss(random_) : storage_->copy_after_kill();
      for (auto& [path, tokens] : acknowledged_) {
        std::erase_if(tokens, [&](const auto& token) { return loses_power && !token.second; });
      }
      if (loses_power) {
        recovered_tokens_.clear();
      }
      throw ProcessEnd();  // NOLINT(hicpp-exception-baseclass): the tree must not handle it.
    }
    if (name.starts_with("files")) {
      interleave_steps();
    }
  }

  void start_process(std::unique_ptr<SimulatedStorage> storage, bool is_damaged = false) {
    const bool was_forcing = sync_ && sync_->request.is_forced();
    const uint64_t generation = mount_ ? mount_->get_checkout().generation() : 0;
    descriptors_.clear();
    sync_.reset();
    kernel_.reset();
    mount_.reset();
    storage_ = std::move(storage);
    source_.forget_sizes();
    run_exclusively([this] { mount_.emplace(*storage_, source_); });
    kernel_.emplace(get_tree());
    storage_->on_io = [this](const std::string& name) { handle_io(name); };

    const std::string salvage_directory = mount_->get_checkout().salvage_directory();
    if (was_forcing && salvage_directory.empty() &&
        mount_->get_checkout().generation() > generation) {
      acknowledged_.clear();  // The process ended just after it had appended the switch.
    }
    if (salvage_directory.empty() || salvage_directory == salvage_directory_) {
      return;
    }
    if (!is_damaged) {
      throw Violation("a crash was reported as damage");
    }
    count_event("salvage");
    salvage_directory_ = salvage_directory;
    for (const auto& [path, tokens] : std::exchange(acknowledged_, {})) {
      for (const auto& [token, is_durable] : tokens) {
        recovered_tokens_.push_back(token);
      }
    }
  }

  void damage_journal() {
    run_without_failures([this] { mount_->nodes.sync(); });
    std::unique_ptr<SimulatedStorage> storage = storage_->copy_after_kill();
    Bytes& journal = storage->get_content(kJournalName);
    const size_t offset = draw(journal.size());
    if (const size_t choice = draw(8); choice == 0) {
      storage->remove_file(kJournalName);
    } else if (choice == 1) {
      journal.resize(offset);
    } else {
      journal[offset] = static_cast<char>(journal[offset] ^ 1 << draw(8));
    }
    start_process(std::move(storage), /*is_damaged=*/true);
  }

  void run_without_failures(absl::FunctionRef<void()> operation) {
    may_crash_ = false;
    run_exclusively(operation);
    may_crash_ = true;
  }

  // Users

  // Users take turns on a path, so the last acknowledged write defines its content.
  void run_user_step(const std::string& path) {
    if (!busy_paths_.insert(path).second) {
      return;
    }
    const absl::Cleanup release = [&] { busy_paths_.erase(path); };
    const size_t choice = draw(12);
    try {
      if (choice < 3) {
        kernel_->read_file(path);
      } else if (choice < 4) {
        kernel_->evict_entry(path);
      } else {
        const absl::Cleanup record_edit = [&] { edit_times_[path] = ++time_; };
        edit_file(path);
      }
    } catch (const std::system_error& error) {
      if (error.code().value() != ESTALE && error.code().value() != ENOENT) {
        throw Violation(fmt::format("a call for {} failed with: {}", path, error.what()));
      }
      count_event("refused call");
    }
  }

  void edit_file(const std::string& path) {
    const size_t choice = draw(16);
    trace_event(fmt::format("edit {} of {} after time {}", choice, path, time_));
    if (choice < 2) {
      acknowledged_.erase(path);
      append_token({path, kernel_->open_file(path, /*truncates=*/true)});
    } else if (choice < 4) {
      save_by_rename(path);
    } else if (choice < 7) {
      restore_content(path);
    } else if (choice < 8) {
      forget_path(path);
      kernel_->remove_file(path);
    } else if (choice < 9) {
      move_to_backup(path);
    } else if (choice < 12) {
      open_descriptor(path);
    } else {
      write_through_descriptor(path);
    }
  }

  // The user removes or replaces the file.
  void forget_path(const std::string& path) {
    acknowledged_.erase(path);
    std::erase_if(descriptors_, [&](const OpenFile& file) { return file.path == path; });
  }

  void append_token(const OpenFile& file, WriteOrigin origin = WriteOrigin::system_call) {
    const Bytes token = create_token();
    const NodeId id = file.inode->id;
    try {
      get_tree().write_file(id, get_tree().get_status(id).st_size, token, origin);
    } catch (const std::system_error&) {
      if (origin == WriteOrigin::mapping) {
        count_event("recovered write");
        recovered_tokens_.push_back(token);  // The program has not seen the error.
      }
      throw;
    }
    count_event("acknowledged write");
    acknowledged_[file.path][token] = false;
    if (draw(2) == 0) {
      run_flush([&] {
        get_tree().sync_node(id);
        if (Tokens& tokens = acknowledged_[file.path]; tokens.contains(token)) {
          tokens[token] = true;
        }
      });
    }
  }

  void save_by_rename(const std::string& path) {
    const std::string temporary_path = path + ".tmp";
    const Bytes token = create_token();
    const SimulatedKernel::Descriptor file = kernel_->open_file(temporary_path, true);
    get_tree().write_file(file->id, 0, token);
    forget_path(path);
    kernel_->rename_file(temporary_path, path, [&] {
      count_event("acknowledged write");
      acknowledged_[path][token] = false;
      // An invalidation would wait for the directory's lock, which the rename holds.
      while (draw(4) != 0 && !(sync_ && sync_->stale_entries)) {
        advance_sync();
      }
    });
  }

  void move_to_backup(const std::string& path) {
    forget_path(path);
    kernel_->rename_file(path, path + "~");
  }

  // Makes a local file that a sync may replace.
  void restore_content(const std::string& path) {
    const FileContents files = get_mounted_files();
    if (files.contains(path)) {
      acknowledged_.erase(path);
      const SimulatedKernel::Descriptor file = kernel_->open_file(path, /*truncates=*/true);
      get_tree().write_file(file->id, 0, files.at(path));
    }
  }

  void open_descriptor(const std::string& path) {
    SimulatedKernel::Descriptor inode = kernel_->open_file(path, /*truncates=*/false);
    descriptors_.push_back({path, std::move(inode)});
    if (descriptors_.size() > kMaxDescriptorCount) {
      descriptors_.pop_front();
    }
  }

  void write_through_descriptor(const std::string& path) {
    if (const auto file = std::ranges::find(descriptors_, path, &OpenFile::path);
        file != descriptors_.end()) {
      append_token(OpenFile(*file), draw(3) == 0 ? WriteOrigin::mapping : WriteOrigin::system_call);
    }
  }

  // Syncs

  FileContents get_mounted_files() {
    const auto commit = commits_.find(decode_id(mount_->get_checkout().selection().tree_id()));
    return commit != commits_.end() ? commit->second : FileContents();
  }

  void advance_sync() {
    if (std::exchange(is_advancing_sync_, true)) {
      return;
    }
    const absl::Cleanup finish = [this] { is_advancing_sync_ = false; };
    if (!sync_) {
      const git::ObjectId tree =
          std::next(commits_.begin(), static_cast<ptrdiff_t>(draw(commits_.size())))->first;
      const bool is_forced = draw(3) == 0 || !mount_->get_checkout().salvage_directory().empty();
      sync_ = {mount_->create_request(tree, is_forced), ++time_};
      trace_event(is_forced ? "start of a forced sync" : "start of a sync");
    } else if (!sync_->undecided.empty()) {
      decide_path();
    } else if (!sync_->stale_entries) {
      run_flush([this] { request_switch(); });
    } else if (!sync_->stale_entries->empty()) {
      const StaleEntry& entry = sync_->stale_entries->front();
      kernel_->invalidate_entry(entry.directory, entry.name);
      sync_->stale_entries->pop_front();
    } else {
      sync_.reset();
    }
  }

  // As VirtualWorkingTree does.
  void decide_path() {
    const proto::LocalPath local = sync_->undecided.front();
    sync_->undecided.pop_front();
    const bool is_forced = sync_->request.is_forced();
    const proto::PathChange& change = local.change();
    const auto expected = decode_version(is_forced ? change.new_file() : change.old_file());
    const bool is_expected = expected && read_content(local) == source_.get_blob(expected->id);
    if (is_forced && is_expected) {
      sync_->request.add_kept_paths(change.path());
    } else if (is_forced || is_expected) {
      *sync_->request.add_discarded() = local;
    } else {
      count_event("conflict");
      sync_.reset();
    }
  }

  std::optional<Bytes> read_content(const proto::LocalPath& local) {
    if (local.has_blob_id()) {
      return source_.get_blob(decode_id(local.blob_id()));
    }
    const auto file = storage_->try_open_file(Path(kLocalFileDirectoryName) / local.local_file());
    return file ? std::optional(file->read_at(0, kMebibyte)) : std::nullopt;
  }

  void request_switch() {
    const SwitchPlan plan = mount_->try_switch(sync_->request);
    if (!plan.response.undecided().empty()) {
      sync_->undecided = {plan.response.undecided().begin(), plan.response.undecided().end()};
      return;
    }
    count_event("switch");
    sync_->stale_entries.emplace(plan.stale_entries.begin(), plan.stale_entries.end());
    const bool is_forced = sync_->request.is_forced();
    if (is_forced) {
      acknowledged_.clear();
    }
    mount_->nodes.sync();
    for (const auto& [path, content] : get_mounted_files()) {
      if (is_forced && edit_times_.contains(path) && edit_times_[path] < sync_->start_time) {
        edit_times_.erase(path);
      }
    }
  }

  // Checks

  void check_state() {
    run_without_failures([this] {
      check_acknowledged_writes();
      check_recovered_writes();
      check_unedited_files();
      if (!sync_ || !sync_->stale_entries) {
        check_cached_entries();
      }
    });
  }

  // It reads past the kernel's cache, and leaves that as it is.
  std::optional<Bytes> read_current_file(const std::string& path) {
    return SimulatedKernel(get_tree()).read_file(path);
  }

  void check_acknowledged_writes() {
    for (const auto& [path, tokens] : acknowledged_) {
      const Bytes content = read_current_file(path).value_or("");
      for (const auto& [token, is_durable] : tokens) {
        if (content.find(token) == Bytes::npos) {
          throw Violation(fmt::format("the acknowledged write {} to {} is lost", token, path));
        }
      }
    }
  }

  void check_recovered_writes() {
    for (const Bytes& token : recovered_tokens_) {
      if (std::ranges::none_of(storage_->get_names(), [&](const auto& file) {
            return file.first.starts_with(kRecoveryDirectoryName) &&
                   file.second->content.find(token) != Bytes::npos;
          })) {
        throw Violation(fmt::format("the write {} is not in the recovery directory", token));
      }
    }
  }

  void check_unedited_files() {
    const FileContents files = get_mounted_files();
    for (const char* path : kPaths) {
      const auto expected = files.contains(path) ? std::optional(files.at(path)) : std::nullopt;
      if (!edit_times_.contains(path) && read_current_file(path) != expected) {
        throw Violation(fmt::format("the unedited file {} differs from the mounted tree", path));
      }
    }
  }

  void check_cached_entries() {
    for (const std::string path : kPaths) {
      for (const std::string& name : {path, path + "~"}) {
        if (kernel_->read_file(name) != read_current_file(name)) {
          throw Violation(fmt::format("the kernel has a stale entry for {}", name));
        }
      }
    }
  }

  std::mt19937_64 random_;
  Counters& counters_;
  std::string trace_;
  uint64_t time_ = 0;
  SimulatedSource source_;
  std::map<git::ObjectId, FileContents> commits_;

  int nesting_depth_ = 0;
  bool is_exclusive_ = false;
  bool is_flushing_ = false;
  bool is_advancing_sync_ = false;
  bool may_crash_ = true;
  std::set<std::string> busy_paths_;

  std::map<std::string, Tokens> acknowledged_;
  std::vector<Bytes> recovered_tokens_;
  std::map<std::string, uint64_t> edit_times_;  // Of the paths that may differ from the tree.
  std::string salvage_directory_;

  std::unique_ptr<SimulatedStorage> storage_;
  std::unique_ptr<SimulatedStorage> next_storage_;
  std::optional<SimulatedMount> mount_;
  std::optional<SimulatedKernel> kernel_;
  std::optional<PendingSync> sync_;
  std::deque<OpenFile> descriptors_;
};

TEST(TreeSimulation, KeepsEveryAcknowledgedWrite) {
  const auto log_level = spdlog::get_level();
  const absl::Cleanup restore_log_level = [&] { spdlog::set_level(log_level); };
  spdlog::set_level(spdlog::level::off);
  const uint64_t seed_count =
      std::stoull(find_environment_variable("WEIR_TREE_SEEDS").value_or("300"));
  Counters counters;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    TreeSimulation simulation(seed, counters);
    try {
      simulation.run();
    } catch (const Violation& violation) {
      FAIL() << simulation.get_trace() << "Violation with seed " << seed << ": "
             << violation.what();
    }
  }
  for (const char* name : {"acknowledged write", "refused call", "recovered write", "switch",
                           "conflict", "kill", "power loss", "salvage"}) {
    EXPECT_GT(counters[name], 0) << name;
    RecordProperty(name, counters[name]);
  }
}

}  // namespace
}  // namespace weir::client
