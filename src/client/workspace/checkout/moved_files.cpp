#include "client/workspace/checkout/moved_files.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "client/store/object_store.h"
#include "client/store/paths.h"

namespace weir::client {
namespace {

// A whole blob has about as many bytes as this many deltas.
constexpr size_t kDeltasPerWholeBlob = 8;

std::string_view strip_extension(std::string_view path) {
  const size_t dot = get_base_name(path).rfind('.');
  return dot == std::string_view::npos || dot == 0
             ? path
             : path.substr(0, get_parent_prefix(path).size() + dot);
}

bool is_reversed_less(std::string_view left, std::string_view right) {
  return std::ranges::lexicographical_compare(std::views::reverse(left),
                                              std::views::reverse(right));
}

size_t get_common_suffix_size(std::string_view left, std::string_view right) {
  return std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first -
         left.rbegin();
}

class RemovedFiles {
 public:
  explicit RemovedFiles(std::span<const FileChange> changes) {
    for (const FileChange& change : changes) {
      if (change.is_removal() && change.old_record &&
          change.old_record->get_mode() != git::kModeGitlink) {
        files_.push_back(&change);
        files_by_stem_.emplace(strip_extension(change.get_path()), &change);
      }
    }
    std::ranges::sort(files_, is_reversed_less, &FileChange::get_path);
  }

  bool is_empty() const { return files_.empty(); }

  // Returns null if no removed file resembles `path`.
  const FileChange* find_source(std::string_view path) const {
    if (const auto match = files_by_stem_.find(strip_extension(path));
        match != files_by_stem_.end()) {
      return match->second;
    }
    // The longest common suffix is that of a neighbour in the order of reversed paths.
    const auto next =
        std::ranges::lower_bound(files_, path, is_reversed_less, &FileChange::get_path);
    const std::span neighbours(next == files_.begin() ? next : next - 1,
                               next == files_.end() ? next : next + 1);
    const FileChange* nearest = std::ranges::max(neighbours, {}, [&](const FileChange* file) {
      return get_common_suffix_size(file->get_path(), path);
    });
    return get_base_name(nearest->get_path()) == get_base_name(path) ? nearest : nullptr;
  }

 private:
  std::vector<const FileChange*> files_;
  absl::flat_hash_map<std::string_view, const FileChange*> files_by_stem_;
};

}  // namespace

void assign_move_bases(const ObjectStore& store, std::span<const FileChange> changes,
                       std::span<FileChange* const> absent, BlobRequest& request) {
  const auto is_added = [](const FileChange& change) {
    return change.writes_blob() && !change.old_record;
  };
  const RemovedFiles removed(changes);
  if (removed.is_empty()) {
    return;
  }
  // An added file whose blob is already stored was moved without an edit.
  size_t move_count = std::ranges::count_if(changes, is_added);
  for (size_t index = 0; index < absent.size(); ++index) {
    if (!is_added(*absent[index])) {
      continue;
    }
    const FileChange* source = removed.find_source(absent[index]->get_path());
    if (source != nullptr && store.contains(source->old_record->get_id())) {
      request.blobs[index].base_id = source->old_record->get_id();
    } else {
      --move_count;
    }
  }
  request.has_many_moves = move_count * kDeltasPerWholeBlob >= absent.size();
}

}  // namespace weir::client
