# The fuzz targets. Every build compiles them and tests their seeds; scripts/fuzz links the fuzzer.

file(GLOB fuzz_sources CONFIGURE_DEPENDS tests/fuzz/targets/*.cpp)
add_library(fuzz_targets STATIC tests/fuzz/fuzz_target.cpp ${fuzz_sources})
target_include_directories(fuzz_targets PUBLIC tests/fuzz PRIVATE tests/unit)
target_link_libraries(fuzz_targets PUBLIC weir_server weir_client)

add_executable(fuzz_seeds_test tests/fuzz/seeds_test.cpp)
target_link_libraries(fuzz_seeds_test PRIVATE fuzz_targets GTest::gmock_main)
add_test(NAME fuzz_seeds COMMAND fuzz_seeds_test)

add_executable(fuzzer EXCLUDE_FROM_ALL tests/fuzz/fuzzer.cpp)
target_link_libraries(fuzzer PRIVATE fuzz_targets)
target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)

set_target_properties(fuzz_seeds_test fuzzer
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
