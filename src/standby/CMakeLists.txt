pgdiode_library(standby PARTS process feed access readers storage
                USES integrity net postgres wal Boost::headers OpenSSL::SSL PkgConfig::seccomp TEST_USES testing)

# Our program carries the libraries of src/pgext.
get_property(libraries GLOBAL PROPERTY PGDIODE_STANDBY_LIBRARIES)
list(TRANSFORM libraries REPLACE ".+" "${PROJECT_BINARY_DIR}/\\0.so" OUTPUT_VARIABLE files)
set_source_files_properties(process/libraries.cc PROPERTIES OBJECT_DEPENDS "${files}"
                            INCLUDE_DIRECTORIES ${PROJECT_BINARY_DIR}/carried
                            COMPILE_DEFINITIONS LIBRARY_DIRECTORY="${PROJECT_BINARY_DIR}")
if(NOT CMAKE_GENERATOR STREQUAL Ninja)  # Ninja knows how to make those files, and compiles the rest meanwhile.
  add_dependencies(standby ${libraries})
endif()
