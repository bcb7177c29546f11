if(BUILD_TESTING)
  pgdiode_library(testing USES postgres)
endif()
