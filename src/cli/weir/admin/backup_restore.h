#pragma once

#include "cli/weir/admin/admin_client.h"
#include "cli/weir/console.h"

namespace weir::cli {

// Of all subcommands of `weir admin backup`.
struct BackupOptions {
  std::string directory;
  std::optional<size_t> kept_count;
  std::optional<uint64_t> snapshot;
  std::string repository;
  std::string new_name;
  bool allows_damage = false;
  bool restores_tokens = false;
  bool skips_repositories = false;
};

void restore_backup(AdminClient& client, Console& console, const BackupOptions& options);

}  // namespace weir::cli
