# Writes the definition of get_web_assets() (src/server/web/assets.h).
# Usage: cmake -DOUTPUT=FILE "-DFILES=FILE;..." -P embed_files.cmake

foreach(path ${FILES})
  cmake_path(GET path FILENAME name)
  file(SHA256 ${path} digest)
  file(SIZE ${path} size)
  file(READ ${path} content HEX)
  string(REGEX REPLACE ".." "\\\\x\\0" content "${content}")
  string(APPEND assets "    {\"${name}\", \"${digest}\", {\"${content}\", ${size}}},\n")
endforeach()

file(WRITE ${OUTPUT} "#include \"server/web/assets.h\"

std::span<const weir::server::WebAsset> weir::server::get_web_assets() {
  static constexpr WebAsset kAssets[] = {
${assets}  };
  return kAssets;
}
")
