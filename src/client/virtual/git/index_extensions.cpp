#include "client/virtual/git/index_extensions.h"

#include <algorithm>

#include "client/workspace/index/index_record.h"
#include "git/hasher.h"

namespace weir::client {
namespace {

constexpr uint32_t kFileMonitorVersion = 2;
// DIR_SHOW_OTHER_DIRECTORIES and DIR_HIDE_EMPTY_DIRECTORIES, the flags of a plain `git status`.
constexpr uint32_t kNormalListingFlags = 6;
constexpr size_t kWordBits = 64;
constexpr int kLiteralCountShift = 33;

// Git's EWAH bitmap, as one marker word and the words up to the last set bit.
Bytes encode_bitmap(const std::vector<bool>& bits) {
  const size_t bit_count = bits.rend() - std::find(bits.rbegin(), bits.rend(), true);
  std::vector<uint64_t> words((bit_count + kWordBits - 1) / kWordBits);
  for (size_t index = 0; index < bit_count; ++index) {
    words[index / kWordBits] |= static_cast<uint64_t>(bits[index]) << index % kWordBits;
  }
  Bytes output;
  Encoder encoder(output);
  encoder.write_fixed<uint32_t>(bit_count);
  encoder.write_fixed<uint32_t>(words.size() + 1);
  encoder.write_fixed<uint64_t>(words.size() << kLiteralCountShift);
  for (const uint64_t word : words) {
    encoder.write_fixed(word);
  }
  encoder.write_fixed<uint32_t>(0);  // The index of the last marker word.
  return output;
}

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

Bytes encode_file_monitor_extension(std::string_view token, const std::vector<bool>& is_dirty) {
  const Bytes bitmap = encode_bitmap(is_dirty);
  Bytes output;
  Encoder encoder(output);
  encoder.write_fixed(kFileMonitorVersion);
  output.append(token).push_back('\0');
  encoder.write_fixed<uint32_t>(bitmap.size());
  return output + bitmap;
}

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
