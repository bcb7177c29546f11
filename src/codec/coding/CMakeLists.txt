pgdiode_library(coding USES base PkgConfig::isal)

# Only these two files may use the wider instructions. kernels.cc asks the CPU before calling them.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|amd64|AMD64)$")
  set_source_files_properties(kernels_avx2.cc PROPERTIES COMPILE_OPTIONS "-mavx2")
  set_source_files_properties(kernels_avx512.cc PROPERTIES COMPILE_OPTIONS "-mavx512bw;-mgfni")
  set_source_files_properties(kernels_avx2.cc kernels_avx512.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
  if(PGDIODE_SANITIZE MATCHES address AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    # g++ 12 misaligns 64-byte vectors in the frames that ASan moves off the stack.
    set_property(SOURCE kernels_avx512.cc APPEND PROPERTY COMPILE_OPTIONS --param=asan-use-after-return=0)
  endif()
endif()

add_executable(coding_bench coding_bench.cc)
target_link_libraries(coding_bench coding)
