#include "client/store/packed_refs.h"

#include <algorithm>
#include <vector>

#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// It does not claim "peeled", so Git reads the object of a tag that has no peeled line.
constexpr std::string_view kHeader = "# pack-refs with: sorted \n";

[[noreturn]] void throw_malformed(std::string_view text) {
  throw Error(ErrorCode::corruption, "packed-refs has the malformed line {}",
              quote_text(text.substr(0, text.find('\n'))));
}

// The offset of the line that holds `offset`.
size_t find_line_start(ByteView text, size_t offset) {
  return offset == 0 ? 0 : text.rfind('\n', offset - 1) + 1;
}

}  // namespace

PackedRefs::PackedRefs(const GitDirectory& directory) : algorithm_(directory.algorithm) {
  if (const std::optional<File> file = File::open_if_exists(get_path(directory), OpenMode::read)) {
    file_ = MappedFile::load_replaceable(*file);
  }
  records_ = file_.get_data();
  if (!records_.empty() && !records_.ends_with('\n')) {
    throw_malformed(records_.substr(find_line_start(records_, records_.size())));
  }
  const ByteView header =
      records_.substr(0, records_.starts_with('#') ? records_.find('\n') + 1 : 0);
  records_.remove_prefix(header.size());
  if (header.find(" sorted") == ByteView::npos) {
    sort_records();
  }
}

std::optional<git::ObjectId> PackedRefs::find(std::string_view name) const {
  const size_t offset = find_lower_bound(name);
  if (offset == records_.size()) {
    return std::nullopt;
  }
  const Record record = parse_record(offset);
  return record.name == name ? std::optional(parse_id(record)) : std::nullopt;
}

void PackedRefs::for_each(
    std::string_view prefix,
    absl::FunctionRef<void(std::string_view, const git::ObjectId&)> visit) const {
  for (size_t offset = find_lower_bound(prefix); offset < records_.size();) {
    const Record record = parse_record(offset);
    if (!record.name.starts_with(prefix)) {
      break;
    }
    visit(record.name, parse_id(record));
    offset += record.text.size();
  }
}

Bytes PackedRefs::apply(const Changes& changes) const {
  Bytes content(kHeader);
  size_t offset = 0;
  for (const auto& [name, id] : changes) {
    while (offset < records_.size()) {
      const Record record = parse_record(offset);
      if (record.name > name) {
        break;
      }
      content += record.name < name ? record.text : "";
      offset += record.text.size();
    }
    if (!id.is_zero()) {
      fmt::format_to(std::back_inserter(content), "{} {}\n", id, name);
    }
  }
  content += records_.substr(offset);
  return content;
}

PackedRefs::Record PackedRefs::parse_record(size_t offset) const {
  const ByteView text = records_.substr(offset);
  const size_t hex_size = 2 * git::get_hash_size(algorithm_);
  const size_t line_size = text.find('\n');
  if (line_size <= hex_size + 1 || text[hex_size] != ' ') {
    throw_malformed(text);
  }
  const bool has_peeled_line = text.substr(line_size + 1).starts_with('^');
  const size_t last_line_end = has_peeled_line ? text.find('\n', line_size + 1) : line_size;
  return {text.substr(hex_size + 1, line_size - hex_size - 1), text.substr(0, hex_size),
          text.substr(0, last_line_end + 1)};
}

git::ObjectId PackedRefs::parse_id(const Record& record) const {
  const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(record.hex);
  if (!id) {
    throw_malformed(record.text);
  }
  return *id;
}

size_t PackedRefs::find_lower_bound(std::string_view name) const {
  size_t low = 0;  // Both bounds are starts of records, or the end.
  size_t high = records_.size();
  while (low < high) {
    size_t offset = find_line_start(records_, low + (high - low) / 2);
    if (offset > low && records_[offset] == '^') {
      offset = find_line_start(records_, offset - 1);
    }
    const Record record = parse_record(offset);
    if (record.name < name) {
      low = offset + record.text.size();
    } else {
      high = offset;
    }
  }
  return low;
}

void PackedRefs::sort_records() {
  std::vector<Record> records;
  for (size_t offset = 0; offset < records_.size(); offset += records.back().text.size()) {
    records.push_back(parse_record(offset));
  }
  std::ranges::sort(records, {}, &Record::name);
  for (const Record& record : records) {
    sorted_copy_ += record.text;
  }
  records_ = sorted_copy_;
}

}  // namespace weir::client
