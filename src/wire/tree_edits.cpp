#include "wire/tree_edits.h"

#include <optional>
#include <utility>

#include "git/compression.h"
#include "git/hasher.h"
#include "git/tree.h"
#include "wire/fields.h"

namespace weir::wire {
namespace {

// An edit starts with a varint: the count of unchanged entries before it, then kOperationBitCount
// bits for the operation. The values are sent.
enum class Operation : uint8_t {
  end = 0,  // The remaining entries are unchanged.
  replace_id = 1,
  edit_subtree = 2,
  remove = 3,
  insert = 4,
  insert_subtree = 5,
};
constexpr int kOperationBitCount = 3;

struct StoredEntry {
  git::TreeEntry parsed;
  ByteView prefix;  // The bytes before the id. A mode need not be canonical.
};

std::optional<StoredEntry> take_entry(git::HashAlgorithm algorithm, ByteView& remaining) {
  if (remaining.empty()) {
    return std::nullopt;
  }
  const ByteView start = remaining;
  const git::TreeEntry parsed = git::take_tree_entry(algorithm, remaining);
  return StoredEntry{
      parsed, start.substr(0, start.size() - remaining.size() - git::get_hash_size(algorithm))};
}

std::shared_ptr<const Bytes> read_content(TreeContentReader read_tree, const git::ObjectId& id) {
  const bool is_empty = id.is_zero() || id == git::get_empty_tree_id(id.get_algorithm());
  return is_empty ? std::make_shared<const Bytes>() : read_tree(id);
}

class EditWriter {
 public:
  explicit EditWriter(TreeEdits& edits) : edits_(edits), encoder_(edits.bytes) {}

  void write_edits(git::HashAlgorithm algorithm, ByteView base_content, ByteView content) {
    ByteView old_rest = base_content;
    ByteView new_rest = content;
    std::optional<StoredEntry> old_entry = take_entry(algorithm, old_rest);
    std::optional<StoredEntry> new_entry = take_entry(algorithm, new_rest);
    uint64_t unchanged_count = 0;
    while (old_entry || new_entry) {
      if (old_entry && new_entry && old_entry->prefix == new_entry->prefix) {
        if (old_entry->parsed.id == new_entry->parsed.id) {
          ++unchanged_count;
        } else {
          write_entry(std::exchange(unchanged_count, 0), &*old_entry, *new_entry);
        }
        old_entry = take_entry(algorithm, old_rest);
        new_entry = take_entry(algorithm, new_rest);
      } else if (new_entry && (!old_entry || git::compare_tree_entries(new_entry->parsed,
                                                                       old_entry->parsed) < 0)) {
        write_entry(std::exchange(unchanged_count, 0), nullptr, *new_entry);
        new_entry = take_entry(algorithm, new_rest);
      } else {
        write_operation(std::exchange(unchanged_count, 0), Operation::remove);
        old_entry = take_entry(algorithm, old_rest);
      }
    }
    write_operation(0, Operation::end);
  }

 private:
  void write_operation(uint64_t unchanged_count, Operation operation) {
    encoder_.write_varint(unchanged_count << kOperationBitCount | static_cast<uint8_t>(operation));
  }

  // `old_entry` is null for an insertion.
  void write_entry(uint64_t unchanged_count, const StoredEntry* old_entry,
                   const StoredEntry& entry) {
    const git::ObjectId& id = entry.parsed.id;
    const size_t operation_offset = edits_.bytes.size();
    write_operation(unchanged_count,
                    old_entry != nullptr ? Operation::replace_id : Operation::insert);
    if (old_entry == nullptr) {
      encoder_.write_string(entry.prefix);
    }
    if (entry.parsed.is_tree() && id != git::get_empty_tree_id(id.get_algorithm())) {
      edits_.subtrees.push_back(
          {old_entry != nullptr ? old_entry->parsed.id : git::ObjectId(id.get_algorithm()), id,
           operation_offset, edits_.bytes.size()});
    }
    encoder_.write_raw(id.get_bytes());
  }

  TreeEdits& edits_;
  Encoder encoder_;
};

class EditReader {
 public:
  EditReader(MessageDecoder& decoder, TreeContentReader read_base,
             absl::FunctionRef<void(const EditedTree&)> visit)
      : decoder_(decoder),
        algorithm_(decoder.get_algorithm()),
        read_base_(read_base),
        visit_(visit) {}

  // Returns the id of the result.
  git::ObjectId apply_edits(const git::ObjectId& base_id, size_t depth) {
    git::check_tree_depth(depth);
    const std::shared_ptr<const Bytes> base_content = read_content(read_base_, base_id);
    ByteView rest = *base_content;
    Bytes content;
    content.reserve(rest.size());
    while (apply_edit(rest, content, depth)) {
    }
    content.append(rest);
    const git::ObjectId id = git::hash_object(algorithm_, git::ObjectType::tree, content);
    visit_({.id = id, .content = content, .base_content = *base_content});
    return id;
  }

