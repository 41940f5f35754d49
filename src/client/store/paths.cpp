#include "client/store/paths.h"

#include <fmt/format.h>

#include <algorithm>

#include "util/text.h"

namespace weir::client {

std::string format_list(std::span<const std::string> items) {
  constexpr size_t kMaxListedItems = 100;
  std::string text;
  for (const std::string& item : items.first(std::min(items.size(), kMaxListedItems))) {
    text.append("\n  ").append(escape_text(item));
  }
  if (items.size() > kMaxListedItems) {
    text += fmt::format("\n  and {} more", items.size() - kMaxListedItems);
  }
  return text;
}

}  // namespace weir::client
