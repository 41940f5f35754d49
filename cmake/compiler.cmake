# Language standard, warnings and code generation for every target.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

if(NOT CMAKE_CROSSCOMPILING)
  try_run(unwinding_exit_code is_unwinding_check_built
          SOURCES ${CMAKE_CURRENT_LIST_DIR}/aggregate_unwinding.cpp)
  if(NOT is_unwinding_check_built OR NOT unwinding_exit_code EQUAL 0)
    message(FATAL_ERROR "${CMAKE_CXX_COMPILER} (${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}) "
                        "fails cmake/aggregate_unwinding.cpp, so error paths could free memory twice. "
                        "Run scripts/build, which uses Clang 19.")
  endif()
  add_link_options(-fuse-ld=mold LINKER:--as-needed)
endif()

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Line tables keep profiles and stack traces readable at a small cost in build time.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wnon-virtual-dtor
                    -fno-omit-frame-pointer -fstack-protector-strong
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  # Clang reports std::get_temporary_buffer inside std::stable_sort of libstdc++ 12.
  add_compile_options(-Wno-deprecated-declarations)
endif()
add_compile_definitions(WEIR_VERSION="${PROJECT_VERSION}")

if(WEIR_SANITIZE)
  add_compile_options(-O1 -fsanitize=${WEIR_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${WEIR_SANITIZE})
  # Bounds checks in std::span, std::string_view, std::vector and std::optional.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
