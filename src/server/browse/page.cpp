#include "server/browse/page.h"

#include "util/text.h"

namespace weir::server {
namespace {

// A page ends early once its items have this much text, since a commit may have 64 MiB.
constexpr size_t kMaxPageTextBytes = kMebibyte;

}  // namespace

PageRequest PageRequest::parse(const net::Request& request) {
  PageRequest page;
  if (request.parameters.contains("limit")) {
    page.item_count = request.get_unsigned_parameter("limit");
  }
  if (page.item_count == 0 || page.item_count > kMaxItemCount) {
    throw Error(ErrorCode::invalid_input, "limit is {}; expected 1 to {}", page.item_count,
                kMaxItemCount);
  }
  if (request.parameters.contains("cursor")) {
    const std::optional<Bytes> cursor = decode_hex(request.get_parameter("cursor"));
    if (!cursor) {
      throw Error(ErrorCode::invalid_input, "cursor is not the next_cursor of a page");
    }
    page.cursor = *cursor;
  }
  return page;
}

bool PageBuilder::reserve_item(ByteView cursor, size_t text_bytes) {
  if (!is_full() && (items_.size() == max_item_count_ || text_bytes_ >= kMaxPageTextBytes)) {
    end_page(cursor);
  }
  text_bytes_ += text_bytes;
  return !is_full();
}

void PageBuilder::end_page(ByteView cursor) {
  next_cursor_ = encode_hex(cursor);
}

nlohmann::json PageBuilder::take_page() {
  return {{"items", std::move(items_)},
          {"next_cursor", next_cursor_ ? nlohmann::json(*next_cursor_) : nlohmann::json()}};
}

nlohmann::json PageBuilder::take_page(const RevisionReader& revision) {
  nlohmann::json page = take_page();
  page["revision"] = revision.get_id().to_hex();
  return page;
}

}  // namespace weir::server
