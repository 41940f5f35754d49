#include "bench/engine/measure/subprocess.h"

#include <csignal>

#include "platform/child_process.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::bench {
namespace {

constexpr size_t kErrorTailBytes = 1000;

}  // namespace

Bytes run_program(const Arguments& arguments, const Path& directory) {
  const File error_file = File::create_anonymous(std::filesystem::temp_directory_path());
  ProcessResult result = run_process({.arguments = arguments,
                                      .directory = directory,
                                      .error_descriptor = error_file.get_descriptor(),
                                      .parent_death_signal = SIGTERM});
  if (result.exit.code != 0) {
    const MappedFile mapping(error_file);
    const ByteView errors = mapping.get_data();
    const ByteView tail = errors.substr(errors.size() - std::min(errors.size(), kErrorTailBytes));
    throw Error(ErrorCode::unavailable, "`{}` ended with status {}: {}", fmt::join(arguments, " "),
                result.exit.code, escape_text(tail));
  }
  return std::move(result.output);
}

}  // namespace weir::bench
