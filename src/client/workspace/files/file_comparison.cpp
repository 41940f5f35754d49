#include "client/workspace/files/file_comparison.h"

#include "client/workspace/files/batches.h"
#include "git/hasher.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kReadBytes = 256 * kKibibyte;

bool is_blob_with_id(ByteView content, const git::ObjectId& id) {
  return git::hash_object(id.get_algorithm(), git::ObjectType::blob, content) == id;
}

// Hashes the first `size` bytes. A file that has become shorter gives another hash.
git::ObjectId hash_file(const File& file, uint64_t size, git::Hasher hasher) {
  Bytes buffer;
  for (uint64_t offset = 0; offset < size; offset += kReadBytes) {
    hasher.write(
        read_file_range(file, offset, std::min<uint64_t>(kReadBytes, size - offset), buffer));
  }
  return hasher.finish();
}

bool has_no_builtin_conversion(const File& file, const Conversion& conversion) {
  if (conversion.expands_ident || !conversion.encoding.empty()) {
    return false;
  }
  Bytes buffer;
  return conversion.text == TextDetection::never ||
         (conversion.text == TextDetection::automatic &&
          read_file_range(file, 0, kReadBytes, buffer).find('\0') != Bytes::npos);
}

}  // namespace

bool FileComparator::has_content(const DiskEntry& entry, const git::ObjectId& id) const {
  if (entry.status.is_link()) {
    return is_blob_with_id(entry.directory.read_link(entry.name), id);
  }
  const std::optional<File> file = entry.status.is_regular_file()
                                       ? entry.directory.open_file(entry.name, OpenMode::read)
                                       : std::nullopt;
  if (!file) {
    return false;
  }
  const Conversion conversion = attributes_.get_conversion(entry.path);
  const auto size = entry.status.size;
  const bool needs_conversion = match_ == ContentMatch::exact && conversion.may_change_blob() &&
                                !has_no_builtin_conversion(*file, conversion);
  if (!needs_conversion &&
      hash_file(*file, size, {id.get_algorithm(), git::ObjectType::blob, size}) == id) {
    return true;
  }
  if (tree_.filters.has_clean_command(conversion.filter_driver)) {
    return id == (entry.storage_path.empty()
                      ? tree_.filters.hash_file(entry.path)
                      : tree_.filters.hash_file_as(entry.storage_path, entry.path));
  }
  return has_converted_content(*file, size, id, conversion);
}

bool FileComparator::has_version(const DiskEntry& entry, const IndexRecord& record) const {
  return tree_.matches_mode(record.get_mode(), entry.status) &&
         (record.get_mode() == git::kModeGitlink || has_content(entry, record.get_id()));
}

bool FileComparator::is_unmodified(const DiskEntry& entry, const IndexRecord& record) const {
  return record.matches(entry.status) ? tree_.matches_mode(record.get_mode(), entry.status)
                                      : has_version(entry, record);
}

bool FileComparator::has_converted_content(const File& file, uint64_t size, const git::ObjectId& id,
                                           const Conversion& conversion) const {
  // A conversion may not be reversible, as for a blob with mixed line endings.
  if (conversion.may_change_blob() && tree_.objects.contains(id)) {
    git::Hasher expected(id.get_algorithm());
    write_converted_blob(tree_.objects, id, conversion, expected);
    const bool is_equal =
        expected.finish() == hash_file(file, size, git::Hasher(id.get_algorithm()));
    if (is_equal || match_ == ContentMatch::exact) {
      return is_equal;
    }
  }
  if ((match_ == ContentMatch::exact && !conversion.may_change_blob()) ||
      has_no_builtin_conversion(file, conversion)) {
    return false;
  }
  Bytes buffer;
  const ByteView content = read_file_range(file, 0, size, buffer);
  const auto is_source = [&](ByteView blob) {
    return is_blob_with_id(blob, id) &&
           (match_ == ContentMatch::equivalent ||
            git::convert_to_file(conversion, id, blob).value_or(Bytes(blob)) == content);
  };
  const std::optional<Bytes> blob = git::convert_to_blob(conversion, content);
  return (blob && is_source(*blob)) || (match_ == ContentMatch::exact && is_source(content));
}

bool has_stored_bytes(const DiskEntry& entry, const git::ObjectId& id) {
  const std::optional<File> file = entry.directory.open_file(entry.name, OpenMode::read);
  const auto size = entry.status.size;
  return file && hash_file(*file, size, {id.get_algorithm(), git::ObjectType::blob, size}) == id;
}

bool is_stored_unconverted(const File& file, const Conversion& conversion) {
  return conversion.filter_driver.empty() && has_no_builtin_conversion(file, conversion);
}

ByteView read_file_range(const File& file, uint64_t offset, size_t size, Bytes& buffer) {
  buffer.resize(std::max(buffer.size(), size));
  return {buffer.data(), file.read_available_at(offset, {buffer.data(), size})};
}

void clear_racy_stat_data(const WorkingDirectory& tree, const Attributes& attributes,
                          EncodedIndex& index) {
  const FileComparator comparator(tree, attributes);
  std::mutex mutex;
  std::vector<IndexRecord*> changed;
  for_each_batch(std::span(index.records), &IndexRecord::is_racy, [&](const auto& batch) {
    const std::optional<Directory> directory = tree.root.open_below(batch.prefix);
    for (IndexRecord* record : batch.items) {
      const char* name = batch.get_name(*record);
      const auto status = directory ? directory->get_status(name) : std::nullopt;
      if (!status ||
          !comparator.is_unmodified({*directory, record->get_path(), name, *status}, *record)) {
        const std::scoped_lock lock(mutex);
        changed.push_back(record);
      }
    }
  });
  std::pmr::memory_resource& memory = index.add_memory();
  for (IndexRecord* record : changed) {
    *record = IndexRecord::create(record->decode(), memory);
    record->set_stat({});
  }
}

}  // namespace weir::client
