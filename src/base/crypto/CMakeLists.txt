pgdiode_library(crypto_suite USES base OpenSSL::Crypto Boost::headers)
