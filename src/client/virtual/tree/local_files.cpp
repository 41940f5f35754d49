#include "client/virtual/tree/local_files.h"

#include <algorithm>

#include "util/path_text.h"
#include "util/text.h"

namespace weir::client {
namespace {

std::string get_file_name(NodeId id) {
  return join_path(kLocalFileDirectoryName, std::to_string(id));
}

std::unique_ptr<StateFile> require_file(std::unique_ptr<StateFile> file) {
  if (!file) {
    throw_error_number(EIO);
  }
  return file;
}

}  // namespace

LocalFiles::LocalFiles(StateStorage& storage) : storage_(storage) {
  storage_.create_directory(kLocalFileDirectoryName);
}

std::unique_ptr<StateFile> LocalFiles::create_file(NodeId id) const {
  return storage_.create_file(get_file_name(id));
}

std::unique_ptr<StateFile> LocalFiles::open_file(NodeId id) const {
  return require_file(try_open_file(id));
}

std::unique_ptr<StateFile> LocalFiles::try_open_file(NodeId id) const {
  return storage_.try_open_file(get_file_name(id));
}

void LocalFiles::adopt_incoming_file(int index, NodeId id, FileTime modification_time) const {
  storage_.rename_file(fmt::format("incoming/{}", index), get_file_name(id));
  open_file(id)->set_times(to_timespec(modification_time), to_timespec(modification_time));
}

std::string LocalFiles::link_recovered_file(NodeId id, const std::string& path) const {
  const Path name = join_path(kRecoveryDirectoryName, path);
  storage_.link_file(get_file_name(id), name);
  return name.parent_path();
}

void LocalFiles::recover_file(NodeId id, const std::string& path) const {
  storage_.sync_directory(link_recovered_file(id, path));
}

void LocalFiles::remove_file(NodeId id) const {
  storage_.remove_file(get_file_name(id));
}

struct stat LocalFiles::get_status(NodeId id) const {
  const std::optional<struct stat> status = storage_.find_status(get_file_name(id));
  if (!status) {
    throw_error_number(EIO);
  }
  return *status;
}

std::vector<NodeId> LocalFiles::list_files() const {
  std::vector<NodeId> ids;
  for (const std::string& name : storage_.list_directory(kLocalFileDirectoryName)) {
    if (const std::optional<uint64_t> id = parse_unsigned(name)) {
      ids.push_back(*id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

void LocalFiles::sync_names() const {
  storage_.sync_directory(kLocalFileDirectoryName);
}

}  // namespace weir::client
