#include "client/workspace/index/cache_tree.h"

#include <algorithm>

#include "git/tree.h"
#include "util/text.h"

namespace weir::client {
namespace {

ByteView read_until(Decoder& decoder, char terminator) {
  const size_t size = decoder.get_remaining().find(terminator);
  if (size == ByteView::npos) {
    decoder.fail("the TREE extension is truncated");
  }
  return decoder.read_raw(size + 1).substr(0, size);
}

CacheTree decode_node(Decoder& decoder, git::HashAlgorithm algorithm, size_t depth) {
  CacheTree node{.name = std::string(read_until(decoder, '\0'))};
  // A negative entry count marks a node without an id.
  const std::optional<uint64_t> entry_count = parse_unsigned(read_until(decoder, ' '));
  const std::optional<uint64_t> child_count = parse_unsigned(read_until(decoder, '\n'));
  if (!child_count || depth > git::kMaxTreeDepth) {
    decoder.fail("the TREE extension has an invalid child count or is nested too deeply");
  }
  if (entry_count) {
    node.entry_count = *entry_count;
    node.id = git::ObjectId::from_bytes(decoder.read_raw(git::get_hash_size(algorithm)));
  }
  for (uint64_t index = 0; index < *child_count; ++index) {
    node.children.push_back(decode_node(decoder, algorithm, depth + 1));
  }
  node.sort_children();
  return node;
}

}  // namespace

const CacheTree* CacheTree::find_child(std::string_view child_name) const {
  const auto child = std::ranges::lower_bound(children, child_name, {}, &CacheTree::name);
  return child != children.end() && child->name == child_name ? &*child : nullptr;
}

void CacheTree::sort_children() {
  std::ranges::sort(children, {}, &CacheTree::name);
}

void CacheTree::encode(Bytes& output) const {
  output.append(name).push_back('\0');
  fmt::format_to(std::back_inserter(output), "{} {}\n", id ? static_cast<int64_t>(entry_count) : -1,
                 children.size());
  if (id) {
    output.append(id->get_bytes());
  }
  for (const CacheTree& child : children) {
    child.encode(output);
  }
}

CacheTree CacheTree::decode(Decoder& decoder, git::HashAlgorithm algorithm) {
  return decode_node(decoder, algorithm, 0);
}

}  // namespace weir::client
