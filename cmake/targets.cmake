# One target per directory. Every .cpp file below the directory belongs to the target. Those in a
# directory named linux or windows implement portable headers for that system.

# weir_list_sources(VARIABLE DIRECTORY) lists the sources below DIRECTORY that this system builds.
function(weir_list_sources variable directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${directory}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "${weir_excluded_sources}")
  set(${variable} ${sources} PARENT_SCOPE)
endfunction()

# weir_add_schemas() builds weir_schemas from every .proto file below src. src/a/b.proto gives the
# header "a/b.pb.h".
function(weir_add_schemas)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/*.proto)
  add_library(weir_schemas STATIC)
  foreach(schema ${schemas})
    string(REGEX REPLACE "proto$" "pb" stem ${output_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=lite:${output_directory} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS src/${schema})
    target_sources(weir_schemas PRIVATE ${stem}.cc ${stem}.h)
  endforeach()
  target_include_directories(weir_schemas SYSTEM PUBLIC ${output_directory})
  target_link_libraries(weir_schemas PUBLIC protobuf::libprotobuf-lite)
endfunction()

# weir_add_library(NAME DEPENDENCY...) builds src/NAME as weir_NAME.
function(weir_add_library name)
  weir_list_sources(sources src/${name})
  add_library(weir_${name} STATIC ${sources})
  target_include_directories(weir_${name} PUBLIC src)
  target_link_libraries(weir_${name} PUBLIC ${ARGN})
endfunction()

# weir_add_program(NAME DIRECTORY DEPENDENCY...) builds DIRECTORY as bin/NAME.
function(weir_add_program name directory)
  weir_list_sources(sources ${directory})
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# weir_prefer_static_libraries(TARGET...) shortens the start of programs that run for milliseconds.
# Archives that come first on the link line win, and --as-needed then drops their shared libraries.
function(weir_prefer_static_libraries)
  if(WEIR_SANITIZE)
    return() # --exclude-libs would hide the sanitizer's malloc from the shared libraries.
  endif()
  set(names absl_base absl_city absl_hash absl_int128 absl_low_level_hash absl_raw_hash_set
            absl_raw_logging_internal absl_strings absl_strings_internal absl_throw_delegate
            deflate protobuf-lite xxhash z zstd)
  if(WEIR_STATIC_OPENSSL)
    list(APPEND names ssl crypto)
  endif()
  list(TRANSFORM names REPLACE "(.+)" "-l:lib\\1.a")
  foreach(target ${ARGN})
    target_link_options(${target} PRIVATE ${names} LINKER:--gc-sections LINKER:--exclude-libs,ALL)
  endforeach()
endfunction()

# weir_add_unit_tests(NAME) builds tests/unit/NAME as tests/NAME_test.
function(weir_add_unit_tests name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS tests/unit/${name}/*.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE tests/unit)
  target_link_libraries(${name}_test PRIVATE weir_${name} weir_platform GTest::gmock_main rapidcheck)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name}_test)
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 900)
endfunction()
