# What `cmake --install` puts in place beside the program, and the Debian package and RPM of the same.
include(GNUInstallDirs)

function(service name command config description)
  set(system_service "@system-service")
  set(confinement "MemoryDenyWriteExecute=yes")
  if(command MATCHES "^(send|receive)$")
    # A sender that waits for a processor delays every mirror, and a receiver loses packets.
    string(APPEND confinement "\nCPUWeight=1000")
  elseif(command MATCHES "^(hub|mirror|site run)$")
    # PostgreSQL compiles queries, and pgdiode confines it further.
    set(confinement "SystemCallFilter=seccomp landlock_create_ruleset landlock_add_rule landlock_restrict_self")
  endif()
  if(command STREQUAL "site run")
    # The receivers run ahead of the mirrors beside them. Each reader's session is a task.
    string(APPEND confinement "\nLimitNICE=-15\nTasksMax=infinity\nExecReload=pgdiode site reload")
  elseif(command STREQUAL fleet)
    string(APPEND confinement "\nExecReload=kill -HUP $MAINPID")
  else()
    string(APPEND confinement "\nExecReload=pgdiode reload --config /etc/pgdiode/${config}")
  endif()
  configure_file(node.service.in ${name}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.service DESTINATION lib/systemd/system)
endfunction()

service(pgdiode-site "site run" site.toml "on this machine of the site")
service(pgdiode-send@ send sender/%i.toml "sender %i")
service(pgdiode-receive@ receive receiver/%i.toml "receiver %i")
service(pgdiode-mirror@ mirror mirror/%i.toml "mirror %i")
service(pgdiode-send send sender "sender of every historian")
service(pgdiode-receive receive receiver "receiver of every historian")
service(pgdiode-hub hub hub.toml "hub")
service(pgdiode-fleet fleet fleet.toml "fleet page")
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME pgdiode.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME pgdiode.conf)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 30-pgdiode.conf)

find_program(MD2MAN go-md2man REQUIRED)
add_custom_command(OUTPUT pgdiode.1.gz pgdiode.toml.5.gz
  COMMAND ${CMAKE_COMMAND} -DPROGRAM=$<TARGET_FILE:pgdiode> -DMD2MAN=${MD2MAN} -DSOURCE=${PROJECT_SOURCE_DIR}
          -DPROJECT_VERSION=${PROJECT_VERSION} -P ${CMAKE_CURRENT_SOURCE_DIR}/ManPages.cmake
  DEPENDS pgdiode ManPages.cmake pgdiode.1.md.in ../docs/configuration.md ../docs/site-file.md ../docs/status.md)
add_custom_target(man ALL DEPENDS pgdiode.1.gz pgdiode.toml.5.gz)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pgdiode.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pgdiode.toml.5.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man5)

install(DIRECTORY ../examples DESTINATION ${CMAKE_INSTALL_DATADIR}/pgdiode)
install(DIRECTORY ../docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)

# The linker lists the files that it has read, for bill_of_materials.py.
set(CMAKE_LINK_DEPENDS_USE_LINKER OFF CACHE INTERNAL "From 3.27 on, CMake would take that list for itself")
function(pgdiode_record_inputs target)
  target_link_options(${target} PRIVATE LINKER:--dependency-file=${PROJECT_BINARY_DIR}/${target}.inputs)
endfunction()
pgdiode_record_inputs(pgdiode)
add_subdirectory(static)

foreach(script preinst postinst prerm)
  configure_file(${script}.sh ${script} COPYONLY)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_BINARY_DIR}/${script})
endforeach()
set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "The pgdiode maintainers <maintainers@pgdiode.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live, read-only PostgreSQL mirrors across a data diode")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Ships a primary's write-ahead log over a one-way link, with enough redundancy
to ride out loss and heal outages, and replays it on stock hot standbys.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "iproute2, systemd")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "postgresql, haproxy, pgbouncer")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION "${CPACK_DEBIAN_PACKAGE_DESCRIPTION}")
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_VENDOR "The pgdiode authors")
set(CPACK_RPM_PACKAGE_REQUIRES "(iproute or iproute2), systemd")
set(CPACK_RPM_PACKAGE_REQUIRES_POST "systemd, util-linux")
set(CPACK_RPM_PACKAGE_REQUIRES_PREUN systemd)
set(CPACK_RPM_PRE_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_BINARY_DIR}/preinst)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_BINARY_DIR}/postinst)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_BINARY_DIR}/prerm)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none")
# Other packages own these directories.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/sysctl.d /usr/lib/systemd /usr/lib/systemd/system
  /usr/lib/sysusers.d /usr/lib/tmpfiles.d /usr/share/man /usr/share/man/man1 /usr/share/man/man5)
set(CPACK_PACKAGE_RELOCATABLE OFF)

if(PGDIODE_STATIC)
  set(CPACK_PACKAGE_NAME pgdiode-static)
  foreach(relation DEBIAN_PACKAGE_PROVIDES DEBIAN_PACKAGE_CONFLICTS RPM_PACKAGE_PROVIDES RPM_PACKAGE_CONFLICTS)
    set(CPACK_${relation} pgdiode)
  endforeach()
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)
