#include "client/workspace/checkout/file_writer.h"

#include <absl/cleanup/cleanup.h>

#include "client/large_files/unnamed_file.h"
#include "client/store/staged_file.h"
#include "client/workspace/checkout/partial_write.h"
#include "client/workspace/checkout/temporary_files.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/files/lockable.h"
#include "git/delta.h"
#include "git/object_walk.h"
#include "platform/file_system.h"
#include "platform/page_cache.h"
#include "platform/permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kMinPrefetchedFileCount = 8;
constexpr size_t kPageBytes = 4 * kKibibyte;
// The object store may deliver a larger blob in pieces of any size.
constexpr uint64_t kMaxSingleWriteBytes = kMebibyte;
// From this size on, an uncached file is read and overwritten past the page cache, at a third of
// the kernel's CPU time (journal/agent-floor-gap.md).
constexpr uint64_t kMinDirectBytes = 256 * kKibibyte;

// The probe also starts to read the last page, which a write of part of it needs.
bool should_bypass_cache(const File& file, const FileChange& change) {
  return change.disk_stat.size >= kMinDirectBytes &&
         is_file_uncached(file, change.disk_stat.size - 1);
}

// Returns the blob if it was kept in memory, whole or as a delta that still fits `old_content`. The
// result is valid until this thread's next call.
std::optional<ByteView> restore_blob(const FileChange& change, ByteView old_content) {
  thread_local Bytes result;
  if (!change.is_kept_as_delta) {
    return change.kept_bytes;
  }
  if (git::parse_delta_sizes(*change.kept_bytes).base_size != old_content.size()) {
    return std::nullopt;
  }
  git::apply_delta(old_content, *change.kept_bytes, result);
  return compute_checksum(result) == change.blob_checksum ? std::optional<ByteView>(result)
                                                          : std::nullopt;
}

// Returns the range of `content` from its first to its last page that differs from `old_content`.
std::pair<size_t, size_t> find_changed_range(ByteView old_content, ByteView content) {
  const auto is_page_equal = [&](size_t offset) {
    return offset < old_content.size() &&
           old_content.substr(offset).starts_with(content.substr(offset, kPageBytes));
  };
  size_t begin = 0;
  size_t end = content.size();
  while (begin < end && is_page_equal(begin)) {
    begin = std::min(begin + kPageBytes, end);
  }
  while (begin < end && is_page_equal((end - 1) / kPageBytes * kPageBytes)) {
    end = (end - 1) / kPageBytes * kPageBytes;
  }
  return {begin, end};
}

// Keeping the inode and its blocks saves half the kernel's time (journal/file-writes.md). No
// process can tell, because none has the file open.
std::optional<File> try_lease_old_file(const Directory& directory, const FileChange& change) {
  const bool may_rewrite = change.disk_state == DiskState::rewritable && change.new_size &&
                           *change.new_size <= kMaxRewrittenBytes;
  return may_rewrite ? directory.open_if_unused(change.get_name()) : std::nullopt;
}

// A lease stops neither a rename nor a hard link, and the kernel ends it after 45 s of a pause. So
// this check comes right before the use of the leased `file`.
std::optional<File> keep_if_unchanged(std::optional<File> file, const FileChange& change) {
  if (file && !change.disk_stat.matches(get_file_status(*file))) {
    file.reset();
  }
  return file;
}

}  // namespace

FileWriter::FileWriter(const CheckoutContext& context, WorkingTreePlan& plan, Progress& progress,
                       uint64_t initial_dirty_bytes, FlushMode flush_mode)
    : context_(context),
      root_(context.tree.root),
      plan_(plan),
      progress_(progress),
      remover_(context, progress),
      flusher_(root_, plan.changes, initial_dirty_bytes, flush_mode) {
  progress_.add_expected_files(plan.changes.size());
  remover_.remove_files(plan.changes);
  progress_.add_finished_files(std::ranges::count_if(plan.changes, &FileChange::is_removal), 0);
}

std::optional<ByteView> FileWriter::read_old_file(const FileChange& change, Bytes& buffer) {
  ThreadState& state = thread_states_.local();
  state.old_file = keep_if_unchanged(open_old_file(state, change), change);
  if (!state.old_file) {
    return std::nullopt;
  }
  state.old_content = read_old_content(*state.old_file, change, buffer);
  state.open_change = &change;
  return state.old_content.bytes;
}

