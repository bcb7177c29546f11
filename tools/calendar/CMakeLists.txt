# It lies beside the programs under its target's name, where the lab looks for it.
add_library(pgdiode-calendar MODULE calendar.cc)
set_target_properties(pgdiode-calendar PROPERTIES PREFIX "" SUFFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_options(pgdiode-calendar PRIVATE -fno-sanitize=all)
target_link_options(pgdiode-calendar PRIVATE -fno-sanitize=all)
