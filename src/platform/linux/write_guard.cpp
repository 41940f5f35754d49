#include "platform/write_guard.h"

#include "platform/linux/lease.h"

namespace weir {

WriteGuard::WriteGuard(const Directory& directory, std::string name, LeaseSupport support,
                       const WriterSnapshot& writers, const std::optional<FileStatus>& known_status)
    : directory_(directory),
      name_(std::move(name)),
      status_(known_status ? known_status : read_status()) {
  if (!status_ || !status_->is_regular_file()) {
    return;
  }
  std::optional<File> file =
      support == LeaseSupport::none ? std::nullopt : directory.try_open_for_reading(name_.c_str());
  if (file && try_lease_file(*file, F_RDLCK)) {
    file_ = std::move(file);
  } else {
    was_in_use_ = file && errno == EAGAIN;
  }
  if (!was_in_use_ && !(file_ && support == LeaseSupport::full)) {
    was_in_use_ = writers.has_writer(name_.c_str(), *status_);
  }
}

bool WriteGuard::is_in_use() const {
  // F_GETLEASE returns F_UNLCK from the moment that a writer waits.
  return was_in_use_ || (file_ && ::fcntl(file_->get_descriptor(), F_GETLEASE) != F_RDLCK);
}

std::string_view WriteGuard::describe_use() {
  return "open for writing";
}

void WriteGuard::wait_until_removable() {}

RenameResult WriteGuard::rename_entry(const std::string& destination) {
  const RenameResult result = directory_.rename_entry(name_.c_str(), destination.c_str());
  if (result == RenameResult::renamed) {
    name_ = destination;
  }
  return result;
}

std::optional<FileStatus> WriteGuard::read_status() const {
  return directory_.get_status(name_.c_str());
}

void WriteGuard::remove_file() {
  directory_.remove_file(name_.c_str());
}

}  // namespace weir
