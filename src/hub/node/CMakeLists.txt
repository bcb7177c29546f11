pkg_check_modules(ldap REQUIRED IMPORTED_TARGET GLOBAL ldap lber)
pgdiode_library(hub_node USES node PkgConfig::ldap PkgConfig::pq TEST_USES fakes testing)

# Our program carries the wrapper's libraries and the hub's SQL.
file(GLOB files CONFIGURE_DEPENDS *.sql ../fdw/*.sql)
set(carried "")
foreach(major IN LISTS PGDIODE_PG_MAJORS)
  set(name pgdiode-hub-pg${major})
  if(TARGET ${name})
    list(APPEND files ${PROJECT_BINARY_DIR}/${name}.so)
    string(APPEND carried "CARRY(${major}, \"${PROJECT_BINARY_DIR}/${name}.so\")\n")
    if(NOT CMAKE_GENERATOR STREQUAL Ninja)  # Ninja knows how to make that file, and compiles the rest meanwhile.
      add_dependencies(hub_node ${name})
    endif()
  endif()
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/carried/wrappers.inc CONTENT "${carried}")
set_source_files_properties(carried.cc PROPERTIES OBJECT_DEPENDS "${files}"
                            INCLUDE_DIRECTORIES ${PROJECT_BINARY_DIR}/carried
                            COMPILE_DEFINITIONS HUB_SOURCE="${PROJECT_SOURCE_DIR}/src/hub")
