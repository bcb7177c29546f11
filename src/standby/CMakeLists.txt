pgdiode_library(standby USES integrity net postgres wal Boost::headers OpenSSL::SSL PkgConfig::seccomp TEST_USES testing)
