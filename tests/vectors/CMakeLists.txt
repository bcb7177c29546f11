if(BUILD_TESTING)
  add_executable(raptorq_vectors raptorq_vectors_main.cc)
  target_link_libraries(raptorq_vectors coding nlohmann_json::nlohmann_json OpenSSL::Crypto)
  add_test(NAME RaptorQVectors
           COMMAND raptorq_vectors ${PROJECT_SOURCE_DIR}/../shared/reference/raptorq-vectors.json)
  set_tests_properties(RaptorQVectors PROPERTIES SKIP_RETURN_CODE 77)
endif()
