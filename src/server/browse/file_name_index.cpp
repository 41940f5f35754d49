#include "server/browse/file_name_index.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include <atomic>
#include <cstring>

#include "server/browse/listings.h"
#include "util/cancellation_check.h"
#include "util/text.h"

namespace weir::server {
namespace {

// A larger block makes a search faster, and a change of one of its files dearer.
constexpr uint64_t kMaxBlockBytes = 64 * kKibibyte;
// A few trees that list each other many times can hold any number of files. So a page ends after
// kMaxScannedBytes of blocks, and a request fails after kMaxReadBytes of trees.
constexpr uint64_t kMaxScannedBytes = 256 * kMebibyte;
constexpr uint64_t kMaxReadBytes = 2 * kGibibyte;
// Subtrees of a directory above kMaxParallelDepth are built on all cores, this many at a time.
constexpr size_t kParallelSubtreeCount = 64;
constexpr size_t kMaxParallelDepth = 5;

std::string fold_case(std::string_view text) {
  std::string result(text);
  absl::AsciiStrToLower(&result);
  return result;
}

// std::string::find() compares at each occurrence of the first byte, which is slow for a letter.
size_t find_text(std::string_view text, std::string_view part, size_t offset) {
  const void* match =
      ::memmem(text.data() + offset, text.size() - offset, part.data(), part.size());
  return match == nullptr ? text.size() : static_cast<const char*>(match) - text.data();
}

}  // namespace

void FileNameIndex::NameBlock::append_block(std::string_view path, const NameBlock& block) {
  for (const NamedTree& directory : block.directories) {
    directories.push_back({fmt::format("{}{}", path, directory.path), directory.id,
                           folded_file_names.size() + directory.names_end});
  }
  folded_file_names += block.folded_file_names;
  size_bytes += block.size_bytes + (path.size() * block.directories.size());
}

class FileNameIndex::BlockLoader {
 public:
  BlockLoader(FileNameIndex& index, const git::ObjectSource& objects)
      : cache_(index.cache_), objects_(objects) {}

  std::shared_ptr<const NameBlock> load_block(const git::ObjectId& tree, size_t depth) {
    std::shared_ptr<const NameBlock> block = cache_.find(tree);
    if (!block) {
      block = tbb::this_task_arena::isolate([&] { return build_block(tree, depth); });
      cache_.insert(tree, block, block->size_bytes);
    }
    return block;
  }

 private:
  using BlockMap = absl::flat_hash_map<git::ObjectId, std::shared_ptr<const NameBlock>>;

  // Returns the blocks of the first few of `subtrees`, which is not empty. It does not cache them.
  BlockMap load_next_children(std::span<const NamedTree> subtrees, size_t depth) {
    const size_t max_count = depth <= kMaxParallelDepth ? kParallelSubtreeCount : 1;
    BlockMap children;
    for (const NamedTree& subtree : subtrees.first(std::min(subtrees.size(), max_count))) {
      children[subtree.id] = cache_.find(subtree.id);
    }
    const auto build_child = [&](BlockMap::value_type& child) {
      child.second = child.second ? child.second : build_block(child.first, depth);
    };
    if (children.size() == 1) {
      build_child(*children.begin());
    } else {
      // An exception in an outer loop would otherwise end this one silently, with null blocks.
      tbb::task_group_context context(tbb::task_group_context::isolated);
      tbb::parallel_for_each(children, build_child, context);
    }
    return children;
  }

  // Caches the blocks of `other_subtrees` in the result, and not the result itself.
  std::shared_ptr<const NameBlock> build_block(const git::ObjectId& tree, size_t depth) {
    git::check_tree_depth(depth);
    auto root = std::make_shared<NameBlock>(read_directory(tree));
    auto whole = std::make_shared<NameBlock>();
    whole->append_block("", *root);
    // The children that are in `whole`. They are cached only if that becomes too large.
    std::vector<std::pair<git::ObjectId, std::shared_ptr<const NameBlock>>> merged_children;
    BlockMap children;
    for (size_t index = 0; index < root->other_subtrees.size(); ++index) {
      const NamedTree& subtree = root->other_subtrees[index];
      if (!children.contains(subtree.id)) {
        children = load_next_children(std::span(root->other_subtrees).subspan(index), depth + 1);
      }
      const std::shared_ptr<const NameBlock> child = children.at(subtree.id);
      merged_children.emplace_back(subtree.id, child);
      if (whole && child->other_subtrees.empty() &&
          whole->size_bytes + child->size_bytes <= kMaxBlockBytes) {
        whole->append_block(subtree.path, *child);
        continue;
      }
      whole.reset();
      for (const auto& [id, block] : std::exchange(merged_children, {})) {
        cache_.insert(id, block, block->size_bytes);
      }
    }
    NameBlock& result = whole ? *whole : *root;
    result.folded_file_names.shrink_to_fit();
    result.directories.shrink_to_fit();
    return whole ? whole : root;
  }

