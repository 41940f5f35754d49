#include "storage/pack/entry_encoder.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <ranges>

#include "git/chunking/chunk.h"
#include "storage/chunk_reader.h"
#include "storage/duplicate_reader.h"
#include "util/outage.h"

namespace weir::storage {
namespace {

constexpr size_t kMaxWindowSteps = 16384;
constexpr uint64_t kMaxWindowExpandedBytes = 4 * kMebibyte;
constexpr uint64_t kMaxWindowPrefetchedBytes = 16 * kMebibyte;
// Reading and checking this many unselected bytes costs about as much as one more read call.
constexpr uint64_t kMaxLocalGapBytes = 4 * kKibibyte;
// An edge fetches exactly the entries that it needs, many in one request.
constexpr uint64_t kMaxRemoteGapBytes = 0;

// Returns about one block of whole families that start at `begin`. It is empty unless `begin`
// starts a family in the history region, where every entry is a pack entry.
EntryRange take_history_families(const EntrySelection& selection, EntryIndex begin) {
  const EntryTable& table = selection.segment->get_table();
  const EntryRange history = table.get_info().history;
  if (begin < history.begin || table.get_entry(begin).kind != EntryKind::full) {
    return {begin, begin};
  }
  EntryRange range = table.take_block({begin, selection.indexes.maximum() + 1});
  while (range.end < history.end && table.get_entry(range.end).kind == EntryKind::delta) {
    ++range.end;
  }
  return range;
}

bool is_wholly_selected(const EntrySelection& selection, EntryRange range) {
  return range.get_count() > 0 &&
         selection.indexes.rank(range.end - 1) - selection.indexes.rank(range.begin) + 1 ==
             range.get_count();
}

// `index` is selected.
EntryIndex find_first_selected_in_family(const EntrySelection& selection, EntryIndex index) {
  const EntryTable& table = selection.segment->get_table();
  while (table.get_entry(index).kind == EntryKind::delta) {
    index = table.get_entry(index).base_index;
  }
  auto position = selection.indexes.begin();
  position.equalorlarger(index);
  return *position;
}

}  // namespace

EntryEncoder::EntryEncoder(const ObjectReader& reader, const PackOptions& options, Sink& output)
    : reader_(reader), options_(options), output_(output) {}

void EntryEncoder::encode(const EntrySelection& selection) {
  const Segment& segment = *selection.segment;
  family_.clear();
  uint64_t expanded_bytes = 0;
  uint64_t prefetched_bytes = 0;
  EntryRange consecutive;
  EntryRange families;
  for (auto position = selection.indexes.begin(); position != selection.indexes.end();) {
    const EntryIndex index = *position;
    if (index >= families.end && options_.allow_offset_deltas && options_.thin_bases.empty()) {
      families = take_history_families(selection, index);
      if (is_wholly_selected(selection, families)) {
        write_window(segment);
        position.equalorlarger(copy_families(segment, families));
        continue;
      }
    }
    ++position;
    consecutive = {index == consecutive.end ? consecutive.begin : index, index + 1};
    window_.push_back(choose_step(selection, index, consecutive.begin));
    if (window_.back().action == Action::reencode) {
      expanded_bytes += segment.get_table().get_entry(index).content_size;
    }
    if (options_.prefetch_entries) {
      prefetched_bytes += segment.get_table().get_stored_size(index);
    }
    if (window_.size() == kMaxWindowSteps || expanded_bytes >= kMaxWindowExpandedBytes ||
        prefetched_bytes >= kMaxWindowPrefetchedBytes) {
      write_window(segment);
      expanded_bytes = 0;
      prefetched_bytes = 0;
    }
  }
  write_window(segment);
}

EntryEncoder::Step EntryEncoder::choose_step(const EntrySelection& selection, EntryIndex index,
                                             EntryIndex first_consecutive_index) const {
  const Entry& entry = selection.segment->get_table().get_entry(index);
  if (entry.kind == EntryKind::manifest) {
    return {index, Action::join_chunks};
  }
  const bool is_delta = entry.kind == EntryKind::delta;
  if (is_delta && entry.content_size == 0) {
    return {index, Action::reencode};  // Earlier releases stored such deltas, which Git refuses.
  }
  if (is_delta && (entry.base_index >= first_consecutive_index ||
                   selection.indexes.contains(entry.base_index))) {
    return {index, Action::copy};
  }
  if (const std::optional<EntryLocation> base = find_thin_base({selection.segment, index})) {
    return {index, Action::reencode, base};
  }
  if (!is_delta) {
    return {index, Action::copy};
  }
  // Without this, each delta against one absent base would be sent whole.
  const EntryIndex first = find_first_selected_in_family(selection, index);
  return first == index
             ? Step{index, Action::reencode}
             : Step{index, Action::reencode, EntryLocation{selection.segment, first}, true};
}

std::optional<EntryLocation> EntryEncoder::find_thin_base(const EntryLocation& object) const {
  if (options_.thin_bases.empty()) {
    return std::nullopt;
  }
  const auto pair = options_.thin_bases.find(
      reader_.get_ordinal(object.segment->get_table().get_id(object.index)));
  if (pair == options_.thin_bases.end()) {
    return std::nullopt;
  }
  const EntryLocation base = reader_.locate(pair->second);
  return base.get_entry().kind == EntryKind::manifest ? std::nullopt : std::optional(base);
}

void EntryEncoder::write_window(const Segment& segment) {
  // The local entries are the last ones of a segment.
  if (options_.prefetch_entries && !window_.empty() && !segment.is_local(window_.front().index)) {
    std::vector<EntryLocation> entries;
    entries.reserve(window_.size());
    for (const Step& step : window_) {
      entries.push_back({&segment, step.index});
    }
    options_.prefetch_entries(entries);
  }
  const std::vector<ContentPointer> reencoded_entries = reencode_entries(segment);
  auto next_reencoded = reencoded_entries.begin();
  std::span<const Step> steps = window_;
  while (!steps.empty()) {
    const Step step = steps.front();
    size_t step_count = 1;
    if (step.action == Action::copy) {
      step_count = count_block_steps(segment, steps);
      if (try_read_block(segment, steps.first(step_count))) {
        copy_block(segment, steps.first(step_count));
      } else {
        write_other_copies(segment, steps.first(step_count));
      }
    } else if (step.action == Action::reencode) {
      start_entry(segment, step.index);
      write_reencoded_entry(step, **next_reencoded++);
    } else {
      start_entry(segment, step.index);
      write_header({git::EntryType::blob, segment.get_table().get_entry(step.index).content_size});
      CallbackSink counted_output([&](ByteView bytes) { write(bytes); });
      write_joined_chunks(reader_, {&segment, step.index}, counted_output);
    }
    steps = steps.subspan(step_count);
  }
  window_.clear();
}

EntryIndex EntryEncoder::copy_families(const Segment& segment, EntryRange families) {
  const uint64_t start_offset = output_offset_;
  EntryIndex next_index = families.begin;
  bool is_writing = false;
  try {
    segment.read_blocks(families, [&](EntryRange block, ByteView bytes) {
      is_writing = true;
      write(bytes);
      is_writing = false;
      next_index = block.end;
    });
  } catch (const Error& error) {
    if (is_writing || !is_unreadable(error) ||
        std::ranges::none_of(std::views::iota(next_index, families.end),
                             [&](EntryIndex index) { return has_other_copy(segment, index); })) {
      throw;
    }
    family_.clear();
    for (EntryIndex index = families.begin; index < next_index; ++index) {
      family_.push_back(
          {index, start_offset + segment.get_table().get_stored_size({families.begin, index})});
    }
  }
  return next_index;
}

bool EntryEncoder::has_other_copy(const Segment& segment, EntryIndex index) const {
  return !list_other_copies(reader_, {&segment, index}).empty();
}

ContentPointer EntryEncoder::reencode_any_copy(const Reencoding& reencoding) const {
  try {
    return reencode_entry(reencoding);
  } catch (const Error& error) {
    const Segment* const segment = reencoding.object.segment;
    EntryIndex index = reencoding.object.index;
    while (!has_other_copy(*segment, index) &&
           segment->get_table().get_kind(index) == EntryKind::delta) {
      index = segment->get_table().get_entry(index).base_index;
    }
    if (!is_unreadable(error) || !has_other_copy(*segment, index)) {
      throw;
    }
    auto entry = std::make_shared<Bytes>();
    git::append_object_entry(*entry, reencoding.object.get_entry().type,
                             *read_any_copy(reader_, reencoding.object), git::kFastCompression);
    return entry;
  }
}

std::vector<ContentPointer> EntryEncoder::reencode_entries(const Segment& segment) const {
  std::vector<ContentPointer> entries;
  std::vector<std::pair<size_t, Reencoding>> misses;
  for (const Step& step : window_) {
    if (step.action == Action::reencode) {
      const Reencoding reencoding{{&segment, step.index}, step.new_base};
      entries.push_back(find_reencoded_entry(reencoding));
      if (!entries.back()) {
        misses.emplace_back(entries.size() - 1, reencoding);
      }
    }
  }
  if (!misses.empty()) {
    const auto reencode_misses = [&] {
      tbb::parallel_for(size_t{0}, misses.size(), [&](size_t miss) {
        if (ContentPointer& entry = entries[misses[miss].first]; !entry) {
          entry = reencode_any_copy(misses[miss].second);
        }
      });
    };
    // Isolated, because the caller may be a computation that other tasks wait for.
    retry_during_outage([&] { tbb::this_task_arena::isolate(reencode_misses); });
  }
  return entries;
}

void EntryEncoder::write_reencoded_entry(const Step& step, ByteView bytes) {
  if (step.is_new_base_selected && options_.allow_offset_deltas) {
    const PackEntryView entry = split_pack_entry(reader_.get_algorithm(), bytes);
    if (entry.header.type == git::EntryType::ref_delta) {
      write_header({git::EntryType::offset_delta, entry.header.inflated_size,
                    get_base_distance(step.new_base.value().index)});
      bytes = entry.zlib_stream;
    }
  }
  write(bytes);
}

size_t EntryEncoder::count_block_steps(const Segment& segment, std::span<const Step> steps) {
  const EntryTable& table = segment.get_table();
  const EntryIndex first = steps.front().index;
  const bool is_local = segment.is_local(first);
  const uint64_t max_gap_bytes = is_local ? kMaxLocalGapBytes : kMaxRemoteGapBytes;
  size_t count = 1;
  for (; count < steps.size() && steps[count].action == Action::copy; ++count) {
    const EntryIndex index = steps[count].index;
    if (segment.is_local(index) != is_local ||
        table.get_stored_size({steps[count - 1].index + 1, index}) > max_gap_bytes ||
        table.get_stored_size({first, index + 1}) > EntryTable::kBlockBytes) {
      break;
    }
  }
  return count;
}

bool EntryEncoder::try_read_block(const Segment& segment, std::span<const Step> steps) {
  const EntryRange block{steps.front().index, steps.back().index + 1};
  const uint64_t block_size = segment.get_table().get_stored_size(block);
  if (block_buffer_.size() < block_size) {
    Bytes().swap(block_buffer_);  // Growing it would double its capacity.
    block_buffer_.resize(block_size);
  }
  EntryIndex failed_index = block.begin;
  try {
    segment.salvage_entries(block, {block_buffer_.data(), block_size},
                            [&](EntryIndex lost_index, const Error& error) {
                              if (std::ranges::count(steps, lost_index, &Step::index) > 0) {
                                failed_index = lost_index;
                                throw error;
                              }
                            });
    return true;
  } catch (const Error& error) {
    if (!is_unreadable(error) || !has_other_copy(segment, failed_index)) {
      throw;
    }
    return false;
  }
}

void EntryEncoder::write_other_copies(const Segment& segment, std::span<const Step> steps) {
  for (const Step& step : steps) {
    const ContentPointer entry = reencode_any_copy({{&segment, step.index}});
    start_entry(segment, step.index);
    write(*entry);
  }
}

// Neighbouring entries that need no new header are written with one call.
void EntryEncoder::copy_block(const Segment& segment, std::span<const Step> steps) {
  const EntryTable& table = segment.get_table();
  const EntryRange block{steps.front().index, steps.back().index + 1};
  ByteView pending;  // Already counted in `output_offset_`.
  for (const Step& step : steps) {
    const Entry& entry = table.get_entry(step.index);
    const ByteView bytes = table.slice_entry(block, block_buffer_, step.index);
    start_entry(segment, step.index);
    const bool is_unchanged =
        entry.kind == EntryKind::full ||
        (options_.allow_offset_deltas && get_base_distance(entry.base_index) ==
                                             table.get_stored_size({entry.base_index, step.index}));
    if (!is_unchanged || pending.data() + pending.size() != bytes.data()) {
      output_.write(pending);
      pending = bytes.substr(0, 0);
    }
    if (is_unchanged) {
      pending = {pending.data(), pending.size() + bytes.size()};
      output_offset_ += bytes.size();
      continue;
    }
    const PackEntryView delta = split_pack_entry(reader_.get_algorithm(), bytes);
    const uint64_t delta_size = delta.header.inflated_size;
    if (options_.allow_offset_deltas) {
      write_header({git::EntryType::offset_delta, delta_size, get_base_distance(entry.base_index)});
    } else {
      write_header({git::EntryType::ref_delta, delta_size, 0, table.get_id(entry.base_index)});
    }
    write(delta.zlib_stream);
  }
  output_.write(pending);
}

uint64_t EntryEncoder::get_base_distance(EntryIndex base_index) const {
  // If the family was written with no gaps, the base's position needs no search.
  const size_t guess = base_index - family_.front().index;
  const WrittenEntry& base =
      guess < family_.size() && family_[guess].index == base_index
          ? family_[guess]
          : *std::ranges::lower_bound(family_, base_index, {}, &WrittenEntry::index);
  return output_offset_ - base.output_offset;
}

void EntryEncoder::start_entry(const Segment& segment, EntryIndex index) {
  if (segment.get_table().get_entry(index).kind != EntryKind::delta) {
    family_.clear();
  }
  family_.push_back({index, output_offset_});
}

void EntryEncoder::write_header(const git::EntryHeader& header) {
  Bytes bytes;
  git::append_entry_header(bytes, header);
  write(bytes);
}

void EntryEncoder::write(ByteView bytes) {
  output_.write(bytes);
  output_offset_ += bytes.size();
}

void write_joined_chunks(const ObjectReader& reader, const EntryLocation& manifest_location,
                         Sink& output) {
  const git::Manifest manifest =
      read_entry_manifest(*manifest_location.segment, manifest_location.index);
  output.write(git::kZlibStreamHeader);
  read_encoded_chunks(locate_chunks(reader, manifest),
                      [&](const EntryLocation&, ByteView encoded) { output.write(encoded); });
  output.write(git::encode_zlib_stream_trailer(manifest.adler32));
}

}  // namespace weir::storage
