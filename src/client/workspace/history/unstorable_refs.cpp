#include "client/workspace/history/unstorable_refs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "platform/capabilities.h"
#include "platform/file_names.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

std::optional<std::string_view> find_path_restriction(std::string_view path) {
  for (; !path.empty(); path = get_parent_prefix(path)) {
    if (const auto restriction = find_name_restriction(get_base_name(path))) {
      return restriction;
    }
  }
  return std::nullopt;
}

class FoldedRefNames {
 public:
  void add_name(const std::string& name) { names_.try_emplace(fold_path_case(name), name); }

  // Returns a ref whose file or directory `name` needs in another case, or null. The RefStore
  // reports the conflicts that exist on every system.
  const std::string* find_collision(const std::string& name) const {
    for (std::string_view path = name; !path.empty();
         path = strip_trailing_slash(get_parent_prefix(path))) {
      const auto entry = names_.find(fold_path_case(path));
      if (entry != names_.end() && entry->second != path) {
        return &entry->second;
      }
    }
    const std::string folded_prefix = fold_path_case(name) + '/';
    const auto child = names_.lower_bound(folded_prefix);
    return child != names_.end() && child->first.starts_with(folded_prefix) &&
                   !child->second.starts_with(name + '/')
               ? &child->second
               : nullptr;
  }

 private:
  std::map<std::string, std::string> names_;  // By folded name.
};

}  // namespace

std::vector<std::string> clear_unstorable_refs(FetchPlan& plan, const RefStore& store,
                                               std::string_view head_target) {
  if (get_system_capabilities().accepts_all_names) {
    return {};
  }
  absl::flat_hash_set<std::string> stored_names;
  for (LocalRef& ref : store.list()) {
    stored_names.insert(std::move(ref.name));
  }
  for (const std::string& name : plan.pruned_names) {
    stored_names.erase(name);
  }
  FoldedRefNames names;
  for (const std::string& name : stored_names) {
    names.add_name(name);
  }
  absl::flat_hash_set<std::string> planned_names;
  std::vector<FetchedRef*> new_refs;
  for (FetchedRef& ref : plan.refs) {
    planned_names.insert(ref.local_name);
    if (!ref.local_name.empty() && !stored_names.contains(ref.local_name)) {
      new_refs.push_back(&ref);
    }
  }
  std::ranges::stable_partition(
      new_refs, [&](const FetchedRef* ref) { return ref->source->name == head_target; });

  // A ref that has only a loose file is listed with the case of its directory on disk.
  const auto is_same_loose_ref = [&](const std::string& name, const std::string& other_name) {
    return get_base_name(name) == get_base_name(other_name) &&
           !planned_names.contains(other_name) && store.resolve(name);
  };
  std::vector<std::string> problems;
  for (FetchedRef* ref : new_refs) {
    std::string& name = ref->local_name;
    if (const auto restriction = find_path_restriction(name)) {
      problems.push_back(fmt::format("{} ({})", std::exchange(name, ""), *restriction));
    } else if (const std::string* other_name = names.find_collision(name);
               other_name != nullptr && !is_same_loose_ref(name, *other_name)) {
      problems.push_back(fmt::format("{} (it collides with {}, since case is ignored)",
                                     std::exchange(name, ""), *other_name));
    } else {
      names.add_name(name);
    }
  }
  return problems;
}

}  // namespace weir::client
