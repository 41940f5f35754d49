#include "git/tree.h"

#include <algorithm>
#include <charconv>

#include "git/hasher.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

constexpr uint32_t kModeTypeMask = 0170000;
constexpr uint32_t kModeOwnerExecute = 0000100;

[[noreturn]] void throw_malformed(std::string_view cause) {
  throw Error(ErrorCode::invalid_input, "malformed tree: {}", cause);
}

uint32_t get_canonical_mode(uint32_t mode) {
  const uint32_t type_bits = mode & kModeTypeMask;
  if (type_bits == (kModeFile & kModeTypeMask)) {
    return (mode & kModeOwnerExecute) != 0 ? kModeExecutable : kModeFile;
  }
  return type_bits == kModeTree || type_bits == kModeSymlink ? type_bits : kModeGitlink;
}

// Removes the mode and the space after it from `remaining`.
uint32_t take_mode(ByteView& remaining) {
  constexpr ByteView kFileModeText = "100644 ";
  if (remaining.starts_with(kFileModeText)) {
    remaining.remove_prefix(kFileModeText.size());
    return kModeFile;
  }
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(remaining.begin(), remaining.end(), mode, 8);
  if (error != std::errc() || end == remaining.end() || *end != ' ') {
    throw_malformed("an entry has no octal mode");
  }
  remaining = ByteView(end + 1, remaining.end());
  return get_canonical_mode(mode);
}

uint8_t get_sort_byte(const TreeEntry& entry, size_t index) {
  if (index < entry.name.size()) {
    return entry.name[index];
  }
  return entry.is_tree() ? '/' : '\0';
}

}  // namespace

void check_tree_depth(size_t depth) {
  if (depth > kMaxTreeDepth) {
    throw Error(ErrorCode::limit_exceeded, "the tree is more than {} directories deep",
                kMaxTreeDepth);
  }
}

void check_directory_path(std::string_view path) {
  if (path.size() > kMaxDirectoryPathBytes) {
    throw Error(ErrorCode::limit_exceeded, "the path of directory {} is longer than {} bytes",
                quote_text(path), kMaxDirectoryPathBytes);
  }
}

TreeEntry take_tree_entry(HashAlgorithm algorithm, ByteView& remaining) {
  const uint32_t mode = take_mode(remaining);
  const size_t name_size = remaining.find('\0');
  const size_t hash_size = get_hash_size(algorithm);
  if (name_size == ByteView::npos || remaining.size() - name_size <= hash_size) {
    throw_malformed("the last entry is truncated");
  }
  if (name_size == 0) {
    throw_malformed("an entry has an empty name");
  }
  const char* name = remaining.data();
  remaining.remove_prefix(name_size + 1 + hash_size);
  return {mode, {name, name_size}, {algorithm, name + name_size + 1}};
}

std::optional<TreeEntry> TreeView::find(std::string_view name) const {
  for (const TreeEntry& entry : *this) {
    if (entry.name == name) {
      return entry;
    }
  }
  return std::nullopt;
}

std::strong_ordering compare_tree_entries(const TreeEntry& left, const TreeEntry& right) {
  const size_t common_size = std::min(left.name.size(), right.name.size());
  const int order = std::memcmp(left.name.data(), right.name.data(), common_size);
  if (order != 0) {
    return order <=> 0;
  }
  return get_sort_byte(left, common_size) <=> get_sort_byte(right, common_size);
}

void append_tree_entry(Bytes& content, const TreeEntry& entry) {
  std::array<char, 12> digits{};
  content.append(digits.data(), std::to_chars(digits.begin(), digits.end(), entry.mode, 8).ptr);
  content.push_back(' ');
  content.append(entry.name);
  content.push_back('\0');
  content.append(entry.id.get_bytes());
}

Bytes build_tree(std::vector<TreeEntry> entries) {
  std::ranges::sort(entries, [](const TreeEntry& left, const TreeEntry& right) {
    return compare_tree_entries(left, right) < 0;
  });
  Bytes content;
  for (const TreeEntry& entry : entries) {
    append_tree_entry(content, entry);
  }
  return content;
}

ObjectId get_empty_tree_id(HashAlgorithm algorithm) {
  static const ObjectId kSha1Id = hash_object(HashAlgorithm::sha1, ObjectType::tree, "");
  static const ObjectId kSha256Id = hash_object(HashAlgorithm::sha256, ObjectType::tree, "");
  return algorithm == HashAlgorithm::sha1 ? kSha1Id : kSha256Id;
}

}  // namespace weir::git
