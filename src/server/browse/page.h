// A page of the JSON API (docs/users/browse-api.md).

#pragma once

#include <nlohmann/json.hpp>

#include "server/browse/revision_reader.h"

namespace weir::server {

struct PageRequest {
  static constexpr uint64_t kDefaultItemCount = 100;
  static constexpr uint64_t kMaxItemCount = 1000;

  uint64_t item_count = kDefaultItemCount;
  Bytes cursor;  // Where the previous page has ended, or empty.

  // Reads the query parameters "limit" and "cursor". Throws invalid_input.
  static PageRequest parse(const net::Request& request);
};

// Collects the items of one page.
class PageBuilder {
 public:
  explicit PageBuilder(const PageRequest& request) : max_item_count_(request.item_count) {}

  // Whether the page has room for the item at `cursor`. If not, the next page starts there.
  bool reserve_item(ByteView cursor, size_t text_bytes);
  void add_item(nlohmann::json item) { items_.push_back(std::move(item)); }
  // Ends the page early. The next one starts at `cursor`.
  void end_page(ByteView cursor);
  bool is_full() const { return next_cursor_.has_value(); }

  nlohmann::json take_page();
  // With the field "revision".
  nlohmann::json take_page(const RevisionReader& revision);

 private:
  const uint64_t max_item_count_;
  nlohmann::json items_ = nlohmann::json::array();
  size_t text_bytes_ = 0;
  std::optional<std::string> next_cursor_;
};

}  // namespace weir::server
