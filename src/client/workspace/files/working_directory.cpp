#include "client/workspace/files/working_directory.h"

#include "client/store/paths.h"
#include "platform/file_status.h"
#include "platform/write_guard.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxBufferedBytes = 16 * kMebibyte;
constexpr uint64_t kMaxAttributeFileBytes = 100 * kMebibyte;  // As in Git.

// Like Git, it ignores a symbolic link and a file that it cannot read.
std::optional<Bytes> read_attribute_file(const Directory& root, const std::string& path) {
  // The file is usually absent.
  if (!root.may_have_entry(path.c_str())) {
    return std::nullopt;
  }
  const std::optional<Directory> directory = root.open_below(get_parent_prefix(path));
  const auto status = directory ? directory->get_status(kAttributeFileName) : std::nullopt;
  if (!status || !status->is_regular_file() || status->size >= kMaxAttributeFileBytes ||
      !directory->is_readable(kAttributeFileName)) {
    return std::nullopt;
  }
  std::optional<File> file = directory->open_file(kAttributeFileName, OpenMode::read);
  if (!file) {
    return std::nullopt;
  }
  return Bytes(strip_byte_order_mark(read_all(*file, kMaxAttributeFileBytes, path)));
}

std::optional<Bytes> read_attribute_blob(const ObjectStore& objects, const IndexRecord* record) {
  const bool is_file = record != nullptr && record->is_regular_file();
  std::optional<git::Object> blob = is_file ? objects.try_read(record->get_id()) : std::nullopt;
  return blob ? std::optional(std::move(blob->data)) : std::nullopt;
}

// A file system without permissions usually reports every file as executable. If it reports none,
// a forced checkout only writes the executable files again.
bool may_store_executable_bit(const GitDirectory& directory) {
  const std::optional<FileStatus> status = try_get_file_status(directory.git_dir / "HEAD");
  return status && !status->is_executable();
}

}  // namespace

WorkingDirectory::WorkingDirectory(LocalRepository& repository, TreePurpose purpose,
                                   std::optional<LeaseSupport> known_lease_support)
    : root(Directory::open_root(repository.get_directory().work_tree)),
      lease_support(known_lease_support ? *known_lease_support : root.get_lease_support()),
      objects(repository.get_objects()),
      attribute_settings(
          AttributeSettings::load(repository.get_directory(), repository.get_config())),
      filters(repository.get_directory(), repository.get_config(),
              purpose == TreePurpose::forced_checkout ? SpecialFileAction::remove
                                                      : SpecialFileAction::refuse),
      trusts_executable_bit(repository.get_config().get_bool("core.filemode").value_or(true) ||
                            (purpose == TreePurpose::forced_checkout &&
                             may_store_executable_bit(repository.get_directory()))),
      supports_links(repository.get_config().get_bool("core.symlinks").value_or(true)),
      reads_untracked_attributes(purpose == TreePurpose::general) {}

bool WorkingDirectory::matches_mode(uint32_t mode, const FileStatus& status) const {
  if (mode == git::kModeGitlink) {
    return status.is_directory();
  }
  if (mode == git::kModeSymlink) {
    return status.is_link() || (!supports_links && status.is_regular_file());
  }
  const bool is_executable = status.is_executable();
  return status.is_regular_file() &&
         (!trusts_executable_bit || is_executable == (mode == git::kModeExecutable));
}

bool WorkingDirectory::is_in_use(std::string_view path, const WriterSnapshot& writers) const {
  const std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
  return parent &&
         WriteGuard(*parent, std::string(get_base_name(path)), lease_support, writers).is_in_use();
}

Attributes WorkingDirectory::get_checkin_attributes(const EncodedIndex& index) const {
  return {attribute_settings, [this, &index](const std::string& path) {
            std::optional<Bytes> content = read_attribute_file(root, path);
            return content ? std::move(content) : read_attribute_blob(objects, index.find(path));
          }};
}

Attributes WorkingDirectory::get_checkout_attributes(const EncodedIndex& index,
                                                     const EncodedIndex& previous_index) const {
  return {attribute_settings, [this, &index, &previous_index](const std::string& path) {
            const IndexRecord* record = index.find(path);
            if (record == nullptr &&
                (!reads_untracked_attributes || previous_index.find(path) != nullptr)) {
              return std::optional<Bytes>();
            }
            // The file also replaces a blob that was evicted.
            std::optional<Bytes> content = read_attribute_blob(objects, record);
            return content ? std::move(content) : read_attribute_file(root, path);
          }};
}

void write_converted(ByteView blob, const git::ObjectId& id, const Conversion& conversion,
                     Sink& output) {
  const std::optional<Bytes> converted = git::convert_to_file(conversion, id, blob);
  output.write(converted ? ByteView(*converted) : blob);
}

void write_converted_blob(const ObjectStore& objects, const git::ObjectId& id,
                          const Conversion& conversion, Sink& output) {
  if (!conversion.may_change_blob()) {
    objects.read_to_sink(id, output);
    return;
  }
  const std::optional<git::ObjectHeader> header = objects.try_read_header(id);
  if (!header || header->size <= kMaxBufferedBytes) {
    write_converted(objects.read(id, git::ObjectType::blob), id, conversion, output);
    return;
  }
  // With text=auto this is usually a binary file, which the conversion leaves as it is.
  File spool = File::create_anonymous(objects.get_directory());
  objects.read_to_sink(id, spool);
  write_converted(MappedFile(spool).get_data(), id, conversion, output);
}

}  // namespace weir::client