FileWriter::OldContent FileWriter::read_old_content(const File& file, const FileChange& change,
                                                    Bytes& buffer) {
  const std::optional<ByteView> content =
      should_bypass_cache(file, change) ? try_read_directly(file, change.disk_stat.size, buffer)
                                        : std::nullopt;
  return {.bytes = content ? *content : read_file_range(file, 0, change.disk_stat.size, buffer),
          .bypasses_cache = content.has_value()};
}

void FileWriter::close_old_file() {
  ThreadState& state = thread_states_.local();
  state.open_change = nullptr;
  state.old_file.reset();
}

// Reads that are in flight together take a third of the time, and half of the CPU time, of serial
// ones (journal/single-pass.md). Two files stand for the others.
void FileWriter::prefetch_old_files(std::span<const FileChange* const> changes) {
  ThreadState& state = thread_states_.local();
  const auto open_file = [&](const FileChange* change) -> const File* {
    std::optional<File> file = open_old_file(state, *change);
    return file ? &state.prefetched_files.emplace(change, std::move(*file)).first->second : nullptr;
  };
  const auto is_uncached = [&](const FileChange* change) {
    const File* file = open_file(change);
    return file != nullptr && is_file_uncached(*file);
  };
  if (changes.size() < kMinPrefetchedFileCount ||
      !(is_uncached(changes.back()) || is_uncached(changes.front()))) {
    return;
  }
  for (const FileChange* change : changes) {
    if (const File* file = change->disk_stat.size < kMinDirectBytes ? open_file(change) : nullptr) {
      start_reading_file(*file);
    }
  }
}

void FileWriter::close_prefetched_files() {
  thread_states_.local().prefetched_files.clear();
}

std::optional<File> FileWriter::open_old_file(ThreadState& state, const FileChange& change) {
  if (auto prefetched = state.prefetched_files.extract(&change)) {
    return std::move(prefetched.mapped());
  }
  const Directory* directory =
      change.disk_state == DiskState::rewritable ? enter_directory(state, change) : nullptr;
  return directory != nullptr ? try_lease_old_file(*directory, change) : std::nullopt;
}

void FileWriter::write_blob(FileChange& change, ByteView blob, bool resembles_old_file) {
  if (change.is_filtered) {
    return;
  }
  ThreadState& state = thread_states_.local();
  change.new_size = blob.size();
  change.kept_bytes = blob;
  change.is_kept_as_delta = false;
  if (state.open_change == &change) {
    progress_.add_finished_files(1, blob.size());
    rewrite_file(*state.old_file, change, state.old_content, blob);
  } else if (const Directory* directory = enter_directory(state, change)) {
    state.prefetched_files.erase(&change);  // Its lease would make the file look in use.
    write_change(*directory, change, resembles_old_file);
  }
  change.kept_bytes.reset();
  change.is_finished = true;
}

const Directory* FileWriter::enter_directory(ThreadState& state, const FileChange& change) {
  const std::string_view prefix = get_parent_prefix(change.get_path());
  if (!state.directory || state.directory->get_prefix() != prefix) {
    state.directory = create_directory(prefix);
  }
  return state.directory ? &*state.directory : nullptr;
}

void FileWriter::link_large_files_during(absl::FunctionRef<void()> write_blobs) {
  std::vector<FileChange*> large_changes;
  for (FileChange& change : plan_.changes) {
    if (change.new_file && !change.is_converted && !change.is_filtered && !change.is_finished) {
      large_changes.push_back(&change);
    }
  }
  const auto link_files = [&] {
    for (FileChange* change : large_changes) {
      if (const auto directory = create_directory(get_parent_prefix(change->get_path()))) {
        write_change(*directory, *change, /*resembles_old_file=*/false);
      }
      change->is_finished = true;
    }
  };
  const size_t task_count = large_changes.empty() ? 1 : 2;
  run_on_threads(task_count, task_count,
                 [&](size_t task) { task == 0 ? write_blobs() : link_files(); });
}

