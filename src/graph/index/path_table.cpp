#include "graph/index/path_table.h"

#include "util/error.h"
#include "util/hash_table_growth.h"

namespace weir::graph {
namespace {

constexpr PathId kMaxPathCount = PathId{1} << kPathIdBits;

}  // namespace

PathTable::PathTable() {
  entries_.append({});
}

PathId PathTable::intern(PathId parent, std::string_view name, bool is_directory) {
  if (const auto known = ids_.find(Key(parent, is_directory, name)); known != ids_.end()) {
    return *known;
  }
  const PathId path = count_;
  if (path == kMaxPathCount) {
    throw Error(ErrorCode::limit_exceeded, "the history has more than {} paths", kMaxPathCount);
  }
  reserve_next_slot(ids_);
  auto* const characters = static_cast<char*>(names_.allocate(name.size(), 1));
  const std::string_view stored_name(characters, name.copy(characters, name.size()));
  const auto depth = static_cast<uint16_t>(entries_[parent].depth + 1);
  entries_.append({stored_name, parent, depth, is_directory});
  ids_.insert(path);
  count_ = path + 1;
  return path;
}

std::string PathTable::get_text(PathId path) const {
  const Entry* entry = &entries_[path];
  std::string text(entry->name);
  while (entry->parent != kRootPath) {
    entry = &entries_[entry->parent];
    text.insert(0, 1, '/').insert(0, entry->name);
  }
  return text;
}

}  // namespace weir::graph
