pgdiode_library(status USES http keys plants)
set_property(SOURCE status_test.cc PROPERTY COMPILE_DEFINITIONS PGDIODE_MANUAL="${PROJECT_SOURCE_DIR}/docs")
target_compile_definitions(status PUBLIC PGDIODE_VERSION="${PROJECT_VERSION}")
