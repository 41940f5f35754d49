#include "client/daemon/workspace_registry.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "client/daemon/daemon.pb.h"
#include "client/daemon/daemon_client.h"
#include "client/location/virtual_workspace.h"
#include "client/location/workspace_id.h"
#include "client/store/git_directory.h"
#include "client/store/staged_file.h"
#include "git/hasher.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/schema.h"

namespace weir::client {
namespace {

using RecordsById = std::map<std::string, proto::WorkspaceRequest>;

constexpr std::string_view kHeader = "weir workspace 1\n";
// A move to another file system changes the workspace's id, and keeps this file with the old one.
constexpr std::string_view kRegisteredIdPath = ".git/weir/registered-id";
// Above this count, an addition removes the records of absent workspaces.
constexpr size_t kMaxUnprunedRecordCount = 256;

// They select programs, configuration files, certificates and proxies.
constexpr std::array<std::string_view, 18> kRecordedPrefixes = {
    "PATH=",          "HOME=",        "XDG_CACHE_HOME=",      "XDG_CONFIG_HOME=",
    "GIT_EXEC_PATH=", "GIT_SSL_",     "GIT_CONFIG_GLOBAL=",   "GIT_CONFIG_SYSTEM=",
    "GIT_PROXY_SSL_", "SSL_CERT_",    "GIT_CONFIG_NOSYSTEM=", "http_proxy=",
    "https_proxy=",   "HTTPS_PROXY=", "all_proxy=",           "ALL_PROXY=",
    "no_proxy=",      "NO_PROXY="};

bool should_record_variable(std::string_view variable) {
  const bool is_url_with_user = variable.find('@') != std::string_view::npos &&
                                (variable.find("_proxy=") != std::string_view::npos ||
                                 variable.find("_PROXY=") != std::string_view::npos);
  return !is_url_with_user && std::ranges::any_of(kRecordedPrefixes, [&](std::string_view prefix) {
    return variable.starts_with(prefix);
  });
}

proto::WorkspaceRequest create_record(const Path& work_tree) {
  auto record = parse_message<proto::WorkspaceRequest>(encode_workspace_request(work_tree, {}));
  auto& variables = *record.mutable_environment();
  variables.erase(std::stable_partition(variables.begin(), variables.end(), should_record_variable),
                  variables.end());
  return record;
}

// Release 0.2.0 recorded no id.
const std::string& get_key(const proto::WorkspaceRequest& record) {
  return record.workspace_id().empty() ? record.work_tree() : record.workspace_id();
}

// Returns nullopt for a damaged record.
std::optional<proto::WorkspaceRequest> read_record(const Path& path) {
  const Bytes content = read_file_if_exists(path).value_or("");
  proto::WorkspaceRequest record;
  return content.starts_with(kHeader) && record.ParseFromString(content.substr(kHeader.size()))
             ? std::optional(record)
             : std::nullopt;
}

// Returns whether the file has changed.
bool write_record(const Path& path, const proto::WorkspaceRequest& record) {
  const Bytes content = Bytes(kHeader) + record.SerializeAsString();
  if (read_file_if_exists(path) == content) {
    return false;
  }
  StagedFile file(path.parent_path(), kPrivatePermissions);
  file.get_file().write(content);
  file.rename_to(path);
  return true;
}

// Only a regular file of this user counts, since the search also enters other users' directories.
std::optional<Bytes> read_registered_id(const Path& work_tree) {
  const Path path = work_tree / kRegisteredIdPath;
  const std::optional<FileStatus> status = try_get_entry_status(path);
  if (!status || !status->is_regular_file() || !is_owned_by_user(*status)) {
    return std::nullopt;
  }
  try {
    return read_file_if_exists(path);
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool is_repository(const Path& work_tree) {
  try {
    GitDirectory::open(work_tree);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::optional<Path> locate_workspace(const proto::WorkspaceRequest& record) {
  const auto locate = record.is_missing() ? find_workspace : search_for_workspace;
  return locate(record.workspace_id(), record.work_tree());
}

}  // namespace

void write_registered_id(const Path& work_tree) {
  try {
    const Path path = work_tree / kRegisteredIdPath;
    const std::string id = read_workspace_id(work_tree);
    // The mount of a virtual workspace may not answer.
    if (!id.empty() && !VirtualWorkspace::find_at(work_tree) && is_directory(path.parent_path()) &&
        read_file_if_exists(path) != id) {
      if (exists(path)) {
        remove_file(path);  // It may be a hard link that a snapshot shares with the workspace.
      }
      write_file(path, id);
      // No repository is open to apply core.sharedRepository, which the directory's mode follows.
      if (const std::optional<FileStatus> parent = try_get_file_status(path.parent_path())) {
        set_permissions(path, parent->permissions & kDefaultPermissions);
      }
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is only a search hint.
  }
}

WorkspaceRegistry::WorkspaceRegistry(std::string_view name)
    : directory_(get_host_state_path(name)) {}

void WorkspaceRegistry::add_workspace(const Path& work_tree) const {
  try {
    const proto::WorkspaceRequest record = create_record(work_tree);
    if (!record.workspace_id().empty() && write_record(get_record_path(get_key(record)), record)) {
      remove_file(get_record_path(work_tree.string()));
      remove_absent_workspaces();
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): commands still renew.
  }
}

void WorkspaceRegistry::add_relocated_workspaces() const {
  // The present workspaces get their ids first, so that no registered copy has another's id.
  std::map<std::optional<uint64_t>, RecordsById> missing_records_by_device;
  for (const Path& path : list_directory(directory_)) {
    const std::optional<proto::WorkspaceRequest> record = read_record(path);
    if (!record || path != get_record_path(record->workspace_id())) {
      continue;
    }
    if (const std::optional<Path> work_tree = locate_workspace(*record)) {
      write_registered_id(*work_tree);
    } else if (!record->has_searched_other_file_systems()) {
      const auto device = read_nearest_device(Path(record->work_tree()).parent_path());
      missing_records_by_device[device].emplace(record->workspace_id(), *record);
    }
  }
  // The records of one device share a search.
  for (RecordsById& records : missing_records_by_device | std::views::values) {
    const auto register_copy = [&](const Path& directory) {
      const std::optional<Bytes> id = read_registered_id(directory);
      if (const auto match = id ? records.find(*id) : records.end();
          match != records.end() && is_repository(directory)) {
        proto::WorkspaceRequest new_record = match->second;
        new_record.set_work_tree(directory.string());
        new_record.set_workspace_id(read_workspace_id(directory));
        new_record.set_is_missing(false);
        write_record(get_record_path(get_key(new_record)), new_record);
        write_registered_id(directory);
        if (new_record.workspace_id() == *id) {
          records.erase(match);  // Only the mount point has changed.
        }
      }
      return false;  // A backup has the same id as the moved workspace, so the search continues.
    };
    try {
      find_directory_on_other_file_systems(Path(records.begin()->second.work_tree()).parent_path(),
                                           register_copy);
      for (proto::WorkspaceRequest& record : records | std::views::values) {
        record.set_has_searched_other_file_systems(true);
        write_record(get_record_path(get_key(record)), record);
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call searches again.
    }
  }
}

void WorkspaceRegistry::remove_workspace(const Path& work_tree) const {
  try_remove_file(get_record_path(read_workspace_id(work_tree)));
  try_remove_file(get_record_path(work_tree.string()));
}

std::vector<RegisteredWorkspace> WorkspaceRegistry::list_workspaces(
    absl::FunctionRef<void(const Path&)> report_missing) const {
  std::vector<RegisteredWorkspace> workspaces;
  for (const Path& path : list_directory(directory_)) {
    std::optional<proto::WorkspaceRequest> record = read_record(path);
    if (!record || path != get_record_path(get_key(*record))) {
      continue;
    }
    const std::optional<Path> work_tree = locate_workspace(*record);
    if (work_tree) {
      record->set_has_searched_other_file_systems(false);
      record->set_work_tree(work_tree->string());
      workspaces.push_back({*work_tree,
                            {record->environment().begin(), record->environment().end()},
                            record->umask()});
    } else if (!record->is_missing()) {
      report_missing(record->work_tree());
    }
    record->set_is_missing(!work_tree);
    try {
      write_record(path, *record);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call searches again.
    }
  }
  std::ranges::sort(workspaces, {}, &RegisteredWorkspace::work_tree);
  return workspaces;
}

Path WorkspaceRegistry::get_record_path(std::string_view key) const {
  return directory_ / git::hash_bytes(git::HashAlgorithm::sha1, key).to_hex();
}

void WorkspaceRegistry::remove_absent_workspaces() const {
  const std::vector<Path> paths = list_directory(directory_);
  if (paths.size() <= kMaxUnprunedRecordCount) {
    return;
  }
  for (const Path& path : paths) {
    const std::optional<proto::WorkspaceRequest> record = read_record(path);
    if (!is_staged_file_live(path) &&
        !(record && find_workspace(record->workspace_id(), record->work_tree()))) {
      remove_file(path);
    }
  }
}

}  // namespace weir::client
