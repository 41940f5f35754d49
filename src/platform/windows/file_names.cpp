#include "platform/file_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr size_t kMaxNameLength = 255;

bool is_forbidden_character(unsigned char character) {
  return character < ' ' || std::string_view(R"(<>:"\|?*)").find(character) != std::string::npos;
}

// Any extension, and spaces before it, still name the device.
bool is_device_name(std::string_view name) {
  std::string stem = absl::AsciiStrToUpper(std::string(name.substr(0, name.find('.'))));
  stem.erase(stem.find_last_not_of(' ') + 1);
  if (stem.starts_with("COM") || stem.starts_with("LPT")) {
    const std::string number = stem.substr(3);
    return (number.size() == 1 && absl::ascii_isdigit(number[0]) && stem != "COM0") ||
           number == "\u00b9" || number == "\u00b2" || number == "\u00b3";
  }
  return stem == "AUX" || stem == "CON" || stem == "CONIN$" || stem == "CONOUT$" || stem == "NUL" ||
         stem == "PRN";
}

// NTFS gives a long name an alias such as PROGRA~1.TXT, so such a name may denote another entry.
bool has_short_name_form(std::wstring_view name) {
  const std::wstring_view stem = name.substr(0, name.find(L'.'));
  const std::wstring_view extension = name.substr(stem.size());
  const size_t tilde_offset = stem.find_last_not_of(L"0123456789");
  return stem.size() <= 8 && extension.size() <= 4 && extension.find(L'.', 1) == extension.npos &&
         tilde_offset != stem.npos && tilde_offset + 1 < stem.size() && stem[tilde_offset] == L'~';
}

}  // namespace

std::optional<std::string_view> find_name_restriction(std::string_view name) {
  const std::wstring wide_name = to_utf16(name);
  if (to_utf8(wide_name) != name) {
    return "it is not valid UTF-8";
  }
  if (std::ranges::any_of(name, is_forbidden_character)) {
    return R"(it contains a control character or one of <>:"\|?*)";
  }
  if (name.ends_with('.') || name.ends_with(' ')) {
    return "it ends with a dot or a space";
  }
  if (is_device_name(name)) {
    return "it is the name of a device";
  }
  if (has_short_name_form(wide_name)) {
    return "it may be the short name of another file";
  }
  if (wide_name.size() > kMaxNameLength) {
    return "it is longer than 255 characters";
  }
  return std::nullopt;
}

std::string fold_path_case(std::string_view path) {
  if (std::ranges::all_of(path, absl::ascii_isascii)) {
    return absl::AsciiStrToUpper({path.data(), path.size()});
  }
  // Without LCMAP_LINGUISTIC_CASING it follows the rules of the file system.
  std::wstring text = to_utf16(path);
  const auto size = static_cast<int>(text.size());
  ::LCMapStringEx(LOCALE_NAME_INVARIANT, LCMAP_UPPERCASE, text.data(), size, text.data(), size,
                  nullptr, nullptr, 0);
  return to_utf8(text);
}

std::string normalize_separators(std::string path) {
  std::ranges::replace(path, '\\', '/');
  return path;
}

}  // namespace weir
