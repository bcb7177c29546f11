# Each lies beside the programs under its target's name, where the lab looks for it.
foreach(kind bad volatile)
  add_library(pgdiode-${kind}-disk MODULE ${kind}_disk.cc)
  set_target_properties(pgdiode-${kind}-disk PROPERTIES PREFIX "" SUFFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_compile_options(pgdiode-${kind}-disk PRIVATE -fno-sanitize=all)
  target_link_options(pgdiode-${kind}-disk PRIVATE -fno-sanitize=all)
endforeach()
