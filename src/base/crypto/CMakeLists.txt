pgdiode_library(crypto_suite USES base OpenSSL::Crypto PkgConfig::sodium Boost::headers)

# The library exists for x86-64 alone. It is linked in, so that the program starts where it is not installed.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|amd64|AMD64)$")
  find_library(IPSEC_MB libIPSec_MB.a REQUIRED)
  target_link_libraries(crypto_suite PRIVATE ${IPSEC_MB})
endif()
