#include "cli/weir/admin/backup_file.h"

#include <algorithm>
#include <ranges>

#include "storage/segment/entry_check.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::cli {
namespace {

using storage::EntryTable;
using storage::SegmentPart;

std::optional<std::string> find_segment_problem(const Path& path) {
  const File file = File::open(path, OpenMode::read);
  const EntryTable table = EntryTable::read(file, SegmentPart::whole);
  if (table.get_info().id.to_hex() != path.stem()) {
    return fmt::format("it holds segment {}", table.get_info().id);
  }
  const std::vector<storage::EntryIndex> indexes =
      find_damaged_entries(file, table, SegmentPart::whole);
  if (indexes.empty()) {
    return std::nullopt;
  }
  return fmt::format("{} of its {} entries are damaged, the first with the id {}", indexes.size(),
                     table.get_info().entry_count, table.get_id(indexes.front()));
}

}  // namespace

std::optional<std::string> find_file_problem(const Path& path) {
  try {
    if (path.extension() == ".segment") {
      return find_segment_problem(path);
    }
    if (encode_hex(compute_sha256(read_file(path))) != path.stem()) {
      return "its SHA-256 differs from its name";
    }
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

bool has_readable_table(const Path& path) {
  try {
    const EntryTable table = EntryTable::read(File::open(path, OpenMode::read), SegmentPart::whole);
    return path.filename() == table.get_info().id.to_hex() + ".segment";
  } catch (const Error&) {
    return false;
  }
}

void add_unreadable_ids(const Path& path, absl::flat_hash_set<git::ObjectId>& ids) {
  const File file = File::open(path, OpenMode::read);
  const EntryTable table = EntryTable::read(file, SegmentPart::whole);
  for (const storage::EntryIndex index :
       list_unreadable_entries(table, find_damaged_entries(file, table, SegmentPart::whole))) {
    ids.insert(table.get_id(index));
  }
}

bool has_any_entry(const Path& path, const absl::flat_hash_set<git::ObjectId>& ids) {
  const EntryTable table = EntryTable::read(File::open(path, OpenMode::read), SegmentPart::whole);
  return std::ranges::any_of(
      std::views::iota(storage::EntryIndex{0}, table.get_info().history.end),
      [&](storage::EntryIndex index) { return ids.contains(table.get_id(index)); });
}

bool try_merge_segment_files(const Path& new_path, const Path& old_path) {
  const File file = File::open(new_path, OpenMode::read_write);
  std::optional<EntryTable> table;
  try {
    table = EntryTable::read(file, SegmentPart::whole);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    return false;
  }
  for (const storage::EntryIndex index : find_damaged_entries(file, *table, SegmentPart::whole)) {
    const File old_file = File::open(old_path, OpenMode::read);
    if (table->get_offset(index + 1) <= old_file.get_size()) {
      Bytes bytes(table->get_stored_size(index), '\0');
      old_file.read_at(table->get_offset(index), bytes);
      file.write_at(table->get_offset(index), bytes);
    }
  }
  file.sync();
  return true;
}

}  // namespace weir::cli
