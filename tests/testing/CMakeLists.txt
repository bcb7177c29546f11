if(BUILD_TESTING)
  pgdiode_library(testing USES postgres text)
  set_property(SOURCE manual.cc PROPERTY COMPILE_DEFINITIONS PGDIODE_MANUAL="${PROJECT_SOURCE_DIR}/docs")
endif()
