# Bundles web/src with esbuild, and embeds it and Debian's JavaScript libraries in weir_server.

find_program(WEIR_ESBUILD esbuild REQUIRED)
set(WEIR_JAVASCRIPT_DIRECTORY /usr/share/javascript CACHE PATH "Where the libjs packages are")

block()
  set(source_directory ${PROJECT_SOURCE_DIR}/web/src)
  set(output_directory ${PROJECT_BINARY_DIR}/generated/web)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_directory}/*)
  set(libraries highlight.js/highlight.min.js marked/marked.min.js chart.js/chart.min.js)
  list(TRANSFORM libraries PREPEND ${WEIR_JAVASCRIPT_DIRECTORY}/)
  set(files ${output_directory}/main.js ${output_directory}/worker.js ${libraries}
            ${source_directory}/index.html ${source_directory}/logo.svg
            ${source_directory}/style.css)
  add_custom_command(
    OUTPUT ${output_directory}/assets.cpp
    COMMAND ${WEIR_ESBUILD} main.tsx worker/worker.ts --bundle --target=es2022 --log-level=warning
            --entry-names=[name] --outdir=${output_directory}
    COMMAND ${CMAKE_COMMAND} -DOUTPUT=${output_directory}/assets.cpp "-DFILES=${files}"
            -P ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake
    WORKING_DIRECTORY ${source_directory}
    DEPENDS ${sources} ${libraries} web/tsconfig.json cmake/embed_files.cmake
    VERBATIM)
  # A library of its own, so that no other object file waits for the generated source.
  add_library(weir_web_assets STATIC ${output_directory}/assets.cpp)
  target_include_directories(weir_web_assets PRIVATE src)
  target_compile_options(weir_web_assets PRIVATE -Wno-overlength-strings)
  target_link_libraries(weir_server PRIVATE weir_web_assets)
endblock()
