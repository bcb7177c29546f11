pgdiode_library(crowd USES sender_node)

add_executable(pgdiode-crowd crowd_main.cc)
target_link_libraries(pgdiode-crowd crowd CLI11::CLI11)
