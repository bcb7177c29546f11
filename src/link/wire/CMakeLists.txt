pgdiode_library(wire USES coding crypto_suite wal packing TEST_USES fakes plants)
