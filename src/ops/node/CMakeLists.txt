pgdiode_library(node USES audit receiver sender standby status PkgConfig::systemd TEST_USES fakes testing)
