#include "platform/shared_permissions.h"

#include <sys/stat.h>

#include <map>
#include <mutex>

#include "util/error.h"
#include "util/text.h"

namespace weir {
namespace {

struct RuleRegistry {
  std::mutex mutex;
  std::map<const SharedPermissions*, std::pair<std::string, SharingRule>>
      rules;  // With a path prefix.
};

RuleRegistry& get_registry() {
  static RuleRegistry registry;
  return registry;
}

std::optional<SharingRule> find_rule(const Path& path) {
  RuleRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  for (const auto& [owner, entry] : registry.rules) {
    if (path.string().starts_with(entry.first)) {
      return entry.second;
    }
  }
  return std::nullopt;
}

mode_t compute_mode(const SharingRule& rule, mode_t old_mode) {
  mode_t bits = rule.bits & ((old_mode & S_IWUSR) != 0 ? 0666 : 0444);
  if ((old_mode & S_IXUSR) != 0) {
    bits |= (bits & 0444) >> 2;
  }
  const mode_t mode = (old_mode & (rule.is_exact ? 07000 : 07777)) | bits;
  return S_ISDIR(old_mode) && (mode & 0060) != 0 ? mode | S_ISGID : mode;
}

}  // namespace

SharedPermissions::SharedPermissions(const Path& directory, const SharingRule& rule) {
  if (rule.bits != 0) {
    const std::scoped_lock lock(get_registry().mutex);
    get_registry().rules.emplace(this, std::pair(directory / "", rule));
  }
}

SharedPermissions::~SharedPermissions() {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().rules.erase(this);
}

void apply_shared_permissions(const Path& path) {
  const std::optional<SharingRule> rule = find_rule(path);
  struct stat status{};
  if (rule && ::stat(path.c_str(), &status) == 0) {
    const mode_t mode = compute_mode(*rule, status.st_mode);
    // Another user's process may have created the path first.
    if (mode != (status.st_mode & 07777) && ::chmod(path.c_str(), mode) != 0 && errno != EPERM) {
      throw_system_error("set the permissions of", quote_text(path.string()));
    }
  }
}

}  // namespace weir
