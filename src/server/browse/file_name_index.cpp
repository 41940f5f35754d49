#include "server/browse/file_name_index.h"

#include <absl/strings/ascii.h>

#include "server/browse/listings.h"
#include "util/cancellation_check.h"

namespace weir::server {
namespace {

// A page ends after this many bytes of names and paths. A few trees that list each other many times
// can hold any number of files.
constexpr uint64_t kMaxScannedBytes = 256 * kMebibyte;
constexpr uint64_t kDirectoryCostBytes = 256;

std::string fold_case(std::string_view text) {
  std::string result(text);
  absl::AsciiStrToLower(&result);
  return result;
}

}  // namespace

// A cursor is a directory's path with its final slash, a NUL, and a file's name. So cursors compare
// in the order of the search.
class FileNameIndex::Search {
 public:
  Search(FileNameIndex& index, const RevisionReader& revision, std::string_view query,
         const PageRequest& page)
      : index_(index),
        revision_(revision),
        name_part_(fold_case(query.substr(query.rfind('/') + 1))),
        directory_part_(fold_case(
            query.substr(0, query.find('/') == std::string_view::npos ? 0 : query.rfind('/')))),
        cursor_(page.cursor),
        builder_(page) {}

  nlohmann::json collect_page() {
    visit_directory(revision_.get_tree(), 0);
    return builder_.take_page(revision_);
  }

 private:
  void visit_directory(const git::ObjectId& tree, size_t depth) {
    git::check_tree_depth(depth);
    git::check_directory_path(path_);
    if (path_ < cursor_ && !cursor_.starts_with(path_)) {
      return;
    }
    if (scanned_bytes_ >= kMaxScannedBytes && path_ > cursor_) {
      builder_.end_page(path_);
      return;
    }
    const auto names = index_.load_names(revision_.get_objects(), tree);
    scanned_bytes_ += names->folded_file_names.size() + path_.size() + kDirectoryCostBytes;
    if (names->folded_file_names.find(name_part_) != Bytes::npos &&
        fold_case(path_).find(directory_part_) != std::string::npos) {
      add_matching_files(tree);
    }
    const size_t path_size = path_.size();
    for (const auto& [name, id] : names->subdirectories) {
      if (builder_.is_full()) {
        break;
      }
      path_ += name;
      visit_directory(id, depth + 1);
      path_.resize(path_size);
    }
  }

  void add_matching_files(const git::ObjectId& tree) {
    const git::ObjectSource& objects = revision_.get_objects();
    const Bytes content = objects.read(tree, git::ObjectType::tree);
    for (const git::TreeEntry& entry : git::TreeView(objects.get_algorithm(), content)) {
      if (!entry.is_blob() || fold_case(entry.name).find(name_part_) == std::string::npos) {
        continue;
      }
      const std::string key = fmt::format("{}{}{}", path_, '\0', entry.name);
      if (key >= cursor_ && builder_.reserve_item(key, key.size())) {
        nlohmann::json item = describe_entry(revision_, &entry);
        item["path"] = fmt::format("{}{}", path_, entry.name);
        builder_.add_item(std::move(item));
      }
    }
  }

  FileNameIndex& index_;
  const RevisionReader& revision_;
  const std::string name_part_;
  const std::string directory_part_;
  const Bytes cursor_;
  PageBuilder builder_;
  std::string path_;  // Of the current directory, with a final slash unless it is the root.
  uint64_t scanned_bytes_ = 0;
};

nlohmann::json FileNameIndex::list_file_page(const RevisionReader& revision, std::string_view query,
                                             const PageRequest& page) {
  if (query.find('\0') != std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "query contains a NUL");
  }
  return Search(*this, revision, query, page).collect_page();
}

std::shared_ptr<const FileNameIndex::DirectoryNames> FileNameIndex::load_names(
    const git::ObjectSource& objects, const git::ObjectId& tree) {
  if (auto cached_names = cache_.find(tree)) {
    return cached_names;
  }
  CancellationCheck::throw_if_cancelled();
  auto names = std::make_shared<DirectoryNames>();
  uint64_t cost_bytes = 0;
  const Bytes content = objects.read(tree, git::ObjectType::tree);
  for (const git::TreeEntry& entry : git::TreeView(objects.get_algorithm(), content)) {
    cost_bytes += entry.name.size() + 1;
    if (entry.is_tree()) {
      cost_bytes += sizeof(std::string) + sizeof(git::ObjectId);
      names->subdirectories.emplace_back(fmt::format("{}/", entry.name), entry.id);
    } else if (entry.is_blob()) {
      names->folded_file_names.append(entry.name).push_back('\0');
    }
  }
  absl::AsciiStrToLower(&names->folded_file_names);
  names->folded_file_names.shrink_to_fit();
  names->subdirectories.shrink_to_fit();
  cache_.insert(tree, names, cost_bytes);
  return names;
}

}  // namespace weir::server
