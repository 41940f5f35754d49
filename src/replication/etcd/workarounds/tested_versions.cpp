#include "replication/etcd/workarounds/tested_versions.h"

#include "platform/child_process.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// cmake/packaging.cmake has it too.
constexpr std::string_view kTestedMinorVersion = "3.4";
constexpr std::string_view kVersionPrefix = "etcd Version: ";

}  // namespace

// etcd 3.4 refuses to run on arm64 without the second variable.
std::vector<std::string> get_etcd_environment() {
  return {"GOMAXPROCS=4", "ETCD_UNSUPPORTED_ARCH=arm64"};
}

void check_etcd_version(const Path& program) {
  const ProcessResult result = run_process({.arguments = {program.string(), "--version"},
                                            .added_environment = get_etcd_environment(),
                                            .is_environment_inherited = false});
  std::string version = "of an unknown version";
  for (const std::string_view line : split_trimmed_lines(result.output)) {
    if (line.starts_with(kVersionPrefix)) {
      version = line.substr(kVersionPrefix.size());
    }
  }
  if (!version.starts_with(fmt::format("{}.", kTestedMinorVersion))) {
    throw Error(ErrorCode::invalid_input,
                "{} is etcd {}, but only etcd {} is supported; set etcd.program to that version",
                program.string(), escape_text(version), kTestedMinorVersion);
  }
}

}  // namespace weir::replication
