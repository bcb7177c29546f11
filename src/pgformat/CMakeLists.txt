pgdiode_library(wal USES base Boost::headers nlohmann_json::nlohmann_json TEST_USES testing)
