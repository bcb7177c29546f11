# The two libraries that run inside a standby: the shim, and the extension for each major version of PostgreSQL
# whose headers are here. Our program carries them all.
# They run inside PostgreSQL, so they take none of our options, such as sanitizers.
set_directory_properties(PROPERTIES LINK_OPTIONS "LINKER:--as-needed,-z,now,-Bsymbolic-functions" COMPILE_OPTIONS
  "-O2;-Wall;-Wextra;-Wno-missing-field-initializers;-fno-exceptions;-fno-strict-aliasing;-fvisibility-inlines-hidden")
include_directories(${PROJECT_SOURCE_DIR}/src)
set(CMAKE_SHARED_MODULE_PREFIX "")
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_library(older_glibc OBJECT shared/older_glibc.cc)
set_target_properties(older_glibc PROPERTIES POSITION_INDEPENDENT_CODE ON)
foreach(symbol dlsym dlopen dladdr stat lstat fstat timer_create timer_settime strlcpy
               __isoc23_sscanf __isoc23_strtoul __isoc23_strtoull _ZSt24__throw_out_of_range_fmtPKcz)
  target_link_options(older_glibc INTERFACE LINKER:--wrap=${symbol})
endforeach()
link_libraries(older_glibc)

file(GLOB shim CONFIGURE_DEPENDS shim/*.cc)
add_library(pgdiode-shim MODULE ${shim})
target_compile_options(pgdiode-shim PRIVATE -fno-builtin -U_FORTIFY_SOURCE)
# The parts of the shim that a hub needs.
add_library(pgdiode-hub-shim MODULE shim/allocations.cc shim/temporary_files.cc hub_shim/file_calls.cc)
target_compile_options(pgdiode-hub-shim PRIVATE -fno-builtin)

# See history/libraries.h.
add_library(parquet_decoder OBJECT ${PROJECT_SOURCE_DIR}/src/lake/parquet/decoder.cc)
set_target_properties(parquet_decoder PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden
                                                 EXPORT_COMPILE_COMMANDS OFF)
foreach(symbol crc32_z ZSTD_getFrameContentSize ZSTD_decompressDCtx)
  target_link_options(parquet_decoder INTERFACE LINKER:--wrap=${symbol})
endforeach()

file(GLOB common CONFIGURE_DEPENDS *.cc history/*.cc)
file(GLOB fast_replay CONFIGURE_DEPENDS replay/*.cc)
set(libraries pgdiode-shim pgdiode-hub-shim)
set(carried "")
foreach(major IN LISTS PGDIODE_PG_MAJORS)
  set(name pgdiode-pg${major})
  if(major LESS 14 OR major GREATER 19)
    continue()
  endif()
  list(GET PGDIODE_PG${major}_INCLUDES 0 headers)
  message(STATUS "Mirrors can run PostgreSQL ${major}, by the headers in ${headers}")
  set(sources ${common})
  if(major GREATER 14)
    list(APPEND sources ${fast_replay})
  endif()

  # As one translation unit, PostgreSQL's headers are read once, and replay's small functions are inlined.
  add_library(${name} MODULE ${sources})
  target_link_libraries(${name} parquet_decoder)
  target_include_directories(${name} SYSTEM PRIVATE ${PGDIODE_PG${major}_INCLUDES})
  set_target_properties(${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0 CXX_VISIBILITY_PRESET hidden
                                           EXPORT_COMPILE_COMMANDS OFF)
  list(APPEND libraries ${name})
  string(APPEND carried "CARRY(${major}, \"${PROJECT_BINARY_DIR}/${name}.so\")\n")

  # Nothing builds this target. It gives clang-tidy a command for each file, with one version's headers.
  if(major GREATER 14 AND NOT TARGET pgext_for_lint)
    add_library(pgext_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})
    target_include_directories(pgext_for_lint SYSTEM PRIVATE ${PGDIODE_PG${major}_INCLUDES})
  endif()
endforeach()

# For standby/process/libraries.cc.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/carried/extensions.inc CONTENT "${carried}")
set_property(GLOBAL PROPERTY PGDIODE_STANDBY_LIBRARIES ${libraries})
