#include "client/cache/shared_cache.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "client/cache/eviction.h"
#include "client/store/staged_file.h"
#include "git/hasher.h"
#include "net/address.h"
#include "util/clock.h"
#include "util/codec.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr int64_t kDefaultMaxBytes = 20 * kGibibyte;
// A command evicts each time that it has added this part of the bound.
constexpr uint64_t kEvictionDivisor = 8;
constexpr Milliseconds kLockTimeout = std::chrono::seconds(60);
constexpr Milliseconds kLockPollInterval{10};
constexpr mode_t kPrivateMode = 0700;

std::string hash_key(ByteView key) {
  return git::hash_bytes(git::HashAlgorithm::sha256, key).to_hex();
}

// The cache holds whatever the user may read, so nobody else may read it or write to it.
void create_private_directory(const Path& path) {
  create_directories_durably(path.parent_path());
  struct stat status{};
  if ((::mkdir(path.c_str(), kPrivateMode) != 0 && errno != EEXIST) ||
      ::lstat(path.c_str(), &status) != 0) {
    throw_system_error("create the cache directory", quote_text(path.native()));
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error(ErrorCode::permission_denied,
                "the cache directory {} must be a directory of this user with mode 700",
                quote_text(path.native()));
  }
}

void touch_file(const Path& path) {
  ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
}

uint64_t compute_response_checksum(ByteView key, ByteView response) {
  return compute_checksum(response, compute_checksum(key));
}

// Returns false if the file is absent, unreadable or damaged.
bool read_response(const Path& path, ByteView key, Bytes& response) {
  try {
    const File file = File::open(path, O_RDONLY);
    response.resize(std::max<uint64_t>(file.get_size(), sizeof(uint64_t)));
    file.read_at(0, response);
  } catch (const Error&) {
    return false;
  }
  const size_t size = response.size() - sizeof(uint64_t);
  const auto checksum = load_big_endian<uint64_t>(response.data() + size);
  response.resize(size);
  return checksum == compute_response_checksum(key, response);
}

void link_or_copy_file(const Path& source, const Path& destination) {
  if (::link(source.c_str(), destination.c_str()) == 0 || errno == EEXIST) {
    return;
  }
  StagedFile copy(destination.parent_path());
  File input = File::open(source, O_RDONLY);
  copy_stream(input, copy.get_file());
  copy.rename_to(destination);
}

}  // namespace

std::shared_ptr<SharedCache> SharedCache::open(const Config& config, std::string_view url) {
  const Path root = config.get_path("weir.cachedirectory").value_or("");
  const int64_t max_bytes = config.get_integer("weir.cachesize").value_or(kDefaultMaxBytes);
  if (root.empty() || max_bytes <= 0) {
    return nullptr;
  }
  if (!root.is_absolute()) {
    throw Error(ErrorCode::invalid_input, "weir.cacheDirectory {} is not an absolute path",
                quote_text(root.native()));
  }
  const Path user_directory = root / fmt::format("v1-{}", ::geteuid());
  try {
    create_private_directory(user_directory);
  } catch (const Error& error) {
    throw Error(error.get_code(), "weir.cacheDirectory: {}", error.what());
  }
  const net::Url parsed = net::Url::parse(url);
  return std::make_shared<SharedCache>(user_directory, parsed.get_origin() + parsed.path,
                                       max_bytes);
}

SharedCache::SharedCache(const Path& user_directory, std::string_view repository_key,
                         uint64_t max_bytes)
    : user_directory_(user_directory),
      directory_(user_directory / hash_key(repository_key)),
      max_bytes_(max_bytes) {}

SharedCache::~SharedCache() {
  if (added_bytes_ > 0) {
    evict_least_recently_used(user_directory_, max_bytes_);
  }
}

// Each key locks one byte of an empty file, so no lock leaves a file behind.
std::optional<File> SharedCache::lock_download(ByteView key) const {
  try {
    File file = File::open(user_directory_ / "locks", O_RDWR | O_CREAT);
    const uint64_t hash = compute_checksum(key, compute_checksum(directory_.native()));
    struct flock range{.l_type = F_WRLCK,
                       .l_whence = SEEK_SET,
                       .l_start = static_cast<off_t>(hash >> 2),
                       .l_len = 1};
    const Deadline deadline = get_deadline_after(kLockTimeout);
    while (::fcntl(file.get_descriptor(), F_OFD_SETLK, &range) != 0 && errno == EAGAIN &&
           Clock::now() < deadline) {
      std::this_thread::sleep_for(kLockPollInterval);
    }
    return file;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void SharedCache::read_or_download(ByteView key, Bytes& buffer,
                                   absl::FunctionRef<void(ByteView)> accept,
                                   absl::FunctionRef<void()> download) {
  const Path path = directory_ / "slices" / hash_key(key);
  std::optional<File> lock = lock_download(key);
  if (read_response(path, key, buffer)) {
    lock.reset();
    touch_file(path);
    try {
      accept(buffer);
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
    }
  }
  download();
  add_response(path, key, buffer);
}

void SharedCache::add_response(const Path& path, ByteView key, ByteView response) {
  Bytes checksum;
  Encoder(checksum).write_fixed(compute_response_checksum(key, response));
  try {
    StagedFile file(path.parent_path());
    file.get_file().write(response);
    file.get_file().write(checksum);
    file.rename_to(path);
  } catch (const Error&) {
    return;
  }
  count_added_bytes(response.size());
}

// The .promisor file belongs to the cache alone, so its mtime can record the last use.
void SharedCache::add_pack(const Path& path) {
  const Path destination = directory_ / "pack" / path.filename();
  try {
    const uint64_t size = file_size(path);
    if (size > max_bytes_) {
      return;
    }
    create_directories_durably(destination.parent_path());
    write_file(Path(destination).replace_extension(".promisor"), "");
    for (const char* extension : {".pack", ".idx"}) {
      link_or_copy_file(Path(path).replace_extension(extension),
                        Path(destination).replace_extension(extension));
    }
    count_added_bytes(size);
  } catch (const std::runtime_error&) {
    return;  // What it leaves is invisible without the index, and is evicted in its turn.
  }
}

void SharedCache::mark_pack_used(const Path& path) {
  touch_file(Path(path).replace_extension(".promisor"));
}

void SharedCache::count_added_bytes(uint64_t byte_count) {
  added_bytes_ += byte_count;
  if (added_bytes_ > max_bytes_ / kEvictionDivisor) {
    added_bytes_ = 0;
    evict_least_recently_used(user_directory_, max_bytes_);
  }
}

}  // namespace weir::client
