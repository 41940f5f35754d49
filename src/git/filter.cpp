#include "git/filter.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

[[noreturn]] void throw_invalid_filter(std::string_view spec, std::string_view cause) {
  throw Error(ErrorCode::invalid_input, "invalid filter {}: {}", quote_text(spec), cause);
}

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

// Git's syntax: decimal, 0x hex or 0 octal, then an optional k, m or g.
uint64_t parse_number(std::string_view spec, std::string_view text) {
  int base = text.starts_with('0') ? 8 : 10;
  if (consume_prefix(text, "0x") || consume_prefix(text, "0X")) {
    base = 16;
  }
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  const std::string_view unit(end, text.end());
  const size_t unit_index = unit.size() == 1 ? std::string_view("kKmMgG").find(unit) : unit.npos;
  if (error != std::errc() || (!unit.empty() && unit_index == unit.npos)) {
    throw_invalid_filter(spec, "expected a number with an optional k, m or g");
  }
  const size_t shift = unit.empty() ? 0 : 10 * (unit_index / 2 + 1);
  if (value > std::numeric_limits<uint64_t>::max() >> shift) {
    throw_invalid_filter(spec, "the number is too large");
  }
  return value << shift;
}

// Inside `combine:` these must be percent-encoded.
bool is_reserved(char character) {
  constexpr std::string_view kReserved = "~`!@#$^&*()[]{}\\;'\",<>?";
  return static_cast<uint8_t>(character) <= ' ' || kReserved.find(character) != kReserved.npos;
}

std::string decode_part(std::string_view part) {
  std::string decoded;
  for (size_t index = 0; index < part.size(); ++index) {
    if (is_reserved(part[index])) {
      throw_invalid_filter(part, fmt::format("{} must be percent-encoded inside combine:",
                                             quote_text(part.substr(index, 1))));
    }
    const auto byte = part[index] == '%' ? decode_hex(part.substr(index + 1, 2)) : std::nullopt;
    if (byte && byte->size() == 1) {
      decoded += *byte;
      index += 2;
    } else {
      decoded += part[index];
    }
  }
  return decoded;
}

std::string encode_part(std::string_view part) {
  std::string encoded;
  for (const char character : part) {
    if (is_reserved(character) || character == '%' || character == '+') {
      encoded += '%' + encode_hex({&character, 1});
    } else {
      encoded += character;
    }
  }
  return encoded;
}

void lower_limit(std::optional<uint64_t>& limit, uint64_t value) {
  limit = std::min(limit.value_or(value), value);
}

class FilterParser {
 public:
  void add_spec(std::string_view spec) {
    if (++part_count_ > kMaxFilterParts) {
      throw Error(ErrorCode::limit_exceeded, "a filter has more than {} parts", kMaxFilterParts);
    }
    std::string_view argument = spec;
    if (spec == "blob:none") {
      filter_.blob_size_limit = 0;
    } else if (consume_prefix(argument, "blob:limit=")) {
      lower_limit(filter_.blob_size_limit, parse_number(spec, argument));
    } else if (consume_prefix(argument, "tree:")) {
      lower_limit(filter_.tree_depth_limit, parse_number(spec, argument));
    } else if (consume_prefix(argument, "object:type=")) {
      const std::optional<ObjectType> type = parse_object_type(argument);
      if (!type) {
        throw_invalid_filter(spec, "expected the type blob, tree, commit or tag");
      }
      filter_.type_mask &= 1 << static_cast<int>(*type);
    } else if (consume_prefix(argument, "sparse:oid=") && !argument.empty()) {
      filter_.sparse_expressions.emplace_back(argument);
    } else if (consume_prefix(argument, "combine:") && !argument.empty()) {
      add_combination(argument);
    } else {
      throw_invalid_filter(spec,
                           "expected blob:none, blob:limit=N, tree:N, object:type=T, "
                           "sparse:oid=BLOB or combine:A+B");
    }
  }

  const ObjectFilter& get_filter() const { return filter_; }

 private:
  void add_combination(std::string_view parts) {
    while (!parts.empty()) {
      const std::string_view part = parts.substr(0, parts.find('+'));
      parts.remove_prefix(std::min(part.size() + 1, parts.size()));
      if (!part.empty()) {
        add_spec(decode_part(part));
      }
    }
  }

  ObjectFilter filter_;
  size_t part_count_ = 0;
};

}  // namespace

ObjectFilter ObjectFilter::parse(std::string_view spec) {
  FilterParser parser;
  parser.add_spec(spec);
  return parser.get_filter();
}

std::string ObjectFilter::to_spec() const {
  std::vector<std::string> parts;
  if (blob_size_limit) {
    parts.push_back(*blob_size_limit == 0 ? "blob:none"
                                          : fmt::format("blob:limit={}", *blob_size_limit));
  }
  if (tree_depth_limit) {
    parts.push_back(fmt::format("tree:{}", *tree_depth_limit));
  }
  if (type_mask == 0) {
    parts.insert(parts.end(), {"object:type=blob", "object:type=tree"});
  } else if (type_mask != kAllTypes) {
    const auto type = static_cast<ObjectType>(std::countr_zero(type_mask));
    parts.push_back(fmt::format("object:type={}", to_string(type)));
  }
  for (const std::string& expression : sparse_expressions) {
    parts.push_back("sparse:oid=" + expression);
  }
  if (parts.size() <= 1) {
    return parts.empty() ? "" : parts.front();
  }
  std::ranges::transform(parts, parts.begin(), encode_part);
  return fmt::format("combine:{}", fmt::join(parts, "+"));
}

}  // namespace weir::git
