# Precompiles the third-party headers that most files include, which saves about a sixth of a cold build.
# It is off by default because ccache stores such a build only with the settings that scripts/build gives it, which
# turns it on. scripts/lint reads each file without them, so a missing #include still fails.
# See journal/fast-checks.md.
option(PGDIODE_PRECOMPILE "Precompile common third-party headers, with g++" OFF)

# pgdiode_precompiled(TARGET FLAVOUR): lets TARGET use the headers of FLAVOUR, which is product or tests.
function(pgdiode_precompiled target flavour)
  if(TARGET precompiled_${flavour})
    target_precompile_headers(${target} REUSE_FROM precompiled_${flavour})
    # g++ takes them only if the macros that they mention are the same.
    target_compile_definitions(${target} PRIVATE $<TARGET_PROPERTY:precompiled_${flavour},COMPILE_DEFINITIONS>)
  endif()
endfunction()

if(NOT PGDIODE_PRECOMPILE OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  return()
endif()

# Each garbage collection walks all that is precompiled. With this, few files need one.
add_compile_options(--param=ggc-min-heapsize=524288)

file(CONFIGURE OUTPUT precompiled.cc CONTENT "")
function(pgdiode_precompile flavour)
  cmake_parse_arguments(arg "" "" "HEADERS;USES" ${ARGN})
  add_library(precompiled_${flavour} OBJECT ${PROJECT_BINARY_DIR}/precompiled.cc)
  target_link_libraries(precompiled_${flavour} PRIVATE spdlog::spdlog Boost::headers ${arg_USES})
  target_precompile_headers(precompiled_${flavour} PRIVATE
    <algorithm> <array> <atomic> <chrono> <condition_variable> <deque> <filesystem> <functional> <future> <map> <memory>
    <mutex> <optional> <random> <set> <span> <string> <thread> <vector>
    <boost/icl/interval_set.hpp> <fmt/format.h> <nlohmann/json.hpp> <spdlog/spdlog.h> <tl/expected.hpp> ${arg_HEADERS})
endfunction()

pgdiode_precompile(product)
if(BUILD_TESTING)
  pgdiode_precompile(tests HEADERS <gmock/gmock.h> USES GTest::gmock)
endif()
