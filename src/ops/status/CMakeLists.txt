pgdiode_library(status USES http keys plants)
target_compile_definitions(status PUBLIC PGDIODE_VERSION="${PROJECT_VERSION}")
