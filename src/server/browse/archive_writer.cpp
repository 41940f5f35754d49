#include "server/browse/archive_writer.h"

#include <absl/cleanup/cleanup.h>
#include <archive.h>
#include <archive_entry.h>

#include <clocale>
#include <cstdlib>

#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint32_t kFilePermissions = 0644;
constexpr uint32_t kExecutablePermissions = 0755;
constexpr uint32_t kLinkPermissions = 0777;

// libarchive marks a name in a zip file as UTF-8 only if that is the encoding of the thread's
// locale. Returns the locale to restore.
locale_t select_locale_for_name(const std::string& name) {
  static const locale_t utf8_locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = ::uselocale(utf8_locale);
  if (std::mbstowcs(nullptr, name.c_str(), 0) == SIZE_MAX) {
    ::uselocale(previous_locale);
  }
  return previous_locale;
}

}  // namespace

ArchiveWriter::ArchiveWriter(ArchiveFormat format, int64_t modification_unix_time, Sink& output)
    : modification_unix_time_(modification_unix_time),
      output_(output),
      archive_(archive_write_new(), archive_write_free) {
  if (!archive_) {
    throw std::bad_alloc();
  }
  if (format == ArchiveFormat::zip) {
    check_result(archive_write_set_format_zip(archive_.get()));
  } else {
    // Unlike pax, this format stores the bytes of a name unchanged.
    check_result(archive_write_set_format_gnutar(archive_.get()));
    check_result(archive_write_add_filter_gzip(archive_.get()));
  }
  // An archive is compressed anew for each request.
  check_result(archive_write_set_options(archive_.get(), "compression-level=1"));
  check_result(archive_write_set_bytes_in_last_block(archive_.get(), 1));
  const auto write_output = [](archive* /*archive*/, void* context, const void* data,
                               size_t size) -> la_ssize_t {
    auto& writer = *static_cast<ArchiveWriter*>(context);
    if (!writer.output_error_) {
      try {
        writer.output_.write({static_cast<const char*>(data), size});
      } catch (const std::exception&) {
        writer.output_error_ = std::current_exception();
      }
    }
    return writer.output_error_ ? -1 : static_cast<la_ssize_t>(size);
  };
  check_result(archive_write_open(archive_.get(), this, nullptr, write_output, nullptr));
}

// archive_write_free() writes the end of an unfinished archive, which must not reach the output.
// After archive_write_fail() it would leak the compressor's state instead.
ArchiveWriter::~ArchiveWriter() {
  output_error_ = std::make_exception_ptr(std::exception());
}

void ArchiveWriter::add_directory(const std::string& path) {
  write_header(path, AE_IFDIR | kExecutablePermissions, 0, nullptr);
}

void ArchiveWriter::add_link(const std::string& path, const std::string& target) {
  write_header(path, AE_IFLNK | kLinkPermissions, 0, target.c_str());
}

void ArchiveWriter::add_file(const std::string& path, bool is_executable, uint64_t size) {
  write_header(path, AE_IFREG | (is_executable ? kExecutablePermissions : kFilePermissions), size,
               nullptr);
}

void ArchiveWriter::write_content(ByteView data) {
  check_result(archive_write_data(archive_.get(), data.data(), data.size()));
}

void ArchiveWriter::finish() {
  check_result(archive_write_close(archive_.get()));
}

void ArchiveWriter::write_header(const std::string& path, uint32_t mode, uint64_t size,
                                 const char* link_target) {
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(),
                                                                            archive_entry_free);
  if (!entry) {
    throw std::bad_alloc();
  }
  archive_entry_set_pathname(entry.get(), path.c_str());
  archive_entry_set_mode(entry.get(), mode);
  archive_entry_set_size(entry.get(), static_cast<la_int64_t>(size));
  archive_entry_set_mtime(entry.get(), modification_unix_time_, 0);
  archive_entry_set_symlink(entry.get(), link_target);
  const absl::Cleanup restore_locale = [locale = select_locale_for_name(path)] {
    ::uselocale(locale);
  };
  check_result(archive_write_header(archive_.get(), entry.get()));
}

void ArchiveWriter::check_result(int64_t result) const {
  if (output_error_) {
    std::rethrow_exception(output_error_);
  }
  if (result < ARCHIVE_OK) {
    const char* message = archive_error_string(archive_.get());
    throw Error(ErrorCode::internal, "cannot write the archive: {}",
                escape_text(message != nullptr ? message : "unknown cause"));
  }
}

}  // namespace weir::server
