// Frees the paths of a checkout without losing a write that races it.
//
// Safety argument. unlink(2) cannot be made conditional, so a check before it leaves a window. The
// entry is therefore renamed first, after which no save can reach it by its path, and checked
// afterwards: it is the inode that was found unedited, and a WriteGuard has seen no writer since
// before that. If either fails, the entry is renamed back, and a waiting writer then writes to it.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/checkout/checkout_context.h"
#include "client/workspace/checkout/file_change.h"
#include "platform/writer_snapshot.h"

namespace weir::client {

// It leaves foreign paths alone. Thread-safe.
class FileRemover {
 public:
  // The arguments must outlive the remover.
  FileRemover(const CheckoutContext& context, Progress& progress)
      : context_(context), progress_(progress) {}

  // Carries out the removals among the inspected `changes`, and removes the directories that this
  // empties.
  void remove_files(std::span<FileChange> changes) const;

  // Removes what the inspection found at the path of `change`, which is in `directory`. Returns
  // false if the path is foreign, or has become so.
  bool clear_path(const Directory& directory, FileChange& change) const;

  // Marks a path that was written after the inspection as foreign, and warns.
  void keep_local_edit(FileChange& change) const;

 private:
  bool try_remove_entry(const Directory& directory, const FileChange& change) const;
  bool try_remove_unedited_file(const Directory& directory, const FileChange& change) const;

  const CheckoutContext& context_;
  Progress& progress_;
  WriterSnapshot writers_;
};

}  // namespace weir::client
