#include "client/workspace/checkout/dirty_records.h"

#include <mutex>
#include <ranges>

#include "client/workspace/checkout/exact_stamp.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/files/lockable.h"
#include "git/hasher.h"
#include "platform/permissions.h"

namespace weir::client {
namespace {

// Another hard link may be outside the workspace, and locks define the mode of a lockable file.
bool reset_file_permissions(const Directory& directory, const char* name, const FileStatus& status,
                            const IndexRecord& record, const Attributes& attributes) {
  if (record.get_mode() == git::kModeGitlink) {
    return status.is_directory() &&
           directory.reset_permissions(name, status, kExecutablePermissions);
  }
  const Permissions permissions =
      record.get_mode() == git::kModeExecutable ? kExecutablePermissions : kDefaultPermissions;
  return record.is_regular_file() && status.is_regular_file() && status.link_count == 1 &&
         status.permissions != apply_umask(permissions) &&
         !attributes.get_conversion(record.get_path()).is_lockable &&
         directory.reset_permissions(name, status, permissions);
}

// After a writeback error, the page cache may hold clean pages that the disk lacks.
bool has_version_on_disk(const FileComparator& comparator, const DiskEntry& entry,
                         const IndexRecord& record) {
  if (const auto file = entry.status.is_regular_file()
                            ? entry.directory.try_open_for_reading(entry.name)
                            : std::nullopt) {
    file->drop_cached_pages();
  }
  return comparator.has_version(entry, record);
}

// A file that cannot be read is replaced, as a lockable one whose permissions a job has removed.
bool try_compare_file(absl::FunctionRef<bool()> is_unmodified) {
  try {
    return is_unmodified();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::io_failure) {
      throw;
    }
    return false;
  }
}

// For a file whose stat data matches `record`. The bytes that a filter driver writes are unknown.
bool may_have_other_conversion(const WorkingDirectory& tree, const Attributes& attributes,
                               const DiskEntry& entry, const IndexRecord& record) {
  if (!record.is_regular_file()) {
    return false;
  }
  const Conversion conversion = attributes.get_conversion(entry.path);
  if (tree.filters.is_known(conversion.filter_driver)) {
    return false;
  }
  // Line endings and keywords change the size.
  const auto header = tree.objects.try_read_header(record.get_id());
  return conversion.may_change_blob() || !header || header->size != entry.status.size;
}

// Without `reads_any_size`, and if the blob is not stored, a file above the maximum size of a Git
// LFS pointer is not read.
bool is_unfiltered(const WorkingDirectory& tree, const Attributes& attributes,
                   const DiskEntry& entry, const IndexRecord& record, bool reads_any_size) {
  constexpr uint64_t kMaxPointerBytes = kKibibyte;
  if (!record.is_regular_file() || !entry.status.is_regular_file() ||
      !tree.filters.has_any_smudge_command() ||
      !tree.filters.has_smudge_command(attributes.get_conversion(entry.path).filter_driver)) {
    return false;
  }
  const auto size = entry.status.size;
  const auto header = tree.objects.try_read_header(record.get_id());
  return (header ? header->size == size : reads_any_size || size <= kMaxPointerBytes) &&
         has_stored_bytes(entry, record.get_id());
}

// Returns whether each record of `index` has a file that none of the sorted `changes` replaces.
std::vector<bool> select_kept_files(const EncodedIndex& index,
                                    std::span<const FileChange> changes) {
  std::vector<bool> is_kept;
  is_kept.reserve(index.records.size());
  for (const IndexRecord& record : index.records) {
    while (!changes.empty() && changes.front().get_path() < record.get_path()) {
      changes = changes.subspan(1);
    }
    is_kept.push_back(!record.skips_worktree() &&
                      (changes.empty() || changes.front().get_path() != record.get_path()));
  }
  return is_kept;
}

// `prefixes` are a result of list_ancestors().
void reset_permissions_of_ancestors(const WorkingDirectory& tree,
                                    const std::vector<std::string_view>& prefixes) {
  if (!tree.trusts_executable_bit) {
    return;
  }
  std::optional<Directory> parent;
  for (const std::string_view prefix : std::views::reverse(prefixes) | std::views::drop(1)) {
    if (!parent || parent->get_prefix() != get_parent_prefix(prefix)) {
      parent = tree.root.open_below(get_parent_prefix(prefix));
    }
    const std::string name(get_base_name(prefix));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    if (status && status->is_directory()) {
      parent->reset_permissions(name.c_str(), *status, kExecutablePermissions);
    }
  }
}

// As try_make_accessible(), but it throws if an ancestor of `path` is not accessible.
bool try_make_entry_accessible(const Directory& root, std::string_view path) {
  constexpr Permissions kOwnerAccessPermissions = 0500;
  const std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
  const std::string name(get_base_name(path));
  const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
  if (status && status->is_directory() &&
      (status->permissions & kOwnerAccessPermissions) != kOwnerAccessPermissions) {
    parent->reset_permissions(name.c_str(), *status, kExecutablePermissions);
  }
  return status.has_value();
}

}  // namespace