void FileWriter::finish() {
  const auto is_pending = [](const FileChange& change) {
    return !change.is_removal() && !change.is_finished;
  };
  for_each_batch(std::span(plan_.changes), is_pending,
                 [this](const DirectoryBatch<FileChange>& batch) {
                   if (const std::optional<Directory> directory = create_directory(batch.prefix)) {
                     for (FileChange* change : batch.items) {
                       write_change(*directory, *change, change->is_kept_as_delta);
                       change->is_finished = true;
                     }
                   }
                 });
  try {
    write_filtered_files();
  } catch (const FilterError&) {
    if (!context_.protects_saves()) {
      remove_filtered_files();
    }
    write_unchanged_files_as_stored();
    throw;
  }
  progress_.finish_phase("files");
  flusher_.flush();
  if (context_.protects_saves()) {
    clear_outdated_stat_data();
  }
  progress_.finish_phase("flush");
}

// Git compares times in whole seconds. If the index is written in a later second than a file, Git
// would miss a save that kept the file's size and was made in the same second as the file.
void FileWriter::clear_outdated_stat_data() const {
  const auto check_batch = [this](const DirectoryBatch<FileChange>& batch) {
    const std::optional<Directory> directory = root_.open_below(batch.prefix);
    for (const FileChange* change : batch.items) {
      const auto status = directory ? directory->get_status(change->get_name()) : std::nullopt;
      if (!status || !change->new_record->get_stat().matches(*status)) {
        change->new_record->set_stat({});
      }
    }
  };
  for_each_batch(std::span(plan_.changes), &FileChange::writes_blob, check_batch);
}

std::optional<Directory> FileWriter::create_directory(std::string_view prefix) {
  std::optional<Directory> directory = root_.create_below(prefix);
  if (!directory && context_.policy == LocalWorkPolicy::discard) {
    const std::scoped_lock lock(mutex_);  // Several threads may find the same non-directory.
    if (const std::optional<std::string> path = root_.find_non_directory(prefix)) {
      root_.remove_file(path->c_str());
    }
    directory = root_.create_below(prefix);
  }
  if (!directory) {
    progress_.warn(fmt::format("{} was not checked out, because a local file is in the way",
                               quote_text(prefix)));
  }
  return directory;
}

void FileWriter::write_change(const Directory& directory, FileChange& change,
                              bool resembles_old_file) {
  thread_local Bytes buffer;
  progress_.add_finished_files(1, change.new_size.value_or(0));
  std::optional<File> file = keep_if_unchanged(try_lease_old_file(directory, change), change);
  const bool is_in_place = file.has_value();
  const bool has_old_file =
      change.disk_state == DiskState::rewritable || change.disk_state == DiskState::replaceable;
  if (!file && has_old_file && change.is_kept_as_delta) {
    file = directory.try_open_for_reading(change.get_name());
  }

  const OldContent old_content =
      file && resembles_old_file
          ? read_old_content(*file, change, buffer)
          : OldContent{.bypasses_cache = is_in_place && should_bypass_cache(*file, change)};
  const std::optional<ByteView> blob = restore_blob(change, old_content.bytes);
  if (is_in_place && blob) {
    rewrite_file(*file, change, old_content, *blob);
  } else if (is_in_place) {
    rewrite_file(*file, change, old_content,
                 context_.tree.objects.read(change.new_record->get_id(), git::ObjectType::blob));
  } else {
    file.reset();  // On Windows a removed file may keep its name while it is open.
    if (remover_.clear_path(directory, change) && !try_create_entry(directory, change, blob)) {
      remover_.keep_local_edit(change);
    }
  }
}

// Each write starts at a page boundary, so that an interruption ends at one (partial_write.h).
void FileWriter::rewrite_file(const File& file, FileChange& change, const OldContent& old_content,
                              ByteView blob) {
  const std::optional<Bytes> converted = git::convert_to_file(
      change.is_converted ? context_.new_attributes.get_conversion(change.get_path())
                          : Conversion(),
      change.new_record->get_id(), blob);
  const ByteView content = converted ? ByteView(*converted) : blob;
  const auto [begin, end] = find_changed_range(old_content.bytes, content);
  ByteView unwritten = content.substr(begin, end - begin);
  if (old_content.bypasses_cache && !flusher_.is_deferred()) {
    unwritten = write_pages_directly(file, begin, unwritten, thread_states_.local().direct_buffer);
  }
  // Recovery recognises an empty file as unfinished without the blob, which may expire.
  try {
    file.write_at(end - unwritten.size(), unwritten);
    if (change.disk_stat.size > content.size()) {
      file.truncate(content.size());
    }
  } catch (const Error&) {
    file.truncate(0);
    throw;
  }
  change.is_rewritten = true;
  change.new_record->set_stat(StatData::from_status(get_file_status(file)));
  flusher_.add_written_file(file, unwritten.size());
}

