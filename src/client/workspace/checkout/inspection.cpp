#include "client/workspace/checkout/inspection.h"

#include <tbb/concurrent_vector.h>

#include "client/workspace/checkout/name_conflicts.h"
#include "client/workspace/checkout/partial_write.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/files/lockable.h"
#include "platform/capabilities.h"
#include "platform/permissions.h"
#include "platform/write_guard.h"

namespace weir::client {
namespace {

// Writes the bytes that the file of `record` has in the working tree, if its blob is stored.
void write_file_content(const WorkingDirectory& tree, const Attributes& attributes,
                        const IndexRecord& record, Sink& output) {
  if (record.get_mode() != git::kModeGitlink && tree.objects.contains(record.get_id())) {
    write_converted_blob(tree.objects, record.get_id(),
                         attributes.get_conversion(record.get_path()), output);
  }
}

// In an undo, the interrupted write was that of the old record.
bool is_interrupted_write(const CheckoutContext& context, const FileChange& change,
                          const DiskEntry& entry) {
  const std::optional<File> file = entry.status.is_regular_file()
                                       ? entry.directory.open_file(entry.name, OpenMode::read)
                                       : std::nullopt;
  if (!file) {
    return false;
  }
  const WorkingDirectory& tree = context.tree;
  const auto write_old = [&](Sink& output) {
    if (change.old_record) {
      write_file_content(tree, context.old_attributes, *change.old_record, output);
    }
  };
  const auto write_new = [&](Sink& output) {
    if (change.is_filtered) {
      output.write(
          tree.filters.try_read_smudged_blob(change.new_record->get_id(), entry.path).value_or(""));
    } else if (change.new_record) {
      write_file_content(tree, context.new_attributes, *change.new_record, output);
    }
  };
  const auto read_if_rewritable = [&](const std::optional<IndexRecord>& record,
                                      absl::FunctionRef<void(Sink&)> write) {
    Bytes content;
    const auto header = record ? tree.objects.try_read_header(record->get_id()) : std::nullopt;
    if (header && header->size <= kMaxRewrittenBytes) {
      MemorySink output(content);
      write(output);
    }
    return content;
  };
  return (change.writes_blob() &&
          is_partial_write(*file, read_if_rewritable(change.old_record, write_old), write_new)) ||
         (context.policy == LocalWorkPolicy::undo &&
          is_partial_write(*file, read_if_rewritable(change.new_record, write_new), write_old));
}

// Returns the device of the working tree if its files may be overwritten in place.
std::optional<uint64_t> find_rewritable_device(const WorkingDirectory& tree) {
  const std::optional<FileStatus> status = tree.root.get_status(".");
  return status && tree.lease_support == LeaseSupport::full ? std::optional(status->id.device)
                                                            : std::nullopt;
}

// Whether a forced checkout can apply a delta to the file of the old record of `change`. Its stat
// data differs from the index if a job has only touched it, or if the workspace was copied.
bool is_usable_base(const FileChange& change, const DiskEntry& entry) {
  const IndexRecord& record = *change.old_record;
  if (record.is_dirty() || record.matches(entry.status)) {
    return !record.is_dirty();
  }
  // The size is zero if the index has no stat data.
  const uint64_t recorded_size = record.get_stat().size;
  const bool may_have_blob = change.writes_blob() && record.is_regular_file() &&
                             entry.status.is_regular_file() &&
                             entry.status.size <= kMaxRewrittenBytes &&
                             (recorded_size == entry.status.size || recorded_size == 0);
  try {
    return may_have_blob && has_stored_bytes(entry, record.get_id());
  } catch (const Error&) {
    return false;  // A job has made it unreadable.
  }
}

class Inspector {
 public:
  Inspector(const CheckoutContext& context, std::span<const FileChange> changes)
      : context_(context),
        removed_paths_(changes),
        old_files_(context.tree, context.old_attributes),
        new_files_(context.tree, context.new_attributes),
        rewritable_device_(find_rewritable_device(context.tree)) {}

