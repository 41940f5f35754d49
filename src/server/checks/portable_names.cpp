#include "server/checks/portable_names.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <optional>

#include "util/c_pointer.h"

namespace weir::server {
namespace {

constexpr size_t kMaxNameBytes = 255;

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](char byte) { return absl::ascii_isascii(byte); });
}

// Returns nullopt unless `text` is UTF-8.
std::optional<std::string> fold_unicode(std::string_view text) {
  utf8proc_uint8_t* result = nullptr;
  const utf8proc_ssize_t size = utf8proc_map(
      reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
      static_cast<utf8proc_ssize_t>(text.size()), &result,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_DECOMPOSE | UTF8PROC_CASEFOLD));
  const CPointer<utf8proc_uint8_t, std::free> owner(result);
  if (size < 0) {
    return std::nullopt;
  }
  return std::string(reinterpret_cast<const char*>(result), size);
}

// Windows reserves these with any extension, and ignores spaces before the extension.
bool is_device_name(std::string_view name) {
  constexpr std::array<std::string_view, 6> kNames = {"con", "prn",    "aux",
                                                      "nul", "conin$", "conout$"};
  std::string stem(name.substr(0, name.find('.')));
  stem.erase(stem.find_last_not_of(' ') + 1);
  absl::AsciiStrToLower(&stem);
  if (stem.size() == 4 && absl::ascii_isdigit(stem.back())) {
    return (stem.starts_with("com") && stem.back() != '0') || stem.starts_with("lpt");
  }
  return std::ranges::count(kNames, stem) > 0;
}

}  // namespace

bool is_utf8(std::string_view text) {
  return is_ascii(text) || fold_unicode(text);
}

std::string fold_name(std::string_view name) {
  if (std::optional<std::string> folded = is_ascii(name) ? std::nullopt : fold_unicode(name)) {
    return std::move(*folded);
  }
  std::string folded(name);
  absl::AsciiStrToLower(&folded);
  return folded;
}

std::string_view find_name_defect(std::string_view name) {
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < ' '; }) ||
      name.find_first_of(R"(<>:"\|?*)") != std::string_view::npos) {
    return R"(Windows allows no control character and none of <>:"\|?* in a name)";
  }
  if (name.ends_with('.') || name.ends_with(' ')) {
    return "Windows allows no name that ends in a period or a space";
  }
  if (is_device_name(name)) {
    return "Windows reserves that name for a device";
  }
  if (name.size() > kMaxNameBytes) {
    return "a name has at most 255 bytes";
  }
  if (!is_utf8(name)) {
    return "macOS allows only names in UTF-8";
  }
  return {};
}

}  // namespace weir::server