 private:
  // Moves entries from the base's `rest` to `content`. Returns false after the last edit.
  bool apply_edit(ByteView& rest, Bytes& content, size_t depth) {
    const uint64_t code = decoder_.read_varint();
    const ByteView start = rest;
    for (uint64_t count = code >> kOperationBitCount; count > 0; --count) {
      take_base_entry(rest);
    }
    content.append(start.substr(0, start.size() - rest.size()));

    const auto operation = static_cast<Operation>(code & ((1 << kOperationBitCount) - 1));
    git::ObjectId base_id(algorithm_);
    switch (operation) {
      case Operation::end:
        return false;
      case Operation::remove:
        take_base_entry(rest);
        return true;
      case Operation::replace_id:
      case Operation::edit_subtree: {
        const StoredEntry entry = take_base_entry(rest);
        content.append(entry.prefix);
        base_id = entry.parsed.id;
        break;
      }
      case Operation::insert:
      case Operation::insert_subtree:
        content.append(decoder_.read_string());
        break;
      default:
        decoder_.fail(fmt::format("operation {} is unknown", static_cast<int>(operation)));
    }
    if (operation == Operation::edit_subtree || operation == Operation::insert_subtree) {
      content.append(apply_edits(base_id, depth + 1).get_bytes());
    } else {
      content.append(decoder_.read_raw(git::get_hash_size(algorithm_)));
    }
    return true;
  }

  StoredEntry take_base_entry(ByteView& rest) const {
    const std::optional<StoredEntry> entry = take_entry(algorithm_, rest);
    if (!entry) {
      decoder_.fail("an edit is past the last entry of its base");
    }
    return *entry;
  }

  MessageDecoder& decoder_;
  const git::HashAlgorithm algorithm_;
  const TreeContentReader read_base_;
  const absl::FunctionRef<void(const EditedTree&)> visit_;
};

}  // namespace

Bytes encode_tree_edits_header(git::HashAlgorithm algorithm) {
  return encode_message(algorithm);
}

TreeEdits compute_tree_edits(git::HashAlgorithm algorithm, ByteView base_content,
                             ByteView content) {
  TreeEdits edits;
  EditWriter(edits).write_edits(algorithm, base_content, content);
  return edits;
}

Bytes encode_tree_ids(const git::ObjectId& base_id, const git::ObjectId& id) {
  return encode_fields(base_id, id);
}

void append_nested_edits(Bytes& message, const TreeEdits& edits,
                         absl::FunctionRef<void(size_t)> append_subtree,
                         absl::FunctionRef<bool(size_t)> is_nested) {
  size_t offset = 0;
  for (size_t index = 0; index < edits.subtrees.size(); ++index) {
    if (!is_nested(index)) {
      continue;
    }
    const TreeEdits::Subtree& subtree = edits.subtrees[index];
    message.append(edits.bytes, offset, subtree.id_offset - offset);
    // The operation is in a varint's first byte, and its nesting form has the next value.
    ++message[message.size() - (subtree.id_offset - subtree.operation_offset)];
    append_subtree(index);
    offset = subtree.id_offset + subtree.id.get_bytes().size();
  }
  message.append(edits.bytes, offset);
}

void apply_tree_edits(ByteView message, git::HashAlgorithm algorithm, TreeContentReader read_base,
                      absl::FunctionRef<void(const EditedTree&)> visit) {
  MessageDecoder decoder(message, "tree edits", ErrorCode::corruption);
  if (decoder.read<git::HashAlgorithm>() != algorithm) {
    decoder.fail(fmt::format("the hash algorithm is not {}", git::to_string(algorithm)));
  }
  EditReader reader(decoder, read_base, visit);
  while (!decoder.is_at_end()) {
    const auto base_id = decoder.read<git::ObjectId>();
    const auto id = decoder.read<git::ObjectId>();
    if (reader.apply_edits(base_id, 0) != id) {
      decoder.fail(fmt::format("the edits of tree {} do not give tree {}", base_id, id));
    }
  }
}

Bytes compress_tree_edits(ByteView message) {
  Bytes piece;
  Encoder(piece).write_varint(message.size());
  git::append_deflated(piece, message, git::kFastCompression);
  return piece;
}

Bytes decompress_tree_edits(ByteView piece, uint64_t max_bytes) {
  Decoder decoder(piece, "piece of trees", ErrorCode::corruption);
  const uint64_t size = decoder.read_varint();
  if (size > max_bytes) {
    decoder.fail(fmt::format("it has {} bytes of edits, and {} are expected", size, max_bytes));
  }
  try {
    return git::inflate_bytes(decoder.get_remaining(), size);
  } catch (const Error& error) {
    decoder.fail(error.what());
  }
}

}  // namespace weir::wire
