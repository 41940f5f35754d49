#include "client/workspace/checkout/temporary_files.h"

#include "client/workspace/files/batches.h"
#include "util/codec.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Leaves space for a suffix within NAME_MAX.
constexpr size_t kMaxBackupStemBytes = 224;

}  // namespace

std::string make_staged_name(std::string_view name) {
  return fmt::format(".weir-new-{:016x}", compute_checksum(name));
}

std::string make_displaced_name(std::string_view name) {
  return fmt::format(".weir-old-{:016x}", compute_checksum(name));
}

void restore_displaced_entry(const Directory& directory, const char* name, Progress& progress) {
  const std::string displaced_name = make_displaced_name(name);
  if (directory.rename_entry(displaced_name.c_str(), name) == RenameResult::destination_exists) {
    progress.warn(
        fmt::format("{} was saved again during the checkout; its earlier version was kept as {}",
                    quote_text(directory.get_prefix() + name),
                    quote_text(rename_to_backup(directory, displaced_name.c_str(), name))));
  }
}

std::string rename_to_backup(const Directory& directory, const char* source,
                             std::string_view name) {
  for (size_t number = 1;; ++number) {
    const std::string backup_name =
        fmt::format("{}.weir-kept-{}", name.substr(0, kMaxBackupStemBytes), number);
    if (directory.rename_entry(source, backup_name.c_str()) != RenameResult::destination_exists) {
      return directory.get_prefix() + backup_name;
    }
  }
}

void recover_temporary_files(const Directory& root, std::span<const FileChange> changes,
                             Progress& progress) {
  const auto recover_batch = [&](const DirectoryBatch<const FileChange>& batch) {
    if (const std::optional<Directory> directory = root.open_below(batch.prefix)) {
      for (const FileChange* change : batch.items) {
        const char* name = batch.get_name(*change);
        directory->remove_file(make_staged_name(name).c_str());
        restore_displaced_entry(*directory, name, progress);
      }
    }
  };
  for_each_batch(changes, [](const FileChange&) { return true; }, recover_batch);
}

}  // namespace weir::client
