cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.6.0 DESCRIPTION "Replicated Git server and partial-clone client" LANGUAGES C CXX)

option(WEIR_BUILD_TESTS "Build the unit tests" ON)
# It saves about 1 ms of each client command (journal/start-up-time.md). It is off because a fix in
# OpenSSL then needs a new client. Turn it on if you rebuild the client for each OpenSSL update.
option(WEIR_STATIC_OPENSSL "Link OpenSSL statically into weir and git-remote-weir" OFF)
set(WEIR_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(cmake/compiler.cmake)
if(WIN32)
  include(cmake/windows.cmake)
else()
  include(cmake/dependencies.cmake)
endif()
include(cmake/targets.cmake)

weir_add_schemas()

# Dependencies point from each line to earlier lines only.
weir_add_library(util fmt::fmt spdlog::spdlog TBB::tbb absl::flat_hash_map absl::flat_hash_set
                 absl::btree absl::inlined_vector absl::function_ref absl::strings PkgConfig::xxhash
                 OpenSSL::Crypto nlohmann_json::nlohmann_json weir_schemas)
weir_add_library(platform weir_util)
weir_add_library(git weir_platform PkgConfig::libdeflate PkgConfig::libisal ZLIB::ZLIB)
weir_add_library(net weir_platform Boost::headers OpenSSL::SSL PkgConfig::libcurl ZLIB::ZLIB)
weir_add_library(wire weir_git PkgConfig::libzstd roaring)
weir_add_library(client weir_wire weir_net PkgConfig::fuse3)
weir_add_program(git-remote-weir src/cli/remote_helper weir_client)
# weir uses the segment format to check backups. It loads none of weir_storage's shared libraries.
weir_add_program(weir src/cli/weir weir_client weir_storage CLI11::CLI11)
if(WIN32)
  weir_add_windows_targets()
  return()
endif()

weir_add_library(storage weir_git roaring PkgConfig::libgit2 PkgConfig::rocksdb)
weir_add_library(graph weir_storage)
weir_add_library(replication weir_git weir_net PkgConfig::rocksdb)
weir_add_library(server weir_graph weir_replication weir_wire prometheus-cpp::core
                 tomlplusplus::tomlplusplus PkgConfig::libutf8proc PkgConfig::cjose
                 PkgConfig::libarchive)
include(cmake/web.cmake)

weir_prefer_static_libraries(weir git-remote-weir)
weir_add_program(weir-server src/cli/server weir_server CLI11::CLI11)
weir_add_program(weir-bench bench/engine weir_client weir_replication weir_storage CLI11::CLI11)
weir_add_program(weir-floor bench/floor weir_git weir_net PkgConfig::libzstd uring CLI11::CLI11)
weir_prefer_static_libraries(weir-floor)

if(WEIR_BUILD_TESTS)
  enable_testing()
  foreach(library util platform git net wire storage graph replication server client)
    weir_add_unit_tests(${library})
  endforeach()
  target_link_libraries(server_test PRIVATE weir_client)  # For the simulation of the swarm.
  add_library(fault_injection MODULE tests/support/fault_injection/fault_injection.cpp
                                     tests/support/fault_injection/detach_log.cpp
                                     tests/support/fault_injection/sha1_alias.cpp)
  add_library(jitter MODULE tests/support/fault_injection/jitter.cpp)
  set_target_properties(fault_injection jitter
                        PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  include(cmake/fuzzing.cmake)
endif()

include(cmake/packaging.cmake)
