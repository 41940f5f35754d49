#include "client/virtual/git_settings.h"

#include <absl/strings/str_replace.h>

#include "client/daemon/daemon_client.h"
#include "client/store/config.h"
#include "client/store/object_store.h"
#include "client/virtual/output_directories.h"
#include "platform/process.h"

namespace weir::client {

void configure_git_for_mount(const GitDirectory& directory,
                             const std::vector<std::string>& output_directories) {
  // If the program has moved, Git finds the new one in PATH.
  const std::string hook =
      fmt::format(R"(f() {{ p='{}'; test -x "$p" || p=weir; exec "$p" fsmonitor "$@"; }}; f)",
                  absl::StrReplaceAll(get_weir_program_path().string(), {{"'", R"('\'')"}}));
  update_config(directory, {{"core.fsmonitor", {hook}},
                            {"core.fsmonitorHookVersion", {"2"}},
                            // Git takes FUSE for a network file system.
                            {"fsmonitor.allowRemote", {"true"}},
                            {"core.untrackedCache", {"true"}},
                            {"core.splitIndex", {"false"}},
                            // Git maps a window for each blob that it reads from the VirtualPack.
                            {"core.packedGitWindowSize", {"32m"}},
                            {"core.packedGitLimit", {"2g"}},
                            {"index.threads", {"true"}},
                            {kOutputDirectoryKey, output_directories}});
  const Path alternates = directory.get_objects_directory() / "info/alternates";
  const Bytes lines = read_file_if_exists(alternates).value_or("");
  if (lines.find(kVirtualAlternateSuffix) == Bytes::npos) {
    create_directories_durably(alternates.parent_path());
    write_file_atomically(alternates, fmt::format("{}../{}\n", lines, kVirtualAlternateSuffix));
  }
}

}  // namespace weir::client