  void inspect_batch(const DirectoryBatch<FileChange>& batch) {
    const std::optional<Directory> directory = context_.tree.root.open_below(batch.prefix);
    if (!directory) {
      if (!is_forced() && !std::ranges::all_of(batch.items, &FileChange::is_removal)) {
        inspect_ancestors(batch.prefix);
      }
      return;
    }
    for (FileChange* change : batch.items) {
      const char* name = batch.get_name(*change);
      const auto [status, is_in_use] = probe_entry(*directory, name);
      if (!status) {
        continue;
      }
      const DiskEntry entry{*directory, change->get_path(), name, *status};
      change->disk_stat = StatData::from_status(*status);
      if (is_in_use) {
        change->disk_state = report_file_in_use(entry);
      } else {
        change->disk_state =
            status->is_directory() ? inspect_directory(*change) : inspect_file(*change, entry);
      }
    }
  }

  std::vector<Conflict> get_conflicts() const { return {conflicts_.begin(), conflicts_.end()}; }

 private:
  bool is_forced() const { return context_.policy == LocalWorkPolicy::discard; }

  // Returns the status, and whether the entry is open where that prevents its removal. A recovery
  // cannot refuse the checkout, and must not keep the old version of a file that is only being
  // read.
  std::pair<std::optional<FileStatus>, bool> probe_entry(const Directory& directory,
                                                         const char* name) const {
    if (get_system_capabilities().can_remove_open_files) {
      return {directory.get_status(name), false};
    }
    WriteGuard guard(directory, name, context_.tree.lease_support, writers_);
    if (context_.follows_interruption()) {
      guard.wait_until_removable();
    }
    return {guard.get_status(), guard.is_in_use()};
  }

  DiskState report_file_in_use(const DiskEntry& entry) {
    conflicts_.push_back({std::string(entry.path), ConflictKind::in_use});
    return DiskState::foreign;
  }

  // A later write through an open descriptor would go to a file that has lost its name.
  DiskState inspect_file(FileChange& change, const DiskEntry& entry) {
    const DiskState state = inspect_content(change, entry);
    const bool has_writer =
        get_system_capabilities().can_remove_open_files && !is_forced() &&
        state != DiskState::foreign &&
        WriteGuard(entry.directory, entry.name, context_.tree.lease_support, writers_, entry.status)
            .is_in_use();
    return has_writer ? report_file_in_use(entry) : state;
  }

  DiskState inspect_content(FileChange& change, const DiskEntry& entry) {
    const std::optional<IndexRecord>& old = change.old_record;
    if (old &&
        (is_forced() ? is_usable_base(change, entry) : old_files_.is_unmodified(entry, *old))) {
      return is_rewritable(change, entry.status) ? DiskState::rewritable : DiskState::replaceable;
    }
    if (is_forced()) {
      return DiskState::discarded;
    }
    if (change.writes_blob()) {
      const auto [mode, id] = change.new_record->get_version();
      const bool is_mode_edit =
          old && old->get_id() == id && !context_.tree.matches_mode(mode, entry.status);
      // The user's file would be removed before its filter driver runs, and that can fail.
      const bool is_at_risk = change.is_filtered && context_.policy == LocalWorkPolicy::protect;
      change.has_new_content = !is_mode_edit && !is_at_risk && new_files_.has_content(entry, id);
      if (change.has_new_content ||
          (context_.follows_interruption() && is_interrupted_write(context_, change, entry))) {
        return DiskState::replaceable;
      }
    } else if (context_.follows_interruption() && is_interrupted_write(context_, change, entry)) {
      return DiskState::replaceable;
    }
    if (!old && removed_paths_.contains(entry.path)) {
      return DiskState::absent;  // It is the file of a removal, whose path differs only in case.
    }
    conflicts_.push_back(
        {std::string(entry.path), old ? ConflictKind::modified : ConflictKind::untracked});
    return DiskState::foreign;
  }

