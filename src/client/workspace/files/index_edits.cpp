#include "client/workspace/files/index_edits.h"

#include "client/store/lock_file.h"
#include "client/store/paths.h"
#include "client/workspace/files/file_comparison.h"
#include "platform/deferred_signals.h"
#include "util/text.h"

namespace weir::client {
namespace {

void invalidate_cache_tree(CacheTree& root, std::string_view path) {
  for (CacheTree* tree = &root; tree != nullptr;) {
    tree->id.reset();
    const size_t slash = path.find('/');
    const auto child = std::ranges::find(tree->children, path.substr(0, slash), &CacheTree::name);
    tree = slash == std::string_view::npos || child == tree->children.end() ? nullptr : &*child;
    path.remove_prefix(slash + 1);
  }
}

void check_no_name_collision(const EncodedIndex& index, const std::string& path) {
  bool collides = !find_records_below(index.records, path + '/').empty();
  for (auto prefix = get_parent_prefix(path); !prefix.empty(); prefix = get_parent_prefix(prefix)) {
    collides |= index.find(strip_trailing_slash(prefix)) != nullptr;
  }
  if (collides) {
    throw Error(ErrorCode::conflict, "{} collides with a staged file or directory",
                quote_text(path));
  }
}

// Returns whether a path was added or removed.
bool apply_edits(EncodedIndex& index, const IndexEdits& edits) {
  std::pmr::memory_resource& memory = index.add_memory();
  std::vector<IndexRecord> records;
  records.reserve(index.records.size() + edits.size());
  bool changes_paths = false;
  auto next = index.records.begin();
  for (const auto& [path, entry] : edits) {
    const auto old = std::ranges::equal_range(next, index.records.end(), std::string_view(path), {},
                                              &IndexRecord::get_path);
    records.insert(records.end(), next, old.begin());
    next = old.end();
    changes_paths |= old.empty() == entry.has_value();
    invalidate_cache_tree(index.cache_tree, path);
    if (entry) {
      check_outside_sparse_directories(index, path);
      records.push_back(IndexRecord::create(*entry, memory));
    }
  }
  records.insert(records.end(), next, index.records.end());
  index.records = std::move(records);
  return changes_paths;
}

}  // namespace

void edit_index(LocalRepository& repository,
                absl::FunctionRef<IndexEdits(const EncodedIndex&)> choose_edits) {
  const DeferredSignals deferred_signals;
  LockSet lock(repository.get_directory());
  lock.acquire(repository.get_index_path());
  auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  index.verify_checksum();
  const IndexEdits edits = choose_edits(index);
  if (apply_edits(index, edits)) {
    index.format.invalidate_untracked_cache(index.algorithm);
  }
  const WorkingDirectory tree(repository);
  for (const auto& [path, entry] : edits) {
    if (entry) {
      check_no_name_collision(index, path);
    }
  }
  clear_racy_stat_data(tree, tree.get_checkin_attributes(index), index);
  index.configure_format(repository.get_config());
  index.replace_file(repository.get_directory(), repository.get_index_path());
}

void clear_all_stat_data(LocalRepository& repository) {
  const DeferredSignals deferred_signals;
  LockSet lock(repository.get_directory());
  lock.acquire(repository.get_index_path());
  EncodedIndex index;
  try {
    index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
    index.verify_checksum();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;
    }
    return;
  }
  if (index.records.empty()) {
    return;
  }
  std::pmr::memory_resource& memory = index.add_memory();
  for (IndexRecord& record : index.records) {
    record = IndexRecord::create(record.decode(), memory);
    record.set_stat({});
  }
  index.format.file_monitor_token.clear();
  index.configure_format(repository.get_config());
  index.replace_file(repository.get_directory(), repository.get_index_path());
}

void check_outside_sparse_directories(const EncodedIndex& index, std::string_view path) {
  for (auto prefix = get_parent_prefix(path); !prefix.empty(); prefix = get_parent_prefix(prefix)) {
    if (index.find(prefix) != nullptr) {
      throw Error(ErrorCode::conflict, "{} is outside the profile; run 'weir profile add -d {}'",
                  quote_text(path), escape_text(strip_trailing_slash(get_parent_prefix(path))));
    }
  }
}

}  // namespace weir::client
