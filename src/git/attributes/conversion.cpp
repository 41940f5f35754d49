#include "git/attributes/conversion.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <iconv.h>

#include <algorithm>
#include <array>

namespace weir::git {
namespace {

// Git's heuristic: a NUL, a carriage return without a line feed, or more than one control character
// in 128 printable ones. A final end-of-file character (0x1a) is not counted.
bool looks_binary(ByteView content) {
  constexpr std::string_view kPrintableControls = "\b\t\x1b\f";
  constexpr size_t kPrintablePerControl = 128;
  size_t printable_count = 0;
  size_t control_count = 0;
  for (size_t index = 0; index < content.size(); ++index) {
    const char byte = content[index];
    if (byte == '\0' || (byte == '\r' && !content.substr(index).starts_with("\r\n"))) {
      return true;
    }
    if (byte == '\r' || byte == '\n' || (byte == '\x1a' && index + 1 == content.size())) {
      continue;
    }
    const bool is_control = byte == '\x7f' || static_cast<unsigned char>(byte) < ' ';
    if (is_control && kPrintableControls.find(byte) == ByteView::npos) {
      ++control_count;
    } else {
      ++printable_count;
    }
  }
  return printable_count / kPrintablePerControl < control_count;
}

std::optional<Bytes> add_carriage_returns(TextDetection text, ByteView content) {
  if (text == TextDetection::automatic &&
      (content.find('\r') != ByteView::npos || looks_binary(content))) {
    return std::nullopt;
  }
  Bytes output;
  output.reserve(content.size() + std::ranges::count(content, '\n'));
  for (size_t end = content.find('\n'); end != ByteView::npos; end = content.find('\n')) {
    const ByteView line = content.substr(0, end);
    output.append(line).append(line.ends_with('\r') ? "\n" : "\r\n");
    content.remove_prefix(end + 1);
  }
  return output.append(content);
}

std::optional<Bytes> remove_carriage_returns(TextDetection text, ByteView content) {
  if (text == TextDetection::automatic && looks_binary(content)) {
    return std::nullopt;
  }
  return absl::StrReplaceAll({content.data(), content.size()}, {{"\r\n", "\n"}});
}

// Replaces "$Id$" and "$Id: ...$" by `replacement`. With `keeps_foreign_ids`, a keyword with a
// space inside its value belongs to another version control system and stays.
Bytes replace_idents(ByteView content, std::string_view replacement, bool keeps_foreign_ids) {
  constexpr std::string_view kOpening = "$Id";
  Bytes output;
  for (size_t start = content.find(kOpening); start != ByteView::npos;
       start = content.find(kOpening)) {
    output.append(content.substr(0, start));
    content.remove_prefix(start + kOpening.size());
    const size_t end = content.find_first_of("$\n");
    const ByteView value = content.substr(0, end);
    const bool is_keyword =
        end != ByteView::npos && content[end] == '$' && (value.empty() || value.starts_with(':'));
    const bool is_foreign = value.size() > 2 && value.find(' ', 2) < value.size() - 1;
    if (is_keyword && !(keeps_foreign_ids && is_foreign)) {
      output.append(replacement);
      content.remove_prefix(end + 1);
    } else {
      output.append(kOpening);
    }
  }
  return output.append(content);
}

// Git accepts one name that the C library lacks.
const char* get_iconv_name(const std::string& encoding) {
  return absl::EqualsIgnoreCase(encoding, "latin-1") ? "ISO-8859-1" : encoding.c_str();
}

// Git adds the names UTF-16LE-BOM and UTF-16BE-BOM to those of the C library.
bool has_byte_order_mark(const std::string& encoding) {
  return std::ranges::any_of(
      std::array{"UTF-16LE-BOM", "UTF-16BE-BOM", "UTF16LE-BOM", "UTF16BE-BOM"},
      [&](const char* name) { return absl::EqualsIgnoreCase(encoding, name); });
}

std::optional<Bytes> encode_text(ByteView content, const std::string& encoding) {
  if (!has_byte_order_mark(encoding)) {
    return transcode(content, "UTF-8", encoding);
  }
  return transcode(Bytes("\xef\xbb\xbf").append(content), "UTF-8",
                   encoding.substr(0, encoding.rfind('-')));
}

std::optional<Bytes> decode_text(ByteView content, const std::string& encoding) {
  return transcode(content, has_byte_order_mark(encoding) ? "UTF-16" : encoding, "UTF-8");
}

// The result of a sequence of steps, each of which may leave the content unchanged.
class Pipeline {
 public:
  explicit Pipeline(ByteView input) : input_(input) {}

  ByteView get_content() const { return output_ ? *output_ : input_; }
  void apply(std::optional<Bytes> result) {
    if (result && *result != get_content()) {
      output_ = std::move(result);
    }
  }
  std::optional<Bytes> take_output() { return std::move(output_); }

 private:
  ByteView input_;
  std::optional<Bytes> output_;
};

}  // namespace

std::optional<Bytes> transcode(ByteView content, const std::string& from, const std::string& to) {
  const iconv_t converter = ::iconv_open(get_iconv_name(to), get_iconv_name(from));
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return std::nullopt;
  }
  const absl::Cleanup close_converter = [&] { ::iconv_close(converter); };
  Bytes output;
  char* input = const_cast<char*>(content.data());
  for (size_t input_size = content.size(); input_size > 0;) {
    char buffer[16 * kKibibyte];
    char* end = buffer;
    size_t free_size = sizeof(buffer);
    if (::iconv(converter, &input, &input_size, &end, &free_size) == SIZE_MAX && errno != E2BIG) {
      return std::nullopt;
    }
    output.append(buffer, end);
  }
  return output;
}

Bytes decode_user_text(ByteView content) {
  const bool is_utf16 = content.starts_with("\xff\xfe") || content.starts_with("\xfe\xff");
  std::optional<Bytes> decoded = is_utf16 ? decode_text(content, "UTF-16") : std::nullopt;
  return decoded ? std::move(*decoded) : Bytes(content);
}

bool is_encoding_supported(const std::string& encoding) {
  return encode_text("a", encoding).has_value();
}

std::optional<Bytes> convert_to_file(const Conversion& conversion, const ObjectId& id,
                                     ByteView blob) {
  Pipeline pipeline(blob);
  if (conversion.expands_ident) {
    pipeline.apply(replace_idents(blob, fmt::format("$Id: {} $", id), true));
  }
  if (conversion.writes_crlf) {
    pipeline.apply(add_carriage_returns(conversion.text, pipeline.get_content()));
  }
  if (!conversion.encoding.empty() && !blob.empty()) {
    pipeline.apply(encode_text(pipeline.get_content(), conversion.encoding));
  }
  return pipeline.take_output();
}

std::optional<Bytes> convert_to_blob(const Conversion& conversion, ByteView file) {
  Pipeline pipeline(file);
  if (!conversion.encoding.empty()) {
    pipeline.apply(decode_text(file, conversion.encoding));
  }
  if (conversion.text != TextDetection::never) {
    pipeline.apply(remove_carriage_returns(conversion.text, pipeline.get_content()));
  }
  if (conversion.expands_ident) {
    pipeline.apply(replace_idents(pipeline.get_content(), "$Id$", false));
  }
  return pipeline.take_output();
}

}  // namespace weir::git
