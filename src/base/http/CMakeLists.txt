pgdiode_library(http USES net PkgConfig::zlib)
