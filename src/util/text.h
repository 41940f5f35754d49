// Conversions between values and text.

#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "util/bytes.h"

namespace weir {

std::string encode_hex(ByteView bytes);
// Accepts either case. Returns nullopt for an odd length or a character that is not a hex digit.
std::optional<Bytes> decode_hex(std::string_view hex);

std::string encode_base64(ByteView bytes);
std::optional<Bytes> decode_base64(std::string_view text);

// Escapes control characters, so that a user's text cannot forge a log line, a header or a
// terminal sequence.
std::string escape_text(std::string_view text);
// As escape_text(), but keeps line feeds and tabs.
std::string escape_lines(std::string_view text);
// Returns escape_text(text) in single quotes, shortened if it is very long.
std::string quote_text(std::string_view text);

// Decodes `text` if it is in double quotes with C escapes, as Git prints a name with unusual bytes.
// Any other text is returned unchanged.
std::string unquote_c_string(std::string_view text);

// Accepts decimal digits only, with no sign or space.
std::optional<uint64_t> parse_unsigned(std::string_view text);

// Parses a count with an optional binary unit: "4096", "64k", "10MiB", "2GB". Throws invalid_input.
uint64_t parse_byte_count(std::string_view text);
// Returns text such as "512 B" or "1.5 GiB".
std::string format_byte_count(uint64_t byte_count);

// Parses a count with one of the units ms, s, m, h and d, such as "14d". Throws invalid_input.
std::chrono::milliseconds parse_duration(std::string_view text);
// Uses the largest unit that is exact, so parse_duration() returns `duration` again.
std::string format_duration(std::chrono::milliseconds duration);

// Removes a leading UTF-8 byte order mark.
std::string_view strip_byte_order_mark(std::string_view text);

// Splits a user-edited file into lines, with no byte order mark and no surrounding white space.
// Blank lines are kept, so an index is a line number minus one. The result points into `text`.
std::vector<std::string_view> split_trimmed_lines(std::string_view text);

}  // namespace weir
