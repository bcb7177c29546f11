pgdiode_library(wal USES base nlohmann_json::nlohmann_json TEST_USES testing)