bool FileWriter::try_create_entry(const Directory& directory, FileChange& change,
                                  std::optional<ByteView> blob) {
  const char* name = change.get_name();
  const auto [mode, id] = change.new_record->get_version();
  if (mode == git::kModeGitlink) {
    return directory.create_below(std::string(name) + '/').has_value();
  }
  if (change.is_filtered) {
    if (!blob) {
      // Only this read can throw DamagedObjectError. Git's would look like a failure of the driver.
      CallbackSink discard([](ByteView) {});
      context_.tree.objects.read_to_sink(id, discard);
    }
    const std::scoped_lock lock(mutex_);
    filtered_changes_.push_back(&change);
    return true;
  }
  if (mode == git::kModeSymlink && context_.tree.supports_links) {
    if (!directory.try_create_link(name, context_.tree.objects.read(id, git::ObjectType::blob))) {
      return false;
    }
    if (const auto status = directory.get_status(name); status && status->is_link()) {
      change.new_record->set_stat(StatData::from_status(*status));
    }
    return true;
  }
  if (change.new_file && !change.is_converted) {
    // Linking also fails if the directory is on another file system.
    return try_link_new_file(directory, change) ||
           (!directory.get_status(name) && try_create_file(directory, change, blob));
  }
  return try_create_file(directory, change, blob);
}

bool FileWriter::try_link_new_file(const Directory& directory, const FileChange& change) {
  const File& file = *change.new_file;
  if (change.is_read_only) {
    try_set_permissions(file, get_file_status(file).permissions & change.get_new_permissions());
  }
  // It was written during the download, so a build that ran meanwhile may have newer outputs.
  try_touch_file(file);
  const FileStatus status = get_file_status(file);
  if (!directory.try_link_file(file, change.get_name())) {
    return false;
  }
  finish_file(file, change, status, status.size);
  return true;
}

bool FileWriter::try_create_file(const Directory& directory, const FileChange& change,
                                 std::optional<ByteView> blob) {
  const git::ObjectId id = change.new_record->get_id();
  const Conversion conversion = change.is_converted
                                    ? context_.new_attributes.get_conversion(change.get_path())
                                    : Conversion();
  return try_publish_file(directory, change, [&](File& file) {
    if (blob) {
      write_converted(*blob, id, conversion, file);
    } else if (change.new_size > kMaxSingleWriteBytes) {
      write_whole_sectors(file, [&](Sink& output) {
        write_converted_blob(context_.tree.objects, id, conversion, output);
      });
    } else {
      write_converted_blob(context_.tree.objects, id, conversion, file);
    }
  });
}

bool FileWriter::try_publish_file(const Directory& directory, const FileChange& change,
                                  absl::FunctionRef<void(File&)> write_content) {
  const bool is_staged = context_.protects_saves();
  const std::string name = is_staged ? make_staged_name(change.get_name()) : change.get_name();
  std::optional<File> file = directory.try_create_file(name.c_str(), change.get_new_permissions());
  if (!file && is_staged) {
    // An interrupted checkout left it, and was never completed.
    directory.remove_file(name.c_str());
    file = directory.try_create_file(name.c_str(), change.get_new_permissions());
  }
  if (!file) {
    return false;
  }
  absl::Cleanup remove_on_failure = [&] { directory.try_remove_file(name.c_str()); };
  write_content(*file);
  const FileStatus status = get_file_status(*file);
  if (is_staged &&
      directory.rename_open_file(*file, name.c_str(), change.get_name()) != RenameResult::renamed) {
    return false;
  }
  std::move(remove_on_failure).Cancel();
  if (is_staged) {
    finish_file(*file, change, status, status.size);
  } else {
    change.new_record->set_stat(StatData::from_status(status));
    flusher_.add_written_file(*file, status.size);
  }
  return true;
}

