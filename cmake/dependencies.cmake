# Libraries from Debian 12. scripts/install-dependencies installs them.

set(weir_excluded_sources "/windows/")

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(TBB REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)

foreach(package cjose fuse3 libarchive libcurl libdeflate libgit2 libisal libutf8proc libzstd
                rocksdb)
  pkg_check_modules(${package} REQUIRED IMPORTED_TARGET ${package})
endforeach()
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
# rocksdb.pc asks for -std=c++17 and -fno-rtti, which describe how RocksDB itself was built.
set_target_properties(PkgConfig::rocksdb PROPERTIES INTERFACE_COMPILE_OPTIONS "")

if(WEIR_BUILD_TESTS)
  find_package(GTest REQUIRED)
endif()

# libgit2 can be built with a plain SHA-1, and before 1.9 it has no call that tells.
file(STRINGS ${pkgcfg_lib_libgit2_git2} collision_message REGEX "collision attack detected")
if(NOT collision_message)
  message(FATAL_ERROR "${pkgcfg_lib_libgit2_git2} was built without SHA-1 collision detection")
endif()
