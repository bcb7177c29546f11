pgdiode_library(standby PARTS process feed access readers
                USES integrity net postgres wal Boost::headers OpenSSL::SSL PkgConfig::seccomp TEST_USES testing)
