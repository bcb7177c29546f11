if(BUILD_TESTING)
  pgdiode_library(formats USES cli fakes testing)
  target_compile_definitions(formats_test PRIVATE PGDIODE_FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}"
                                                  PGDIODE_COPIES="${CMAKE_CURRENT_BINARY_DIR}/copies")
  add_executable(make_fixtures make_fixtures_main.cc)
  target_link_libraries(make_fixtures formats)
  add_executable(make_history_fixture make_history_fixture_main.cc)
  target_link_libraries(make_history_fixture past_history)
endif()
