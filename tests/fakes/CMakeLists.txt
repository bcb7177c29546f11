if(BUILD_TESTING)
  pgdiode_library(fakes USES postgres wire)
endif()
