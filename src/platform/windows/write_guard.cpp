#include "platform/write_guard.h"

#include "platform/windows/entry.h"
#include "util/retry.h"

namespace weir {
namespace {

// For an indexer that reads the file briefly. An editor may hold thousands, so it is short.
constexpr Milliseconds kProbeTimeout{20};
constexpr Milliseconds kPollInterval{5};

}  // namespace

WriteGuard::WriteGuard(const Directory& directory, std::string name, LeaseSupport /*support*/,
                       const WriterSnapshot& /*writers*/,
                       const std::optional<FileStatus>& /*known_status*/)
    : directory_(directory), name_(std::move(name)) {
  open_entry(kProbeTimeout);
}

// The right DELETE conflicts with a reader that forbids a removal, and the right to write with a
// running program. So each file that could not be replaced is reported too.
void WriteGuard::open_entry(Milliseconds timeout) {
  const auto try_open = [&](DWORD access) {
    return try_open_child(to_handle(directory_.get_descriptor()), name_, access,
                          EntryDisposition::open, FILE_ATTRIBUTE_NORMAL,
                          FILE_SHARE_READ | FILE_SHARE_DELETE);
  };
  const auto try_guard = [&] {
    FileDescriptor entry = try_open(DELETE | FILE_WRITE_DATA);
    if (!entry.is_open() && is_last_error_absence()) {
      status_.reset();
      was_in_use_ = false;
      return true;
    }
    if (!entry.is_open() && ::GetLastError() != ERROR_SHARING_VIOLATION) {
      entry = try_open(DELETE);  // It may be read-only.
    }
    const bool is_refused = !entry.is_open() && ::GetLastError() == ERROR_SHARING_VIOLATION;
    if (entry.is_open()) {
      file_.emplace(std::move(entry), directory_.get_prefix() + name_);
    }
    status_ = read_status();
    // A directory is in use while it is the current one of a process.
    was_in_use_ = is_refused && status_ && status_->is_regular_file();
    if (!status_ || !status_->is_regular_file()) {
      file_.reset();
    }
    return !was_in_use_;
  };
  poll_until(try_guard, timeout, kPollInterval);
}

bool WriteGuard::is_in_use() const {
  return was_in_use_;
}

std::string_view WriteGuard::describe_use() {
  return "open";
}

void WriteGuard::wait_until_removable() {
  if (was_in_use_) {
    open_entry(kInUseTimeout);
  }
  if (was_in_use_) {
    throw Error(ErrorCode::conflict, "{} is open in another program",
                quote_text(directory_.get_prefix() + name_));
  }
}

RenameResult WriteGuard::rename_entry(const std::string& destination) {
  const RenameResult result =
      file_ ? directory_.rename_open_file(*file_, name_.c_str(), destination.c_str())
            : directory_.rename_entry(name_.c_str(), destination.c_str());
  if (result == RenameResult::renamed) {
    name_ = destination;
  }
  return result;
}

std::optional<FileStatus> WriteGuard::read_status() const {
  return file_ ? get_file_status(*file_) : directory_.get_status(name_.c_str());
}

void WriteGuard::remove_file() {
  const bool is_removed = file_ && try_delete_entry(get_handle(*file_));
  file_.reset();
  if (!is_removed) {
    directory_.remove_file(name_.c_str());
  }
}

}  // namespace weir
