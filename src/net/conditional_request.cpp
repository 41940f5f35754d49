#include "net/conditional_request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "util/text.h"

namespace weir::net {
namespace {

constexpr int kOk = 200;
constexpr int kPartialContent = 206;
constexpr int kNotModified = 304;
constexpr int kPreconditionFailed = 412;
constexpr int kRangeNotSatisfiable = 416;

bool match_entity_tag(std::string_view list, std::string_view entity_tag, bool accepts_weak_tag) {
  const std::vector<std::string> items = absl::StrSplit(std::string(list), ',');
  return std::ranges::any_of(items, [&](const std::string& item) {
    const std::string tag(absl::StripAsciiWhitespace(item));
    return tag == "*" || tag == entity_tag ||
           (accepts_weak_tag && tag.starts_with("W/") && tag.substr(2) == entity_tag);
  });
}

// Returns nullopt unless `range` is "bytes=FIRST-LAST", "bytes=FIRST-" or "bytes=-LENGTH".
std::optional<ContentSelection> parse_range(std::string_view range, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t separator = range.find('-');
  if (!range.starts_with(kUnit) || separator == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view first_text = range.substr(kUnit.size(), separator - kUnit.size());
  const std::string_view last_text = range.substr(separator + 1);
  std::optional<uint64_t> first = parse_unsigned(first_text);
  std::optional<uint64_t> last = parse_unsigned(last_text);
  if (first_text.empty() && last) {
    first = size - std::min(*last, size);
    last = UINT64_MAX;
  } else if (last_text.empty()) {
    last = UINT64_MAX;
  }
  if (!first || !last || *last < *first) {
    return std::nullopt;
  }
  if (*first >= size) {
    return ContentSelection{kRangeNotSatisfiable};
  }
  return ContentSelection{kPartialContent, *first, std::min(*last, size - 1) - *first + 1};
}

}  // namespace

ContentSelection select_content(const Headers& request_headers, std::string_view entity_tag,
                                uint64_t size) {
  if (!match_entity_tag(request_headers.find("If-Match").value_or("*"), entity_tag, false)) {
    return {kPreconditionFailed};
  }
  if (match_entity_tag(request_headers.find("If-None-Match").value_or(""), entity_tag, true)) {
    return {kNotModified};
  }
  const ContentSelection whole{kOk, 0, size};
  if (request_headers.find("If-Range").value_or(entity_tag) != entity_tag) {
    return whole;
  }
  return parse_range(request_headers.find("Range").value_or(""), size).value_or(whole);
}

void set_selection_headers(const ContentSelection& selection, std::string_view entity_tag,
                           uint64_t size, Headers& response_headers) {
  response_headers.set("ETag", entity_tag);
  response_headers.set("Accept-Ranges", "bytes");
  if (selection.status == kPartialContent) {
    response_headers.set("Content-Range",
                         fmt::format("bytes {}-{}/{}", selection.offset,
                                     selection.offset + selection.length - 1, size));
  } else if (selection.status == kRangeNotSatisfiable) {
    response_headers.set("Content-Range", fmt::format("bytes */{}", size));
  }
}

}  // namespace weir::net
