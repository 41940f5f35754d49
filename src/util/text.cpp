#include "util/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <span>

#include "util/error.h"

namespace weir {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t factor;
};

constexpr uint64_t kTebibyte = 1024 * kGibibyte;
constexpr auto kByteUnits = std::to_array<Unit>({{"", 1},
                                                 {"b", 1},
                                                 {"k", kKibibyte},
                                                 {"kb", kKibibyte},
                                                 {"kib", kKibibyte},
                                                 {"m", kMebibyte},
                                                 {"mb", kMebibyte},
                                                 {"mib", kMebibyte},
                                                 {"g", kGibibyte},
                                                 {"gb", kGibibyte},
                                                 {"gib", kGibibyte},
                                                 {"t", kTebibyte},
                                                 {"tb", kTebibyte},
                                                 {"tib", kTebibyte}});

// In milliseconds, largest first.
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"d", 86'400'000}, {"h", 3'600'000}, {"m", 60'000}, {"s", 1'000}, {"ms", 1}});

constexpr std::string_view kWhiteSpace = " \t\r\v\f";

std::string_view trim_white_space(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhiteSpace)));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  text = trim_white_space(text);
  const size_t digit_count = std::min(text.size(), text.find_first_not_of("0123456789"));
  const std::optional<uint64_t> count = parse_unsigned(text.substr(0, digit_count));
  const std::string_view suffix = trim_white_space(text.substr(digit_count));
  for (const Unit& unit : units) {
    if (count && unit.suffix == suffix && *count <= INT64_MAX / unit.factor) {
      return *count * unit.factor;
    }
  }
  return std::nullopt;
}

// Returns the size in UTF-8 of the control character that starts `text`, or 0 if there is none.
size_t measure_control_character(std::string_view text) {
  // The C1 controls; the line separators and direction overrides; the direction isolates.
  constexpr auto kRanges = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"\xc2\x80", "\xc2\x9f"},
       {"\xe2\x80\xa8", "\xe2\x80\xae"},
       {"\xe2\x81\xa6", "\xe2\x81\xa9"}});
  if (absl::ascii_isascii(text.front())) {
    return absl::ascii_iscntrl(text.front()) ? 1 : 0;
  }
  for (const auto& [first, last] : kRanges) {
    if (const std::string_view start = text.substr(0, first.size());
        first <= start && start <= last) {
      return first.size();
    }
  }
  return 0;
}

}  // namespace

std::string encode_hex(ByteView bytes) {
  std::string hex(2 * bytes.size(), '\0');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), hex.data());
  return hex;
}

std::optional<Bytes> decode_hex(std::string_view hex) {
  if (hex.size() % 2 != 0 || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return absl::HexStringToBytes({hex.data(), hex.size()});
}

std::string encode_base64(ByteView bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::optional<Bytes> decode_base64(std::string_view text) {
  Bytes bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return std::nullopt;
  }
  return bytes;
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    const size_t control_size = measure_control_character(text);
    if (control_size == 0) {
      escaped += text.front();
    }
    for (const char byte : text.substr(0, control_size)) {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
    text.remove_prefix(std::max<size_t>(control_size, 1));
  }
  return escaped;
}

std::string escape_lines(std::string_view text) {
  std::string escaped;
  for (size_t end = 0; (end = text.find_first_of("\n\t")) != std::string_view::npos;) {
    escaped += escape_text(text.substr(0, end)) + text[end];
    text.remove_prefix(end + 1);
  }
  return escaped + escape_text(text);
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 1024;
  return fmt::format("'{}{}'", escape_text(text.substr(0, kMaxQuotedBytes)),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string unquote_c_string(std::string_view text) {
  std::string unquoted;
  const bool is_quoted = text.size() >= 2 && text.starts_with('"') && text.ends_with('"') &&
                         absl::CUnescape({text.data() + 1, text.size() - 2}, &unquoted);
  return is_quoted ? unquoted : std::string(text);
}

std::optional<uint64_t> parse_unsigned(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return std::nullopt;
  }
  return value;
}

uint64_t parse_byte_count(std::string_view text) {
  if (const auto byte_count =
          parse_quantity(absl::AsciiStrToLower(std::string(text)), kByteUnits)) {
    return *byte_count;
  }
  throw Error(ErrorCode::invalid_input,
              "invalid size {}: expected an integer with an optional unit, such as 512MiB",
              quote_text(text));
}

std::string format_byte_count(uint64_t byte_count) {
  if (byte_count < kKibibyte) {
    return fmt::format("{} B", byte_count);
  }
  constexpr std::string_view kPrefixes = "KMGTPE";
  double value = static_cast<double>(byte_count) / kKibibyte;
  size_t prefix_index = 0;
  for (; value >= kKibibyte; ++prefix_index) {
    value /= kKibibyte;
  }
  return fmt::format("{:.1f} {}iB", value, kPrefixes[prefix_index]);
}

std::chrono::milliseconds parse_duration(std::string_view text) {
  if (const auto milliseconds = parse_quantity(text, kDurationUnits)) {
    return std::chrono::milliseconds(*milliseconds);
  }
  throw Error(ErrorCode::invalid_input,
              "invalid duration {}: expected an integer and a unit in lower case: ms, s, m "
              "(minutes), h or d, such as 90d. There is no unit for weeks, months or years",
              quote_text(text));
}

std::string format_duration(std::chrono::milliseconds duration) {
  const auto count = static_cast<uint64_t>(duration.count());
  const auto* unit = std::ranges::find_if(
      kDurationUnits, [&](const Unit& candidate) { return count % candidate.factor == 0; });
  return fmt::format("{}{}", count / unit->factor, unit->suffix);
}

std::string_view strip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

std::vector<std::string_view> split_trimmed_lines(std::string_view text) {
  std::vector<std::string_view> lines;
  text = strip_byte_order_mark(text);
  while (!text.empty()) {
    const size_t end = std::min(text.size(), text.find_first_of("\r\n"));
    lines.push_back(trim_white_space(text.substr(0, end)));
    const size_t separator_size = text.substr(end).starts_with("\r\n") ? 2 : 1;
    text.remove_prefix(std::min(text.size(), end + separator_size));
  }
  return lines;
}

}  // namespace weir
