# pgdiode-static: the program's own object files, linked with no shared library. It is for a plant's machine.
option(PGDIODE_STATIC "Add the target pgdiode-static, which needs an archive of each library" OFF)

add_library(static_support OBJECT EXCLUDE_FROM_ALL
  from_headers.cc name_services.cc sd_notify.cc without_kerberos_and_ldap.cc)
target_link_libraries(static_support PRIVATE spdlog::spdlog tomlplusplus::tomlplusplus)
if(NOT PGDIODE_STATIC)
  return()
endif()

# Appends to `ours` the static libraries of this project that TARGET needs.
function(collect_archives target)
  get_target_property(uses ${target} LINK_LIBRARIES)
  foreach(used IN LISTS uses)
    if(TARGET ${used} AND NOT used IN_LIST ours)
      get_target_property(type ${used} TYPE)
      if(type STREQUAL STATIC_LIBRARY)
        list(APPEND ours ${used})
        collect_archives(${used})
      endif()
    endif()
  endforeach()
  set(ours ${ours} PARENT_SCOPE)
endfunction()
collect_archives(pgdiode)
list(TRANSFORM ours REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)

string(REGEX MATCH "^[0-9]+" pq_major ${pq_VERSION})
foreach(name pq pgcommon_shlib pgport_shlib ssl crypto archive lzma lz4 bz2 zstd z isal sodium seccomp)
  find_library(STATIC_${name} lib${name}.a HINTS /usr/lib/postgresql/${pq_major}/lib ${pq_LIBRARY_DIRS} REQUIRED)
  list(APPEND archives ${STATIC_${name}})
endforeach()

# ISA-L and OpenSSL each have a gf_mul, which do different things.
set(isal ${CMAKE_CURRENT_BINARY_DIR}/libisal.a)
add_custom_command(OUTPUT ${isal} DEPENDS ${STATIC_isal}
  COMMAND ${CMAKE_OBJCOPY} --redefine-sym gf_mul=isal_gf_mul ${STATIC_isal} ${isal})
list(REMOVE_ITEM archives ${STATIC_isal})

add_executable(pgdiode-static $<TARGET_OBJECTS:pgdiode> $<TARGET_OBJECTS:static_support> ${isal})
add_dependencies(pgdiode-static pgdiode static_support)
# The original ISA-L comes last and adds nothing, but so enters the bill of materials.
target_link_libraries(pgdiode-static -static-pie "$<LINK_GROUP:RESCAN,${archives};${isal};${IPSEC_MB}>" ${STATIC_isal})
pgdiode_record_inputs(pgdiode-static)
add_dependencies(man pgdiode-static)  # That is the target which scripts/package builds.

# It takes the ordinary program's place.
install(TARGETS pgdiode-static)
set(program "\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}/pgdiode")
install(CODE "file(RENAME \"${program}-static\" \"${program}\")")
