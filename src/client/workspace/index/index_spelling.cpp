#include "client/workspace/index/index_spelling.h"

#include <absl/container/flat_hash_map.h>

#include "client/workspace/index/encoded_index.h"
#include "platform/capabilities.h"
#include "platform/file_names.h"

namespace weir::client {
namespace {

class IndexSpelling {
 public:
  explicit IndexSpelling(const EncodedIndex& index) : index_(index) {}

  // Where the index has several spellings of a directory, one that contains the file is preferred.
  std::string respell_path(std::string_view path) {
    std::vector<std::string> prefixes = {""};
    while (!path.empty()) {
      const std::string_view name = path.substr(0, path.find('/'));
      std::vector<std::string> matches = list_matches(prefixes, name);
      if (matches.empty()) {
        return prefixes.front().append(path);
      }
      prefixes = std::move(matches);
      path.remove_prefix(std::min(name.size() + 1, path.size()));
    }
    return prefixes.front().substr(0, prefixes.front().size() - 1);
  }

 private:
  using NamesByFoldedName = absl::flat_hash_map<std::string, std::vector<std::string_view>>;

  // Returns each entry `name` of the directories `prefixes`, with a final '/'. An exact match is
  // the first of its directory.
  std::vector<std::string> list_matches(const std::vector<std::string>& prefixes,
                                        std::string_view name) {
    std::vector<std::string> matches;
    for (const std::string& prefix : prefixes) {
      std::vector<std::string_view>& spellings = get_children(prefix)[fold_path_case(name)];
      std::ranges::stable_partition(spellings, [&](std::string_view text) { return text == name; });
      for (const std::string_view spelling : spellings) {
        matches.push_back(fmt::format("{}{}/", prefix, spelling));
      }
    }
    return matches;
  }

  NamesByFoldedName& get_children(const std::string& prefix) {
    const auto [entry, is_new] = children_.try_emplace(prefix);
    if (!is_new) {
      return entry->second;
    }
    std::string_view previous_name;
    for (const IndexRecord& record : find_records_below(index_.records, prefix)) {
      const std::string_view relative_path = record.get_path().substr(prefix.size());
      const std::string_view name = relative_path.substr(0, relative_path.find('/'));
      if (std::exchange(previous_name, name) != name) {
        entry->second[fold_path_case(name)].push_back(name);
      }
    }
    return entry->second;
  }

  const EncodedIndex& index_;
  absl::flat_hash_map<std::string, NamesByFoldedName> children_;  // By prefix.
};

}  // namespace

void apply_index_spelling(const LocalRepository& repository, std::vector<std::string>& paths) {
  if (get_system_capabilities().accepts_all_names || paths.empty()) {
    return;
  }
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  IndexSpelling spelling(index);
  for (std::string& path : paths) {
    path = spelling.respell_path(path);
  }
}

}  // namespace weir::client