DirtyCheckResult mark_dirty_records(const GitDirectory& git_directory, const WorkingDirectory& tree,
                                    const DirtyCheckOptions& options, EncodedIndex& index) {
  // An edited .gitattributes file could hide other edits, so those of the index count.
  const Attributes attributes = tree.get_checkout_attributes(index, index);
  const FileComparator comparator(tree, attributes, ContentMatch::exact);
  const bool resets_permissions = options.resets_permissions && tree.trusts_executable_bit;
  std::mutex mutex;
  std::vector<IndexRecord*> dirty;
  std::vector<std::pair<IndexRecord*, StatData>> stale;
  StampCoverage stamp = read_exact_stamp(git_directory, tree, index);
  std::vector<bool>& is_stamped = stamp.is_covered;
  const auto is_unmodified = [&](const DiskEntry& entry, const IndexRecord& record) {
    const bool is_unproven = !is_stamped[&record - index.records.data()];
    if (options.marks_unfiltered_files &&
        is_unfiltered(tree, attributes, entry, record, /*reads_any_size=*/is_unproven)) {
      return false;
    }
    if (!options.trusts_page_cache) {
      return has_version_on_disk(comparator, entry, record);
    }
    if (!options.trusts_stat_data) {
      return comparator.has_version(entry, record);
    }
    // A filter driver or an encoding of the former attributes may have kept the size.
    const bool needs_content =
        record.matches(entry.status) && is_unproven &&
        (stamp.has_other_attributes || may_have_other_conversion(tree, attributes, entry, record));
    return needs_content ? comparator.has_version(entry, record)
                         : comparator.is_unmodified(entry, record);
  };
  const auto compare_batch = [&](const DirectoryBatch<IndexRecord>& batch) {
    const std::optional<Directory> directory = tree.root.open_below(batch.prefix);
    for (IndexRecord* record : batch.items) {
      const char* name = batch.get_name(*record);
      auto status = directory ? directory->get_status(name) : std::nullopt;
      if (status && resets_permissions &&
          reset_file_permissions(*directory, name, *status, *record, attributes)) {
        status = directory->get_status(name);
      }
      if (!status || record->is_unmerged() || record->is_intent_to_add() || !try_compare_file([&] {
            return is_unmodified({*directory, record->get_path(), name, *status}, *record);
          })) {
        const std::scoped_lock lock(mutex);
        dirty.push_back(record);
      } else if (record->is_assumed_unchanged() != options.assumes_unchanged ||
                 (!record->matches(*status) && !status->is_directory())) {
        const std::scoped_lock lock(mutex);
        stale.emplace_back(record, StatData::from_status(*status));
      }
    }
  };
  const std::vector<bool> is_kept = select_kept_files(index, options.skipped_changes);
  const auto is_compared = [&](const IndexRecord& record) {
    return is_kept[&record - index.records.data()];
  };
  for_each_batch(std::span(index.records), is_compared, compare_batch);

  std::ranges::for_each(dirty, &IndexRecord::mark_dirty);
  std::pmr::memory_resource& memory = index.add_memory();
  for (const auto& [record, stat] : stale) {
    IndexEntry entry = record->decode();
    entry.is_assumed_unchanged = options.assumes_unchanged;
    entry.stat = stat;
    *record = IndexRecord::create(entry, memory);
    record->mark_racy();
    is_stamped[record - index.records.data()] = false;
  }
  DirtyCheckResult result{.has_changed_record = !dirty.empty() || !stale.empty()};
  std::ranges::copy_if(index.records, std::back_inserter(result.unproven_records),
                       [&](const IndexRecord& record) {
                         return is_compared(record) &&
                                !is_stamped[&record - index.records.data()] && !record.is_dirty();
                       });
  return result;
}

