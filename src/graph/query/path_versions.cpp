#include "graph/query/path_versions.h"

#include "git/tree.h"
#include "util/cancellation_check.h"

namespace weir::graph {
namespace {

constexpr size_t kMaxCachedEntryCount = 16'384;

}  // namespace

PathVersions::PathVersions(const storage::ObjectReader& reader, const CommitGraph& graph,
                           PathIndex& index, std::string path, CommitPosition last)
    : reader_(reader),
      graph_(graph),
      path_(std::move(path)),
      candidates_(index.find_candidates(path_, last)) {}

PathVersions::Entry PathVersions::read_entry(CommitPosition commit) {
  CancellationCheck::throw_if_cancelled();
  if (entries_.size() > kMaxCachedEntryCount) {
    entries_.clear();
  }
  Entry entry = git::PathEntry{git::kModeTree, reader_.get_id(graph_.get_record(commit).tree)};
  for (std::string_view rest = path_; entry && !rest.empty();) {
    const std::string_view name = rest.substr(0, rest.find('/'));
    entry = entry->mode == git::kModeTree ? find_child(entry->id, name) : std::nullopt;
    rest.remove_prefix(std::min(name.size() + 1, rest.size()));
  }
  return entry;
}

PathVersions::Entry PathVersions::find_child(const git::ObjectId& tree, std::string_view name) {
  if (const auto cached = entries_.find(std::pair(tree, name)); cached != entries_.end()) {
    return cached->second;
  }
  const storage::ContentPointer content = reader_.read_content(reader_.get_ordinal(tree));
  const auto child = git::TreeView(reader_.get_algorithm(), *content).find(name);
  return entries_[{tree, name}] = child ? Entry({child->mode, child->id}) : std::nullopt;
}

}  // namespace weir::graph
