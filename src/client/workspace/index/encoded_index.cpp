#include "client/workspace/index/encoded_index.h"

#include <algorithm>

#include "client/workspace/index/file_monitor_extension.h"
#include "client/workspace/index/index_layout.h"
#include "git/hasher.h"
#include "platform/huge_pages.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kSplitIndexAdvice =
    "; turn core.splitIndex off and run 'git update-index --no-split-index'";

using namespace index_layout;

constexpr std::string_view kFormatName = "Git index";

void read_records(Decoder& decoder, std::optional<FileTime> mtime, EncodedIndex& index) {
  const auto record_count = decoder.read_fixed<uint32_t>();
  index.records.reserve(
      std::min<size_t>(record_count, index.file.size() / git::get_hash_size(index.algorithm)));
  advise_huge_pages(index.records.data(), index.records.capacity() * sizeof(IndexRecord));
  std::pmr::memory_resource& memory = index.add_memory();
  std::string_view previous_path;
  for (uint32_t position = 0; position < record_count; ++position) {
    IndexRecord& record = index.records.emplace_back(
        index.format.compresses_paths
            ? IndexRecord::read_compressed(decoder, index.algorithm, previous_path, memory)
            : IndexRecord::read(decoder, index.algorithm));
    // The entries of a split index may have no path.
    if (record.get_path().empty()) {
      throw Error(ErrorCode::invalid_input, "the Git index is split{}", kSplitIndexAdvice);
    }
    // Git 2.39 can repeat an entry of a sparse index in place of all later ones.
    const int order = record.get_path().compare(previous_path);
    if (order < 0 || (order == 0 && !record.is_unmerged())) {
      decoder.fail(
          fmt::format("entry {} is repeated or out of order; remove the index and run 'git reset'",
                      quote_text(record.get_path())));
    }
    previous_path = record.get_path();
    if (mtime) {
      record.compare_with_index_time(*mtime);
    }
  }
}

void read_file_monitor_extension(ByteView content, EncodedIndex& index) {
  const auto state = decode_file_monitor_extension(content, index.records.size());
  if (!state || state->token.empty()) {
    // It follows the untracked cache, which is current only up to the token that is dropped here.
    index.format.invalidate_untracked_cache(index.algorithm);
    return;
  }
  index.format.file_monitor_token = state->token;
  for (size_t position = 0; position < index.records.size(); ++position) {
    if (!state->is_dirty[position]) {
      index.records[position].mark_monitored();
    }
  }
}

void read_extension(Decoder& decoder, EncodedIndex& index) {
  const ByteView name = decoder.read_raw(kCacheTreeExtension.size());
  const ByteView content = decoder.read_raw(decoder.read_fixed<uint32_t>());
  const bool is_optional = name.front() >= 'A' && name.front() <= 'Z';
  if (name == kCacheTreeExtension) {
    Decoder tree_decoder(content, kFormatName, ErrorCode::corruption);
    index.cache_tree = CacheTree::decode(tree_decoder, index.algorithm);
  } else if (name == kResolveUndoExtension) {
    index.format.resolve_undo = content;
  } else if (name == kUntrackedCacheExtension) {
    index.format.untracked_cache = content;
  } else if (name == kFileMonitorExtension) {
    read_file_monitor_extension(content, index);
  } else if (!is_optional && name != kSparseExtension) {
    throw Error(ErrorCode::invalid_input, "the Git index needs the unsupported extension {}{}",
                quote_text(name), name == kSplitExtension ? kSplitIndexAdvice : "");
  }
}

}  // namespace

void IndexFormat::invalidate_untracked_cache(git::HashAlgorithm algorithm) {
  // The stat data of two exclude files, and flags.
  constexpr size_t kFixedFieldBytes = 2 * sizeof(StatData) + sizeof(uint32_t);
  if (untracked_cache.empty()) {
    return;
  }
  Decoder decoder(untracked_cache, kFormatName, ErrorCode::corruption);
  decoder.read_raw(read_offset_varint(decoder));  // The location of the working tree.
  decoder.read_raw(kFixedFieldBytes + 2 * git::get_hash_size(algorithm));
  decoder.read_raw(decoder.get_remaining().find('\0'));  // The name ".gitignore".
  untracked_cache.resize(untracked_cache.size() - decoder.get_remaining().size());
  untracked_cache.append(2, '\0');  // The end of that name, and a directory count of zero.
}

