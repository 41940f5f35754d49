#include "client/virtual/fuse/control_file_system.h"

#include <unistd.h>

#include <cstring>

#include "client/store/linux/git_workarounds.h"
#include "client/virtual/content/cancellation.h"
#include "client/virtual/fuse/fuse_support.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kObjectsPrefix = "/objects/";
constexpr std::string_view kPackDirectory = "/objects/pack";
constexpr std::string_view kUnavailableIndexName = "unavailable-index";
constexpr size_t kFanOutDigits = 2;
constexpr mode_t kReadPermissions = S_IRUSR | S_IRGRP | S_IROTH;
constexpr mode_t kSearchPermissions = S_IXUSR | S_IXGRP | S_IXOTH;

ControlFileSystem& get_file_system() {
  return *static_cast<ControlFileSystem*>(fuse_get_context()->private_data);
}

// Returns 0 or the negated error number.
int serve(absl::FunctionRef<void()> operation) {
  // From 3.17 on, libfuse's high-level API declines interrupts. No request here writes, so it is
  // enough that the caller has been killed.
  const auto is_interrupted = [] { return true; };
  return -run_killable_operation(fuse_get_context()->pid, is_interrupted, operation);
}

// The gate and the alternate hold their mutexes while they download sizes, so every call to them is
// cancellable as a whole.
template <typename Method, typename... Arguments>
auto call_cancellably(Method method, Arguments... arguments) {
  return run_cancellably(std::bind_front(method, std::move(arguments)...));
}

AlternateFile* get_open_file(const fuse_file_info& file) {
  return reinterpret_cast<AlternateFile*>(file.fh);  // NOLINT(performance-no-int-to-ptr)
}

// For "/objects/XX".
std::optional<uint8_t> parse_fan_out(std::string_view path) {
  if (!path.starts_with(kObjectsPrefix) || path.size() != kObjectsPrefix.size() + kFanOutDigits) {
    return std::nullopt;
  }
  const std::optional<Bytes> byte = decode_hex(path.substr(kObjectsPrefix.size()));
  return byte ? std::optional<uint8_t>(byte->front()) : std::nullopt;
}

// For "/objects/XX/REST" and "/objects/pack/NAME".
AlternateFile get_file(std::string_view path) {
  BlobAlternate* alternate = &get_file_system().alternate;
  std::string hex(path.starts_with(kObjectsPrefix) ? path.substr(kObjectsPrefix.size()) : "");
  std::erase(hex, '/');
  std::optional<AlternateFile> file;
  if (const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(hex)) {
    file = call_cancellably(&BlobAlternate::find_loose_object, alternate, *id);
  } else if (path.starts_with(kPackDirectory)) {
    file = call_cancellably(&BlobAlternate::find_pack_file, alternate,
                            std::string(path.substr(path.rfind('/') + 1)));
  }
  if (!file) {
    throw_error_number(ENOENT);
  }
  return std::move(*file);
}

void* initialize(fuse_conn_info* connection, fuse_config* config) {
  connection->want &= ~FUSE_CAP_READDIRPLUS;
  config->entry_timeout = config->attr_timeout = config->negative_timeout = 0;
  return &get_file_system();
}

int get_status(const char* c_path, struct stat* status, fuse_file_info* file) {
  return serve([&] {
    const std::string_view path = c_path;
    *status = {.st_nlink = 1, .st_uid = ::geteuid(), .st_gid = ::getegid()};
    if (path == "/" || path == "/objects" || path == kPackDirectory || parse_fan_out(path)) {
      status->st_mode = S_IFDIR | kReadPermissions | kSearchPermissions;
    } else if (path.substr(1) == get_index_trigger_name()) {
      status->st_mode = S_IFLNK | ACCESSPERMS;
    } else if (path.substr(1) == kUnavailableIndexName) {
      status->st_mode = S_IFREG | kReadPermissions;
      status->st_size = kKibibyte;  // A reader may skip an empty file.
    } else {
      status->st_mode = S_IFREG | kReadPermissions;
      status->st_size =
          static_cast<off_t>(file != nullptr ? get_open_file(*file)->size : get_file(path).size);
    }
  });
}

// libgit2 and dulwich take a link that they cannot follow for an empty index. So after a failure it
// leads to a file that exists, and that can be neither opened nor locked.
int read_link(const char* /*path*/, char* buffer, size_t size) {
  Path index = kUnavailableIndexName;
  serve([&] {
    index = call_cancellably(&IndexGate::materialize_index, &get_file_system().gate,
                             fuse_get_context()->pid);
  });
  *fmt::format_to_n(buffer, size - 1, "{}", index.string()).out = '\0';
  return 0;
}

int open_file(const char* path, fuse_file_info* file) {
  if (std::string_view(path).substr(1) == kUnavailableIndexName) {
    return -EIO;
  }
  return serve([&] {
    auto opened = std::make_unique<AlternateFile>(get_file(path));
    // Git maps the file, where a failure to fetch would be SIGBUS.
    opened->read_range(0, std::min(kKibibyte, opened->size));
    file->fh = reinterpret_cast<uint64_t>(opened.release());
  });
}

int read_file(const char* /*path*/, char* buffer, size_t size, off_t offset, fuse_file_info* file) {
  const int result = serve([&] {
    const AlternateFile& opened = *get_open_file(*file);
    size = std::min<uint64_t>(size, opened.size - std::min<uint64_t>(offset, opened.size));
    size = size > 0 ? opened.read_range(offset, size).copy(buffer, size) : 0;
  });
  return result != 0 ? result : static_cast<int>(size);
}

int close_file(const char* /*path*/, fuse_file_info* file) {
  const std::unique_ptr<AlternateFile> opened(get_open_file(*file));
  return 0;
}

int list_directory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t /*offset*/,
                   fuse_file_info* /*file*/, fuse_readdir_flags /*flags*/) {
  return serve([&] {
    BlobAlternate* alternate = &get_file_system().alternate;
    const std::optional<uint8_t> first_byte = parse_fan_out(path);
    const AlternateListing listing = choose_alternate_listing(fuse_get_context()->pid);
    if (first_byte && listing != AlternateListing::none) {
      for (const git::ObjectId& id :
           call_cancellably(&BlobAlternate::list_blobs, alternate, *first_byte)) {
        add_entry(buffer, id.to_hex().c_str() + kFanOutDigits, nullptr, 0, {});
      }
    } else if (path == kPackDirectory && listing == AlternateListing::pack) {
      if (const auto name = call_cancellably(&BlobAlternate::find_pack_index_name, alternate)) {
        add_entry(buffer, name->c_str(), nullptr, 0, {});
      }
    }
  });
}

constexpr fuse_operations kOperations = {
    .getattr = get_status,
    .readlink = read_link,
    .open = open_file,
    .read = read_file,
    .release = close_file,
    .readdir = list_directory,
    .init = initialize,
};

}  // namespace

void ControlFileSystem::mount(std::string_view source) {
  // A backup or a copy may have left out the empty directories. If this fails, so does the mount.
  std::error_code ignored;
  create_directories(paths.control / "objects", ignored);
  // Git writes an object itself if it cannot touch the copy here.
  FuseArguments arguments(source, kControlFileSystemType, "ro");
  fuse* file_system = fuse_new(arguments.get(), &kOperations, sizeof(kOperations), this);
  if (file_system == nullptr || fuse_mount(file_system, paths.control.c_str()) != 0) {
    throw_mount_error(paths.control);
  }
  serve_in_background(fuse_get_session(file_system));
}

}  // namespace weir::client
