# The two libraries that run inside a standby: the shim, and the extension for each major version of PostgreSQL
# whose headers are here. Our program carries them all.
set(PGDIODE_PG_BINS "$ENV{PGDIODE_PG_BINS}" CACHE STRING "PostgreSQL's bin directories besides Debian's, with colons")
string(REPLACE ":" ";" bins "${PGDIODE_PG_BINS}")
set(named)
foreach(bin IN LISTS bins)
  execute_process(COMMAND ${bin}/pg_config --includedir-server OUTPUT_VARIABLE found OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(NOT EXISTS "${found}/postgres.h")
    message(WARNING "No extension is built for ${bin}, since no pg_config there leads to a server's headers")
  endif()
  list(APPEND named ${found})
endforeach()
file(GLOB packaged CONFIGURE_DEPENDS /usr/include/postgresql/*/server /usr/pgsql-*/include/server)

# Headers that were configured on an older C library ask for this one, which <locale.h> has since absorbed.
file(CONFIGURE OUTPUT xlocale.h CONTENT "#include <locale.h>\n")

# They run inside PostgreSQL, so they take none of our options, such as sanitizers.
set_directory_properties(PROPERTIES LINK_OPTIONS "LINKER:--as-needed,-z,now,-Bsymbolic-functions" COMPILE_OPTIONS
  "-O2;-Wall;-Wextra;-Wno-missing-field-initializers;-fno-exceptions;-fno-strict-aliasing;-fvisibility-inlines-hidden")
include_directories(${PROJECT_SOURCE_DIR}/src)
set(CMAKE_SHARED_MODULE_PREFIX "")
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB shim CONFIGURE_DEPENDS shim/*.cc)
add_library(pgdiode-shim MODULE ${shim})
target_compile_options(pgdiode-shim PRIVATE -fno-builtin -U_FORTIFY_SOURCE)

file(GLOB common CONFIGURE_DEPENDS *.cc)
file(GLOB fast_replay CONFIGURE_DEPENDS replay/*.cc)
set(libraries pgdiode-shim)
set(carried "")
foreach(headers IN LISTS named packaged)
  if(NOT EXISTS ${headers}/postgres.h)
    continue()
  endif()
  file(STRINGS ${headers}/pg_config.h major REGEX "define PG_MAJORVERSION_NUM")
  string(REGEX MATCH "[0-9]+" major "${major}")
  set(name pgdiode-pg${major})
  if(major LESS 14 OR major GREATER 18 OR TARGET ${name})
    continue()
  endif()
  message(STATUS "Mirrors can run PostgreSQL ${major}, by the headers in ${headers}")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers}/pg_config.h)
  set(sources ${common})
  if(major GREATER 14)
    list(APPEND sources ${fast_replay})
  endif()

  # As one translation unit, PostgreSQL's headers are read once, and replay's small functions are inlined.
  add_library(${name} MODULE ${sources})
  target_include_directories(${name} SYSTEM PRIVATE ${headers} ${CMAKE_CURRENT_BINARY_DIR})
  set_target_properties(${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0 CXX_VISIBILITY_PRESET hidden
                                           EXPORT_COMPILE_COMMANDS OFF)
  list(APPEND libraries ${name})
  string(APPEND carried "CARRY(${major}, \"${PROJECT_BINARY_DIR}/${name}.so\")\n")

  # Nothing builds this target. It gives clang-tidy a command for each file, with one version's headers.
  if(major GREATER 14 AND NOT TARGET pgext_for_lint)
    add_library(pgext_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})
    target_include_directories(pgext_for_lint SYSTEM PRIVATE ${headers} ${CMAKE_CURRENT_BINARY_DIR})
  endif()
endforeach()

# For postgres/standby/process/libraries.cc.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/carried/extensions.inc CONTENT "${carried}")
set_property(GLOBAL PROPERTY PGDIODE_STANDBY_LIBRARIES ${libraries})
