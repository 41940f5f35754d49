#include "client/virtual/git/index_extensions.h"

#include <algorithm>

#include "client/workspace/index/file_monitor_extension.h"
#include "client/workspace/index/index_record.h"
#include "git/hasher.h"

namespace weir::client {
namespace {

// DIR_SHOW_OTHER_DIRECTORIES and DIR_HIDE_EMPTY_DIRECTORIES, the flags of a plain `git status`.
constexpr uint32_t kNormalListingFlags = 6;

// Git hashes the rules after it has appended a line feed.
git::ObjectId hash_rules(git::HashAlgorithm algorithm, const std::optional<Bytes>& rules) {
  return rules ? git::hash_object(algorithm, git::ObjectType::blob,
                                  rules->empty() ? "" : *rules + '\n')
               : git::ObjectId(algorithm);
}

// The directories in preorder.
struct DirectoryColumns {
  Bytes blocks;
  std::vector<bool> is_clean;
  std::vector<bool> has_ignore_file;
  Bytes ignore_files;

  void add_directory(UntrackedDirectory& directory) {
    Encoder encoder(blocks);
    write_offset_varint(encoder, 0);  // The number of untracked files.
    write_offset_varint(encoder, directory.children.size());
    blocks.append(directory.name).push_back('\0');
    is_clean.push_back(directory.is_clean);
    has_ignore_file.push_back(!directory.ignore_file.is_zero());
    if (has_ignore_file.back()) {
      ignore_files += directory.ignore_file.get_bytes();
    }
    std::ranges::sort(directory.children, {}, &UntrackedDirectory::name);
    for (UntrackedDirectory& child : directory.children) {
      add_directory(child);
    }
  }
};

}  // namespace

Bytes encode_untracked_cache_extension(git::HashAlgorithm algorithm,
                                       const UntrackedCacheScope& scope, UntrackedDirectory root) {
  DirectoryColumns columns;
  columns.add_directory(root);
  const std::string location = fmt::format("Location {}, system Linux", scope.work_tree) + '\0';
  Bytes output;
  Encoder encoder(output);
  write_offset_varint(encoder, location.size());
  output += location;
  output.append(2 * sizeof(StatData), '\0');
  encoder.write_fixed(scope.lists_all_files ? 0 : kNormalListingFlags);
  output += hash_rules(algorithm, scope.repository_ignore_rules).get_bytes();
  output += hash_rules(algorithm, scope.user_ignore_rules).get_bytes();
  output.append(".gitignore").push_back('\0');
  write_offset_varint(encoder, columns.is_clean.size());
  output += columns.blocks + encode_bitmap(columns.is_clean) + encode_bitmap({}) +
            encode_bitmap(columns.has_ignore_file);
  // Zero stat data matches no directory, so Git lists each one again unless the fsmonitor hook
  // reports it as unchanged.
  output.append(std::ranges::count(columns.is_clean, true) * sizeof(StatData), '\0');
  return output + columns.ignore_files + '\0';
}

}  // namespace weir::client