  NameBlock read_directory(const git::ObjectId& tree) {
    CancellationCheck::throw_if_cancelled();
    const Bytes content = objects_.read(tree, git::ObjectType::tree);
    read_bytes_ += content.size();
    if (read_bytes_ > kMaxReadBytes) {
      throw Error(ErrorCode::limit_exceeded, "the search has read more than {} of trees",
                  format_byte_count(kMaxReadBytes));
    }
    NameBlock block{.size_bytes = sizeof(NamedTree)};
    for (const git::TreeEntry& entry : git::TreeView(objects_.get_algorithm(), content)) {
      block.size_bytes += entry.name.size() + 1;
      if (entry.is_tree()) {
        block.size_bytes += sizeof(NamedTree);
        block.other_subtrees.push_back({fmt::format("{}/", entry.name), entry.id});
      } else if (entry.is_blob()) {
        block.folded_file_names.append(entry.name).push_back('\0');
      }
    }
    absl::AsciiStrToLower(&block.folded_file_names);
    block.directories.push_back({"", tree, block.folded_file_names.size()});
    return block;
  }

  LruCache<git::ObjectId, NameBlock>& cache_;
  const git::ObjectSource& objects_;
  std::atomic<uint64_t> read_bytes_ = 0;
};

// A cursor is a directory's path with its final slash, a NUL, and a file's name. So cursors compare
// in the order of the search.
class FileNameIndex::Search {
 public:
  Search(FileNameIndex& index, const RevisionReader& revision, std::string_view query,
         const PageRequest& page)
      : loader_(index, revision.get_objects()),
        revision_(revision),
        name_part_(fold_case(query.substr(query.rfind('/') + 1))),
        directory_part_(fold_case(query.substr(0, query.size() - name_part_.size()))),
        cursor_(page.cursor),
        builder_(page) {
    if (!directory_part_.empty()) {
      directory_part_.pop_back();  // The slash.
    }
  }

  nlohmann::json collect_page() {
    visit_subtree(revision_.get_tree(), 0);
    return builder_.take_page(revision_);
  }

 private:
  void visit_subtree(const git::ObjectId& tree, size_t depth) {
    git::check_tree_depth(depth);
    git::check_directory_path(path_);
    if (path_ < cursor_ && !cursor_.starts_with(path_)) {
      return;
    }
    if (scanned_bytes_ >= kMaxScannedBytes && path_ > cursor_) {
      builder_.end_page(path_);
      return;
    }
    const std::shared_ptr<const NameBlock> block = loader_.load_block(tree, depth);
    scanned_bytes_ += block->size_bytes + (path_.size() * block->directories.size());
    search_block(*block);
    const size_t path_size = path_.size();
    for (const NamedTree& subtree : block->other_subtrees) {
      if (builder_.is_full()) {
        break;
      }
      path_ += subtree.path;
      visit_subtree(subtree.id, depth + 1);
      path_.resize(path_size);
    }
  }

  void search_block(const NameBlock& block) {
    const std::string_view names = block.folded_file_names;
    size_t offset = find_text(names, name_part_, 0);
    while (offset < names.size() && !builder_.is_full()) {
      const NamedTree& directory =
          *std::ranges::upper_bound(block.directories, offset, {}, &NamedTree::names_end);
      const std::string path = path_ + directory.path;
      if (path + '\1' > cursor_ && fold_case(path).find(directory_part_) != std::string::npos) {
        add_matching_files(path, directory.id);
      }
      offset = find_text(names, name_part_, directory.names_end);
    }
  }

  void add_matching_files(const std::string& directory_path, const git::ObjectId& tree) {
    const git::ObjectSource& objects = revision_.get_objects();
    const Bytes content = objects.read(tree, git::ObjectType::tree);
    for (const git::TreeEntry& entry : git::TreeView(objects.get_algorithm(), content)) {
      if (!entry.is_blob() || fold_case(entry.name).find(name_part_) == std::string::npos) {
        continue;
      }
      const std::string key = fmt::format("{}{}{}", directory_path, '\0', entry.name);
      if (key >= cursor_ && builder_.reserve_item(key, key.size())) {
        nlohmann::json item = describe_entry(revision_, &entry);
        item["path"] = fmt::format("{}{}", directory_path, entry.name);
        builder_.add_item(std::move(item));
      }
    }
  }

  BlockLoader loader_;
  const RevisionReader& revision_;
  const std::string name_part_;
  std::string directory_part_;
  const Bytes cursor_;
  PageBuilder builder_;
  std::string path_;  // Of the current subtree, with a final slash unless it is the root.
  uint64_t scanned_bytes_ = 0;
};

nlohmann::json FileNameIndex::list_file_page(const RevisionReader& revision, std::string_view query,
                                             const PageRequest& page) {
  if (query.find('\0') != std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "query contains a NUL");
  }
  return Search(*this, revision, query, page).collect_page();
}

}  // namespace weir::server
