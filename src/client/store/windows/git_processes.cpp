// Windows does not tell in which directory a process runs. So a lock of Git counts as held, and a
// lease of pack_users.h as live, while any Git runs on the machine.

#include "client/store/git_processes.h"

#include <windows.h>
// These need windows.h.
#include <psapi.h>
#include <tlhelp32.h>

#include <algorithm>

#include "client/store/pack_users.h"
#include "platform/random.h"
#include "platform/windows/system_call.h"
#include "util/retry.h"

namespace weir::client {
namespace {

constexpr std::chrono::hours kMaxLeaseDuration{1};

std::vector<DWORD> list_git_process_ids() {
  const FileDescriptor snapshot = adopt_handle(::CreateToolhelp32Snapshot(TH32CS_SNAPPROCESS, 0));
  PROCESSENTRY32W process{.dwSize = sizeof(process)};
  check_call(::Process32FirstW(to_handle(snapshot.get()), &process), "list", "the processes");
  std::vector<DWORD> ids;
  do {
    if (::_wcsicmp(process.szExeFile, L"git.exe") == 0) {
      ids.push_back(process.th32ProcessID);
    }
  } while (::Process32NextW(to_handle(snapshot.get()), &process));
  return ids;
}

bool has_mapped_file(DWORD process_id, std::wstring_view name_part) {
  const FileDescriptor process =
      adopt_handle(::OpenProcess(PROCESS_QUERY_INFORMATION | PROCESS_VM_READ, FALSE, process_id));
  const HANDLE handle = to_handle(process.get());
  std::vector<wchar_t> path(UNICODE_STRING_MAX_CHARS);
  MEMORY_BASIC_INFORMATION region{};
  for (char* address = nullptr;
       process.is_open() && ::VirtualQueryEx(handle, address, &region, sizeof(region)) != 0;
       address += region.RegionSize) {
    const DWORD length = region.Type == MEM_MAPPED
                             ? ::GetMappedFileNameW(handle, address, path.data(), path.size())
                             : 0;
    if (std::wstring_view(path.data(), length).find(name_part) != std::wstring_view::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_git_running(const GitDirectory& /*directory*/, const Path& /*lock_path*/) {
  return !list_git_process_ids().empty();
}

void end_index_lock_holders(const GitDirectory& directory, const Path& path, Deadline deadline,
                            absl::FunctionRef<void(std::string_view)> /*warn*/) {
  if (!poll_until([&] { return !exists(path) || !is_git_running(directory, path); },
                  deadline - Clock::now(), kProcessPollInterval)) {
    throw Error(ErrorCode::conflict,
                "{} may be held by a running git.exe; end that, or remove the file if it is not",
                quote_text(path.string()));
  }
}

std::optional<std::string> find_new_lease_name() {
  return generate_unique_name("");
}

bool is_lease_live(const Path& path) {
  std::error_code removed;
  return std::chrono::file_clock::now() - last_write_time(path, removed) < kMaxLeaseDuration &&
         !list_git_process_ids().empty();
}

// A pack of the same name in another workspace counts too.
bool is_pack_mapped_by_git(const Pack& pack) {
  const std::wstring stem = to_utf16(pack.get_path().stem().string());
  return std::ranges::any_of(list_git_process_ids(),
                             [&](DWORD id) { return has_mapped_file(id, stem); });
}

}  // namespace weir::client
