// For a source in nsswitch.conf such as sss or myhostname, a static glibc would load this machine's module,
// and with it another version of glibc, which can crash. Only files and dns are built in.
#include <nss.h>

#include <initializer_list>

namespace {

[[gnu::constructor]] void UseBuiltInNameServices() {
  __nss_configure_lookup("hosts", "files dns");
  for (const char* database : {"passwd", "group", "initgroups", "services"})
    __nss_configure_lookup(database, "files");
}

}  // namespace
