pgdiode_library(keys USES crypto_suite text wal TEST_USES testing)
