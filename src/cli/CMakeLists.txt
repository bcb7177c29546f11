pgdiode_library(cli USES commission fleet mirror_node past_plant past_restore receiver_node sender_node site CLI11::CLI11 TEST_USES fakes testing)

add_executable(pgdiode pgdiode_main.cc)
target_link_libraries(pgdiode cli)
install(TARGETS pgdiode)
