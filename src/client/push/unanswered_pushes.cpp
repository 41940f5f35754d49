#include "client/push/unanswered_pushes.h"

#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

constexpr std::string_view kNamePrefix = "weir-unanswered-push-";

Path get_record_path(const LocalRepository& repository, uint64_t nonce) {
  return repository.get_directory().common_dir / fmt::format("{}{}", kNamePrefix, nonce);
}

}  // namespace

// A reader locks only a file that has content, so this lock is free.
File record_unanswered_push(const LocalRepository& repository, uint64_t nonce) {
  File file = File::open(get_record_path(repository, nonce), OpenMode::create_new);
  file.try_lock();
  file.write(repository.get_remote_name());
  return file;
}

std::vector<uint64_t> list_unanswered_pushes(const LocalRepository& repository) {
  std::vector<uint64_t> nonces;
  for (const Path& path : list_directory(repository.get_directory().common_dir)) {
    const std::string name = path.filename();
    const std::optional<uint64_t> nonce = name.starts_with(kNamePrefix)
                                              ? parse_unsigned(name.substr(kNamePrefix.size()))
                                              : std::nullopt;
    try {
      if (nonce && nonces.size() < wire::kMaxCancelledPushCount &&
          read_file(path) == repository.get_remote_name() &&
          File::open(path, OpenMode::read).try_lock(LockMode::shared)) {
        nonces.push_back(*nonce);
      }
    } catch (const Error& error) {
      // Its push has just ended, or it is another user's.
      if (error.get_code() != ErrorCode::not_found && is_readable(path)) {
        throw;
      }
    }
  }
  return nonces;
}

void erase_unanswered_pushes(const LocalRepository& repository, std::span<const uint64_t> nonces) {
  for (const uint64_t nonce : nonces) {
    try_remove_file(get_record_path(repository, nonce));
  }
}

}  // namespace weir::client
