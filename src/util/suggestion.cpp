#include "util/suggestion.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "util/text.h"

namespace weir {
namespace {

// The Levenshtein distance, ignoring case.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const bool differs = absl::ascii_tolower(character) != absl::ascii_tolower(right[column - 1]);
      const size_t distance =
          std::min({diagonal + (differs ? 1 : 0), row[column] + 1, row[column - 1] + 1});
      diagonal = std::exchange(row[column], distance);
    }
  }
  return row.back();
}

}  // namespace

std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates) {
  constexpr size_t kMaxTypingErrors = 2;
  const auto get_distance = [&](const std::string& other) {
    return compute_edit_distance(name, other);
  };
  const auto nearest = std::ranges::min_element(candidates, {}, get_distance);
  if (nearest == candidates.end() || get_distance(*nearest) > kMaxTypingErrors) {
    return "";
  }
  return fmt::format(" (did you mean {}?)", quote_text(*nearest));
}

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

}  // namespace weir
