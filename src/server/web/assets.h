#pragma once

#include <span>
#include <string_view>

namespace weir::server {

struct WebAsset {
  std::string_view name;
  std::string_view digest;  // Of `content`, in hex.
  std::string_view content;
};

// The files of the web interface. cmake/embed_files.cmake generates the definition.
std::span<const WebAsset> get_web_assets();

}  // namespace weir::server