// They come last, because a driver may read other files, as Git LFS reads .lfsconfig.
void FileWriter::write_filtered_files() {
  // Git overwrites whatever it finds, and the paths may have been free for a long time.
  std::erase_if(filtered_changes_, [this](FileChange* change) {
    if (root_.get_status_below(change->get_path())) {
      remover_.keep_local_edit(*change);
    }
    return change->disk_state == DiskState::foreign;
  });
  if (filtered_changes_.empty()) {
    return;
  }
  std::ranges::sort(filtered_changes_);
  std::vector<IndexRecord> files;
  files.reserve(filtered_changes_.size());
  for (const FileChange* change : filtered_changes_) {
    files.push_back(*change->new_record);
  }
  std::vector<IndexRecord> attribute_files;
  std::ranges::copy_if(plan_.index.records, std::back_inserter(attribute_files),
                       [&](const IndexRecord& record) {
                         return get_base_name(record.get_path()) == kAttributeFileName &&
                                record.is_regular_file() && !record.skips_worktree();
                       });
  if (context_.protects_saves()) {
    context_.tree.filters.stage_files(
        files, attribute_files, [this](const Path& directory) { publish_staged_files(directory); });
    return;
  }
  const EncodedIndex written = context_.tree.filters.write_files(files, attribute_files);
  for (const FileChange* change : filtered_changes_) {
    const std::string_view path = change->get_path();
    const std::optional<File> file = root_.open_file(path.data(), OpenMode::read);
    if (!file) {
      continue;
    }
    // Git recorded the stat data when it wrote the file, so a difference is a later save.
    const FileStatus status = get_file_status(*file);
    const IndexRecord* record = written.find(path);
    if (record != nullptr && record->get_stat().matches(status)) {
      set_read_only(root_, path, change->is_read_only);
      FileStatus expected_status = status;
      expected_status.permissions = get_file_status(*file).permissions;
      finish_file(*file, *change, expected_status, status.size);
    }
  }
}

// A copy gets the group and the ACL of its directory, and may be on another file system.
void FileWriter::publish_staged_files(const Path& staging_directory) {
  for (FileChange* change : filtered_changes_) {
    const Path staged_path = staging_directory / change->get_path();
    const MappedFile staged(staged_path);
    const auto directory = create_directory(get_parent_prefix(change->get_path()));
    if (directory && !try_publish_file(*directory, *change,
                                       [&](File& file) { file.write(staged.get_data()); })) {
      remover_.keep_local_edit(*change);
    }
    remove_file(staged_path);
  }
}

// Git may have written any part of them.
void FileWriter::remove_filtered_files() const {
  for (const FileChange* change : filtered_changes_) {
    const std::string_view path = change->get_path();
    if (const std::optional<Directory> directory = root_.open_below(get_parent_prefix(path))) {
      directory->remove_file(get_base_name(path).data());
    }
  }
}

// Without the old trees of the path, it is outside the old profile, and the undo removes it.
bool FileWriter::is_in_old_commit(const FileChange& change) const {
  try {
    return context_.head_tree &&
           git::find_path(context_.tree.objects, *context_.head_tree, change.get_path()) ==
               change.new_record->get_version();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return false;
  }
}

// A forced checkout also writes files whose version stays, such as Git LFS pointers and files with
// a staged change. The undo has no change for them, so they would stay deleted.
void FileWriter::write_unchanged_files_as_stored() {
  bool has_written_file = false;
  for (const FileChange* change : filtered_changes_) {
    if ((change->old_record &&
         change->old_record->get_version() == change->new_record->get_version()) ||
        is_in_old_commit(*change)) {
      const auto directory = root_.create_below(get_parent_prefix(change->get_path()));
      has_written_file |= directory && try_create_file(*directory, *change, std::nullopt);
    }
  }
  if (has_written_file) {
    root_.sync_file_system();
  }
}

void FileWriter::finish_file(const File& file, const FileChange& change,
                             const FileStatus& written_status, uint64_t written_bytes) {
  // The index needs the final ctime. Without stat data, Git compares the file's content.
  if (const FileStatus status = get_file_status(file);
      is_same_file_version(status, written_status)) {
    change.new_record->set_stat(StatData::from_status(status));
  }
  flusher_.add_written_file(file, written_bytes);
}

}  // namespace weir::client
