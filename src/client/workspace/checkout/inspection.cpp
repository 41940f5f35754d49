#include "client/workspace/checkout/inspection.h"

#include <fcntl.h>
#include <tbb/concurrent_vector.h>

#include "client/workspace/checkout/partial_write.h"
#include "client/workspace/files/batches.h"

namespace weir::client {
namespace {

// Recovery recognises a torn file by the old content, so the store must have it.
bool is_rewritable(const CheckoutContext& context, const FileChange& change,
                   const struct stat& status) {
  return change.new_version && change.new_version->mode == change.old_version->mode &&
         change.new_version->mode != git::kModeSymlink && status.st_nlink == 1 &&
         (status.st_mode & S_IWUSR) != 0 &&
         static_cast<uint64_t>(status.st_size) <= kMaxRewrittenBytes &&
         context.tree.objects.contains(change.old_version->id);
}

bool is_interrupted_write(const CheckoutContext& context, const FileChange& change,
                          const DiskEntry& entry) {
  const std::optional<File> file = S_ISREG(entry.status.st_mode)
                                       ? entry.directory.open_file(entry.name, O_RDONLY)
                                       : std::nullopt;
  if (!file) {
    return false;
  }
  const ObjectStore& objects = context.tree.objects;
  Bytes old_content;
  const auto old_header =
      change.old_version ? objects.try_read_header(change.old_version->id) : std::nullopt;
  if (old_header && old_header->size <= kMaxRewrittenBytes) {
    MemorySink output(old_content);
    write_converted_blob(objects, change.old_version->id,
                         context.old_attributes.get_conversion(change.path), output);
  }
  return is_partial_write(MappedFile(*file).get_data(), old_content, [&](Sink& output) {
    write_converted_blob(objects, change.new_version->id,
                         context.new_attributes.get_conversion(change.path), output);
  });
}

class Inspector {
 public:
  Inspector(const CheckoutContext& context, std::span<const FileChange> changes, bool is_recovery)
      : context_(context), changes_(changes), is_recovery_(is_recovery) {}

  void inspect_batch(const DirectoryBatch<FileChange>& batch) {
    const std::optional<Directory> directory = context_.tree.root.open_below(batch.prefix);
    if (!directory) {
      const auto is_written = [](const FileChange* change) {
        return change->new_version.has_value();
      };
      if (std::ranges::any_of(batch.items, is_written)) {
        inspect_ancestors(batch.prefix);
      }
      return;
    }
    for (FileChange* change : batch.items) {
      const char* name = batch.get_name(*change);
      if (const std::optional<struct stat> status = directory->get_status(name)) {
        const DiskEntry entry{*directory, change->path, name, *status};
        change->disk_state =
            S_ISDIR(status->st_mode) ? inspect_directory(*change) : inspect_file(*change, entry);
      }
    }
  }

  std::vector<Conflict> get_conflicts() const { return {conflicts_.begin(), conflicts_.end()}; }

 private:
  DiskState inspect_file(const FileChange& change, const DiskEntry& entry) {
    if (change.old_version && is_unmodified(context_.tree, entry, *change.old_version,
                                            change.old_stat, context_.old_attributes)) {
      return is_rewritable(context_, change, entry.status) ? DiskState::rewritable
                                                           : DiskState::replaceable;
    }
    if (change.writes_blob()) {
      const git::ObjectId& id = change.new_version->id;
      const bool is_mode_edit = change.old_version && change.old_version->id == id &&
                                !context_.tree.matches_mode(change.new_version->mode, entry.status);
      if ((!is_mode_edit && has_content(context_.tree, entry, id, context_.new_attributes)) ||
          (is_recovery_ && is_interrupted_write(context_, change, entry))) {
        return DiskState::replaceable;
      }
    }
    conflicts_.push_back(
        {change.path, change.old_version ? ConflictKind::modified : ConflictKind::untracked});
    return DiskState::foreign;
  }

  // A directory is in the way only of a file or a link.
  DiskState inspect_directory(const FileChange& change) {
    if (!change.writes_blob()) {
      return DiskState::absent;
    }
    return find_untracked_files(change.path + '/') ? DiskState::foreign : DiskState::directory;
  }

  // Reports each file below `prefix` that the checkout does not remove. Returns whether there is
  // one.
  bool find_untracked_files(const std::string& prefix) {
    const std::optional<Directory> directory = context_.tree.root.open_below(prefix);
    bool is_found = false;
    for (const std::string& name :
         directory ? directory->list_names() : std::vector<std::string>()) {
      const std::optional<struct stat> status = directory->get_status(name.c_str());
      if (status && S_ISDIR(status->st_mode) && name != ".git") {
        is_found |= find_untracked_files(prefix + name + '/');
      } else if (status && !is_removed(prefix + name)) {
        conflicts_.push_back({prefix + name, ConflictKind::untracked});
        is_found = true;
      }
    }
    return is_found;
  }

  // Reports the file or link that has the name of a directory on the way to `prefix`, if it stays.
  void inspect_ancestors(std::string_view prefix) {
    for (; !prefix.empty(); prefix = get_parent_prefix(prefix)) {
      if (const auto parent = context_.tree.root.open_below(get_parent_prefix(prefix))) {
        const std::string path(strip_trailing_slash(prefix));
        if (parent->get_status(std::string(get_base_name(path)).c_str()) && !is_removed(path)) {
          conflicts_.push_back({path, ConflictKind::untracked});
        }
        return;
      }
    }
  }

  // If so, the change of `path` itself reports a local edit.
  bool is_removed(std::string_view path) const {
    const auto change = std::ranges::lower_bound(changes_, path, {}, &FileChange::path);
    return change != changes_.end() && change->path == path && !change->new_version;
  }

  const CheckoutContext& context_;
  const std::span<const FileChange> changes_;
  const bool is_recovery_;
  tbb::concurrent_vector<Conflict> conflicts_;
};

}  // namespace

std::vector<Conflict> inspect_working_tree(const CheckoutContext& context,
                                           std::span<FileChange> changes, bool is_recovery) {
  Inspector inspector(context, changes, is_recovery);
  for_each_batch(
      changes, [](const FileChange&) { return true; },
      [&](const DirectoryBatch<FileChange>& batch) { inspector.inspect_batch(batch); });
  return inspector.get_conflicts();
}

}  // namespace weir::client
