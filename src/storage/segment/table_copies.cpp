#include "storage/segment/table_copies.h"

#include <spdlog/spdlog.h>

#include "storage/segment/suffix_replacement.h"
#include "util/error.h"

namespace weir::storage {

class TableCopies::FallbackReader final : public RemoteRangeReader {
 public:
  FallbackReader(TableCopies copies, std::shared_ptr<RemoteRangeReader> peers)
      : copies_(std::move(copies)), peers_(std::move(peers)) {}

  void read_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    try {
      peers_->read_range(id, offset, buffer, is_intact);
    } catch (const Error&) {
      const std::optional<EntryTable> table = copies_.find_table(id);
      if (!table || offset < table->get_info().table_offset) {
        throw;
      }
      File::open(copies_.get_path(id), OpenMode::read)
          .read_at(offset - table->get_info().table_offset, buffer);
      if (!is_intact()) {
        throw;
      }
    }
  }

  void read_durable_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                          absl::FunctionRef<bool()> is_intact) override {
    peers_->read_durable_range(id, offset, buffer, is_intact);
  }

 private:
  const TableCopies copies_;
  const std::shared_ptr<RemoteRangeReader> peers_;
};

bool TableCopies::contains(const SegmentId& id) const {
  std::error_code ignored;
  return std::filesystem::exists(get_path(id), ignored);
}

void TableCopies::save_copy(const EntryTable& table) const {
  if (find_table(table.get_info().id)) {
    return;
  }
  File file = File::open(get_path(table.get_info().id), OpenMode::overwrite);
  BufferedSink output(file);
  table.write(output);
  output.flush();
}

void TableCopies::remove_copy(const SegmentId& id) const {
  std::error_code ignored;
  std::filesystem::remove(get_path(id), ignored);
}

bool TableCopies::try_restore_table(const SegmentId& id, const Path& path, SegmentPart part) const {
  const std::optional<EntryTable> table = find_table(id);
  if (!table) {
    return false;
  }
  const SegmentInfo& info = table->get_info();
  replace_file_suffix(path, info.table_offset - info.get_start_offset(part),
                      [&](Sink& output) { table->write(output); });
  return true;
}

std::shared_ptr<RemoteRangeReader> TableCopies::wrap_reader(
    std::shared_ptr<RemoteRangeReader> peers) const {
  return std::make_shared<FallbackReader>(*this, std::move(peers));
}

std::optional<EntryTable> TableCopies::find_table(const SegmentId& id) const {
  try {
    if (const std::optional<File> file = File::open_if_exists(get_path(id), OpenMode::read)) {
      if (EntryTable table = EntryTable::read_copy(*file); table.get_info().id == id) {
        return table;
      }
    }
  } catch (const Error& error) {
    spdlog::warn("the copy of the table of segment {} is unusable: {}", id, error.what());
  }
  return std::nullopt;
}

}  // namespace weir::storage
