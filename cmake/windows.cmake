# The cross build of the client for Windows, with the libraries of
# scripts/install-windows-toolchain. Run it through scripts/build-windows.

enable_language(RC)

find_package(fmt REQUIRED)
find_package(GTest REQUIRED CONFIG)
find_package(spdlog REQUIRED)
find_package(TBB REQUIRED)

# The features that only Linux has, as in scripts/check_portability.py.
set(weir_excluded_sources "/linux/|^src/client/(following|virtual)/|/call_once.cpp")

set(prefix ${WEIR_TOOLCHAIN_DIRECTORY}/prefix)
set(conda ${WEIR_TOOLCHAIN_DIRECTORY}/conda/Library)
include_directories(SYSTEM ${prefix}/include ${conda}/include)
add_compile_definitions(NOGDI WIN32_LEAN_AND_MEAN)
# Abseil and CRoaring include deprecated headers. The programs are shipped without debug data.
add_compile_options("-Wno-#warnings" -Wno-error -g0)
# Threads get the stack size of the program's header. It is that of Linux.
add_link_options(LINKER:--gc-sections,--stack,8388608)

# weir_import_library(NAME [LIBRARY...]) defines the target that dependencies.cmake finds on Linux.
function(weir_import_library name)
  add_library(${name} INTERFACE IMPORTED)
  target_link_libraries(${name} INTERFACE ${ARGN})
endfunction()

# Debian's package files for Abseil have options that only an ELF linker knows.
file(GLOB abseil_archives ${prefix}/lib/libabsl_*.a)
foreach(name btree flat_hash_map flat_hash_set function_ref inlined_vector strings)
  weir_import_library(absl::${name} ${abseil_archives} dbghelp)
endforeach()
weir_import_library(Boost::headers)
weir_import_library(CLI11::CLI11)
weir_import_library(nlohmann_json::nlohmann_json)
weir_import_library(OpenSSL::Crypto ${conda}/lib/libcrypto.lib)
weir_import_library(OpenSSL::SSL ${conda}/lib/libssl.lib)
weir_import_library(PkgConfig::fuse3)
weir_import_library(PkgConfig::libcurl ${prefix}/lib/libcurl.dll.a)
weir_import_library(PkgConfig::libdeflate ${conda}/lib/deflate.lib)
weir_import_library(PkgConfig::libisal ${prefix}/lib/libisal.a)
weir_import_library(PkgConfig::libzstd ${conda}/lib/zstd.lib)
weir_import_library(PkgConfig::xxhash ${prefix}/lib/libxxhash.a)
weir_import_library(protobuf::libprotobuf-lite ${prefix}/lib/libprotobuf-lite.a)
weir_import_library(roaring ${prefix}/lib/libroaring.a)
weir_import_library(ZLIB::ZLIB ${conda}/lib/zlib.lib)
find_program(protoc_path protoc REQUIRED)
add_executable(protobuf::protoc IMPORTED)
set_target_properties(protobuf::protoc PROPERTIES IMPORTED_LOCATION ${protoc_path})

link_libraries(${conda}/lib/iconv.lib bcrypt iphlpapi ntdll pthread ws2_32)
# These are linked as objects. No symbol refers to the manifest, and libstdc++ has call_once's too.
add_library(weir_runtime OBJECT packaging/windows/manifest.rc src/platform/windows/call_once.cpp)
target_include_directories(weir_runtime PRIVATE packaging/windows)

# Call it after the programs have been added.
function(weir_add_windows_targets)
  set(segment_sources entry_check entry_table paged_array segment_id windows/page_cache)
  list(TRANSFORM segment_sources REPLACE "(.+)" "src/storage/segment/\\1.cpp")
  add_library(weir_storage STATIC ${segment_sources})
  target_link_libraries(weir_storage PUBLIC weir_git)
  # For the bit fields of storage::Entry.
  target_compile_options(weir_storage PUBLIC -mno-ms-bitfields)

  add_executable(weir-windows-test)
  file(GLOB sources CONFIGURE_DEPENDS tests/windows/suite/*.cpp)
  set(portable_tests contract file ordered_stages)
  list(TRANSFORM portable_tests REPLACE "(.+)" "tests/unit/platform/\\1_test.cpp")
  target_sources(weir-windows-test PRIVATE ${sources} ${portable_tests})
  target_include_directories(weir-windows-test PRIVATE tests/unit tests/windows)
  target_link_libraries(weir-windows-test PRIVATE weir_platform GTest::gmock_main)

  add_executable(sh tests/windows/shell.cpp)
  target_link_libraries(sh PRIVATE weir_platform)
  set_target_properties(sh PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/shell)

  set(programs weir git-remote-weir weir-windows-test)
  foreach(program ${programs} sh)
    target_link_libraries(${program} PRIVATE weir_runtime)
  endforeach()

  file(GLOB libraries ${WEIR_TOOLCHAIN_DIRECTORY}/runtime/*.dll)
  file(COPY ${libraries} DESTINATION ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  install(TARGETS ${programs} DESTINATION bin)
  install(FILES ${libraries} DESTINATION bin)
  install(DIRECTORY ${WEIR_TOOLCHAIN_DIRECTORY}/licenses docs DESTINATION .)
  install(FILES README.md CHANGELOG.md DESTINATION .)
  install(CODE "set(doc_directory .)")
  install(SCRIPT cmake/replace_journal_links.cmake)
endfunction()

set(CPACK_GENERATOR ZIP)
set(CPACK_PACKAGE_FILE_NAME weir-${PROJECT_VERSION}-windows-x64)
set(CPACK_STRIP_FILES ON)
include(CPack)
