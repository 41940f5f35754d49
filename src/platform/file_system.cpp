#include "platform/file_system.h"

#include "util/error.h"
#include "util/text.h"

namespace weir {

std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  std::filesystem::directory_iterator entry(directory, error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    paths.emplace_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw Error(ErrorCode::io_failure, "cannot list {}: {}", quote_text(directory.string()),
                error.message());
  }
  return paths;
}

}  // namespace weir
