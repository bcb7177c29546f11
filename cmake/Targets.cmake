option(PGDIODE_FUZZ "Build the fuzz targets with libFuzzer, which needs clang" OFF)
if(PGDIODE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_custom_target(fuzzers)
endif()
add_custom_target(unit_tests)  # Builds every NAME_test.

# pgdiode_library(NAME [PARTS directories...] [USES libraries...] [TEST_USES libraries...])
#
# Makes the static library NAME from the sources in the directory and its PARTS, and the program NAME_test from their *_test.cc.
# Files named *_main.cc, *_bench.cc and *_fuzz.cc are programs of their own and are left out.
#
# With PGDIODE_FUZZ, each FOO_fuzz.cc becomes the libFuzzer program fuzzers/NAME_FOO. Other builds only compile
# it, which keeps it from rotting and shows it to clang-tidy.
function(pgdiode_library name)
  cmake_parse_arguments(arg "" "" "PARTS;USES;TEST_USES" ${ARGN})
  list(TRANSFORM arg_PARTS APPEND /*.cc)
  file(GLOB files CONFIGURE_DEPENDS *.cc ${arg_PARTS})
  set(sources ${files})
  list(FILTER sources EXCLUDE REGEX "_(test|main|bench|fuzz)\\.cc$")
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${arg_USES})
  pgdiode_precompiled(${name} product)

  set(tests ${files})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test ${name} ${arg_TEST_USES} GTest::gmock_main ${RAPIDCHECK})
    pgdiode_precompiled(${name}_test tests)
    add_dependencies(unit_tests ${name}_test)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
  endif()

  set(fuzzers ${files})
  list(FILTER fuzzers INCLUDE REGEX "_fuzz\\.cc$")
  if(NOT BUILD_TESTING)
    return()
  endif()
  foreach(source IN LISTS fuzzers)
    string(REGEX REPLACE ".*/(.*)_fuzz\\.cc$" "${name}_\\1" fuzzer ${source})
    if(PGDIODE_FUZZ)
      add_executable(${fuzzer}_fuzz ${source})
      target_link_options(${fuzzer}_fuzz PRIVATE -fsanitize=fuzzer)
      target_link_libraries(${fuzzer}_fuzz PRIVATE atomic)  # clang 14 calls it for a structure.
      set_target_properties(${fuzzer}_fuzz PROPERTIES
        OUTPUT_NAME ${fuzzer} RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
      add_dependencies(fuzzers ${fuzzer}_fuzz)
    else()
      add_library(${fuzzer}_fuzz OBJECT ${source})
      pgdiode_precompiled(${fuzzer}_fuzz product)
    endif()
    target_link_libraries(${fuzzer}_fuzz PRIVATE ${name} ${arg_TEST_USES})
  endforeach()
endfunction()
