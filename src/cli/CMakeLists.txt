pgdiode_library(cli USES commission fleet mirror_node past_plant past_restore receiver_node sender_node site CLI11::CLI11 TEST_USES fakes testing)

add_executable(pgdiode pgdiode_main.cc)
target_link_libraries(pgdiode cli)
# An installation from source is an upgrade too, if it replaces a program.
install(CODE "set(preinst ${PROJECT_SOURCE_DIR}/packaging/preinst.sh)")
install(CODE [[
  set(bin "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/bin")
  if(EXISTS "${bin}/pgdiode")
    execute_process(COMMAND env "PATH=${bin}:$ENV{PATH}" "DPKG_ROOT=$ENV{DESTDIR}" sh "${preinst}" upgrade
                    COMMAND_ERROR_IS_FATAL ANY)
  endif()]])
install(TARGETS pgdiode)