EncodedIndex EncodedIndex::parse(ByteView file, git::HashAlgorithm algorithm,
                                 std::optional<FileTime> mtime) {
  EncodedIndex index{.algorithm = algorithm, .file = file};
  const size_t body_size = file.size() - std::min(file.size(), git::get_hash_size(algorithm));
  Decoder decoder(file.substr(0, body_size), kFormatName, ErrorCode::corruption);
  const ByteView signature = decoder.read_raw(kSignature.size());
  const auto version = decoder.read_fixed<uint32_t>();
  if (signature != kSignature || version < kPlainVersion || version > kPathCompressionVersion) {
    decoder.fail(fmt::format("signature {} with version {} is not supported", quote_text(signature),
                             version));
  }
  index.format.compresses_paths = version == kPathCompressionVersion;
  index.format.omits_checksum = git::ObjectId(algorithm, file.data() + body_size).is_zero();
  read_records(decoder, mtime, index);
  while (!decoder.is_at_end()) {
    read_extension(decoder, index);
  }
  return index;
}

EncodedIndex EncodedIndex::read(const Path& path, git::HashAlgorithm algorithm) {
  const std::optional<File> file = File::open_if_exists(path, OpenMode::read);
  if (!file) {
    return {.algorithm = algorithm};
  }
  const FileTime modification_time = get_file_status(*file).modification_time;
  // Git replaces the file and never truncates it, so the mapping stays valid.
  const auto mapping = std::make_shared<MappedFile>(MappedFile::load_replaceable(*file));
  EncodedIndex index = parse(mapping->get_data(), algorithm, modification_time);
  index.storage.push_back(mapping);
  return index;
}

void EncodedIndex::verify_checksum() const {
  if (file.empty()) {
    return;
  }
  const ByteView body = file.substr(0, file.size() - git::get_hash_size(algorithm));
  const git::ObjectId checksum(algorithm, file.data() + body.size());
  if (!checksum.is_zero() && checksum != git::hash_bytes(algorithm, body)) {
    throw Error(ErrorCode::corruption,
                "the Git index does not match its checksum; remove it and run 'git reset'");
  }
}

const IndexRecord* EncodedIndex::find(std::string_view path) const {
  const auto record = std::ranges::lower_bound(records, path, {}, &IndexRecord::get_path);
  return record != records.end() && record->get_path() == path ? &*record : nullptr;
}

std::vector<std::string> EncodedIndex::list_unmerged_paths() const {
  std::vector<std::string> paths;
  for (const IndexRecord& record : records) {
    if (record.is_unmerged() && (paths.empty() || paths.back() != record.get_path())) {
      paths.emplace_back(record.get_path());
    }
  }
  return paths;
}

std::vector<std::string> EncodedIndex::list_gitlink_paths() const {
  std::vector<std::string> paths;
  for (const IndexRecord& record : records) {
    if (record.get_mode() == git::kModeGitlink) {
      paths.emplace_back(record.get_path());
    }
  }
  return paths;
}

std::pmr::memory_resource& EncodedIndex::add_memory() {
  const auto memory = std::make_shared<std::pmr::monotonic_buffer_resource>();
  storage.push_back(memory);
  return *memory;
}

std::span<const IndexRecord> find_records_below(std::span<const IndexRecord> records,
                                                std::string_view prefix) {
  const auto begin = std::ranges::lower_bound(records, prefix, {}, &IndexRecord::get_path);
  const auto end = std::partition_point(begin, records.end(), [&](const IndexRecord& record) {
    return record.get_path().starts_with(prefix);
  });
  return {begin, end};
}

}  // namespace weir::client
