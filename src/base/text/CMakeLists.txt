pgdiode_library(text USES net nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
