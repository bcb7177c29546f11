pgdiode_library(site USES commission fleet hub_node mirror_node sender_node past_history TEST_USES fakes testing)

set(script ${PROJECT_SOURCE_DIR}/examples/haproxy-cancel.lua)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script})
file(READ ${script} text)
file(CONFIGURE OUTPUT cancel_script.inc CONTENT "R\"lua(@text@)lua\"\n" @ONLY)
target_include_directories(site PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