std::optional<std::string> find_unfiltered_file(const WorkingDirectory& tree,
                                                const EncodedIndex& index) {
  if (!tree.filters.has_any_smudge_command()) {
    return std::nullopt;
  }
  const Attributes attributes = tree.get_checkout_attributes(index, index);
  for (const IndexRecord& record : index.records) {
    const std::string_view path = record.get_path();
    if (record.skips_worktree() ||
        !tree.filters.has_smudge_command(attributes.get_conversion(path).filter_driver)) {
      continue;
    }
    const char* name = get_base_name(path).data();
    const std::optional<Directory> directory = tree.root.open_below(get_parent_prefix(path));
    const auto status = directory ? directory->get_status(name) : std::nullopt;
    if (!status || !is_unfiltered(tree, attributes, {*directory, path, name, *status}, record,
                                  /*reads_any_size=*/true)) {
      continue;
    }
    const git::ObjectId id = record.get_id();
    const std::optional<Bytes> content = tree.filters.try_read_smudged_blob(id, path);
    if (!content || git::hash_object(id.get_algorithm(), git::ObjectType::blob, *content) != id) {
      return std::string(path);
    }
  }
  return std::nullopt;
}

void reset_directory_permissions(const WorkingDirectory& tree, EncodedIndex& index) {
  reset_permissions_of_ancestors(
      tree, list_ancestors(std::span(index.records), std::not_fn(&IndexRecord::skips_worktree)));
}

void reset_directory_permissions(const WorkingDirectory& tree,
                                 std::span<const FileChange> changes) {
  const auto was_not_checked_out = [](const FileChange& change) {
    return !change.old_record || change.old_record->skips_worktree();
  };
  reset_permissions_of_ancestors(tree, list_ancestors(changes, was_not_checked_out));
}

bool try_make_accessible(const Directory& root, std::string_view path) {
  try {
    return try_make_entry_accessible(root, path);
  } catch (const Error&) {
    for (size_t end = path.find('/'); end != std::string_view::npos;
         end = path.find('/', end + 1)) {
      try_make_entry_accessible(root, path.substr(0, end));
    }
    return try_make_entry_accessible(root, path);
  }
}

void reset_tracked_permissions(const WorkingDirectory& tree, EncodedIndex& index) {
  if (!tree.trusts_executable_bit) {
    return;
  }
  const Attributes attributes = tree.get_checkout_attributes(index, index);
  reset_directory_permissions(tree, index);
  const auto reset_batch = [&](const DirectoryBatch<IndexRecord>& batch) {
    const std::optional<Directory> directory = tree.root.open_below(batch.prefix);
    for (const IndexRecord* record : batch.items) {
      const char* name = batch.get_name(*record);
      if (const auto status = directory ? directory->get_status(name) : std::nullopt) {
        reset_file_permissions(*directory, name, *status, *record, attributes);
      }
    }
  };
  for_each_batch(std::span(index.records), std::not_fn(&IndexRecord::skips_worktree), reset_batch);
}

}  // namespace weir::client