  // The result must be what a new file would be, and recovery recognises a torn file by the old
  // content, so the store or the remote must have that.
  bool is_rewritable(const FileChange& change, const FileStatus& status) const {
    return change.new_record && change.new_record->is_regular_file() && !change.is_filtered &&
           !change.is_read_only && status.id.device == rewritable_device_ &&
           status.link_count == 1 && is_owned_by_user(status) && status.is_regular_file() &&
           status.permissions == apply_umask(change.get_new_permissions()) &&
           status.size <= kMaxRewrittenBytes &&
           (context_.may_recover_online ||
            context_.tree.objects.contains(change.old_record->get_id()));
  }

  // A directory is in the way only of a file or a link, also of one outside the profile. A forced
  // checkout also removes the files of a submodule that is one no longer.
  DiskState inspect_directory(const FileChange& change) {
    const bool is_in_the_way = change.writes_blob() || change.has_skipped_blob();
    if (is_forced()) {
      const bool loses_submodule =
          change.is_removal() && change.old_record->get_mode() == git::kModeGitlink &&
          (change.skipped_mode != git::kModeGitlink || context_.removes_untracked_files);
      return is_in_the_way || loses_submodule ? DiskState::discarded : DiskState::absent;
    }
    if (!is_in_the_way) {
      return DiskState::absent;
    }
    return find_untracked_files(change.get_path()) ? DiskState::foreign : DiskState::directory;
  }

  // Reports each file below `path` that the checkout does not remove. Returns whether there is one.
  bool find_untracked_files(std::string_view path) {
    bool is_found = false;
    std::vector<std::string> pending = {std::string(path) + '/'};
    while (!pending.empty()) {
      const std::string prefix = std::move(pending.back());
      pending.pop_back();
      const std::optional<Directory> directory = context_.tree.root.open_below(prefix);
      for (const std::string& name :
           directory ? directory->list_names() : std::vector<std::string>()) {
        const std::optional<FileStatus> status = directory->get_status(name.c_str());
        if (status && status->is_directory() && name != ".git") {
          pending.push_back(prefix + name + '/');
        } else if (status && !removed_paths_.contains(prefix + name)) {
          conflicts_.push_back({prefix + name, ConflictKind::untracked});
          is_found = true;
        }
      }
    }
    return is_found;
  }

  // Reports the file or link that has the name of a directory on the way to `prefix`, if it stays.
  void inspect_ancestors(std::string_view prefix) {
    const std::optional<std::string> path = context_.tree.root.find_non_directory(prefix);
    if (path && !removed_paths_.contains(*path)) {
      conflicts_.push_back({*path, ConflictKind::untracked});
    }
  }

  const CheckoutContext& context_;
  const RemovedPaths removed_paths_;  // The change of such a path reports a local edit itself.
  const FileComparator old_files_;
  const FileComparator new_files_;
  const std::optional<uint64_t> rewritable_device_;
  WriterSnapshot writers_;
  tbb::concurrent_vector<Conflict> conflicts_;
};

}  // namespace

std::vector<Conflict> inspect_working_tree(const CheckoutContext& context,
                                           std::span<FileChange> changes) {
  Inspector inspector(context, changes);
  for_each_batch(
      changes, [](const FileChange&) { return true; },
      [&](const DirectoryBatch<FileChange>& batch) { inspector.inspect_batch(batch); });
  return inspector.get_conflicts();
}

bool is_possible_partial_write(const WorkingDirectory& tree, const FileChange& change) {
  if (change.disk_state != DiskState::foreign || !change.old_record ||
      !change.old_record->is_regular_file() || tree.objects.contains(change.old_record->get_id())) {
    return false;
  }
  const std::optional<FileStatus> status = tree.root.get_status_below(change.get_path());
  if (!status || !status->is_regular_file()) {
    return false;
  }
  const auto size = status->size;
  const auto overwritten =
      change.new_record ? tree.objects.try_read_header(change.new_record->get_id()) : std::nullopt;
  return size % kSectorBytes == 0 || (overwritten && overwritten->size == size);
}

}  // namespace weir::client
