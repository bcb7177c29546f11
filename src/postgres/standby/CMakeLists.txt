pgdiode_library(standby PARTS process feed access readers storage
                USES integrity net postgres replay wal Boost::headers OpenSSL::SSL PkgConfig::seccomp TEST_USES testing)

# It runs inside PostgreSQL, so it takes none of our options, such as sanitizers. Our program carries it.
set(shadow_files ${PROJECT_BINARY_DIR}/pgdiode-shim.so)
file(GLOB preload CONFIGURE_DEPENDS process/preload/*.cc)
file(GLOB preload_headers CONFIGURE_DEPENDS process/preload/*.h ../files/page_ledger.h ../files/page_tag.h)
add_custom_command(OUTPUT ${shadow_files} DEPENDS ${preload} ${preload_headers}
                   COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -O2 -Wall -s -shared -fPIC -fno-exceptions -fno-builtin
                           -I${PROJECT_SOURCE_DIR}/src -Wl,--as-needed -o ${shadow_files} ${preload})
set_source_files_properties(process/sandbox.cc PROPERTIES OBJECT_DEPENDS ${shadow_files}
                            COMPILE_DEFINITIONS SHADOW_FILES="${shadow_files}")
