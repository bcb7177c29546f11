pgdiode_library(channel USES plants spool net OpenSSL::SSL TEST_USES fakes)
