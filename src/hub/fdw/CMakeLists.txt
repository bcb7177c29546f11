# The hub's foreign-data wrapper, for each major version of PostgreSQL from 15 whose headers are here.
# It runs inside PostgreSQL, so it takes none of our options, such as sanitizers.
set_directory_properties(PROPERTIES LINK_OPTIONS "LINKER:--as-needed,-z,now" COMPILE_OPTIONS
  "-O1;-Wall;-Wextra;-Wno-missing-field-initializers;-fno-exceptions;-fno-rtti;-fno-strict-aliasing;-fstack-protector-strong")
include_directories(${PROJECT_SOURCE_DIR}/src)
set(CMAKE_SHARED_MODULE_PREFIX "")
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(major IN LISTS PGDIODE_PG_MAJORS)
  if(major LESS 15 OR major GREATER 19)
    continue()
  endif()
  set(name pgdiode-hub-pg${major})
  # As one translation unit, PostgreSQL's headers are read once.
  add_library(${name} MODULE ${sources} ${PROJECT_SOURCE_DIR}/src/pgext/reader_log.cc
              ${PROJECT_SOURCE_DIR}/src/pgext/reader_memory.cc ${PROJECT_SOURCE_DIR}/src/pgext/refusals.cc)
  target_include_directories(${name} SYSTEM PRIVATE ${PGDIODE_PG${major}_INCLUDES})
  target_link_libraries(${name} PRIVATE PkgConfig::pq)
  set_target_properties(${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0 CXX_VISIBILITY_PRESET hidden
                                           EXPORT_COMPILE_COMMANDS OFF)

  # Nothing builds this target. It gives clang-tidy a command for each file, with one version's headers.
  if(NOT TARGET hub_fdw_for_lint)
    add_library(hub_fdw_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})
    target_include_directories(hub_fdw_for_lint SYSTEM PRIVATE ${PGDIODE_PG${major}_INCLUDES} ${pq_INCLUDE_DIRS})
  endif()
endforeach()
