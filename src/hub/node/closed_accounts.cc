#include "hub/node/closed_accounts.h"

#include <openssl/asn1.h>
#include <strings.h>

#include <array>
#include <charconv>

#include "base/owned.h"

namespace pgdiode {
namespace {

int64_t NumberOrZero(const std::string& text) {
  int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

bool HasDisabledFlag(const std::string& value, time_t /*now*/) { return (NumberOrZero(value) & 2) != 0; }

// Windows counts in 100 ns from the year 1601, and 0 means never.
bool IsPastFileTime(const std::string& value, time_t now) {
  constexpr int64_t kSecondsTo1970 = 11'644'473'600;
  const int64_t ticks = NumberOrZero(value);
  return ticks > 0 && ticks / 10'000'000 - kSecondsTo1970 < now;
}

bool IsPastGeneralizedTime(const std::string& value, time_t now) {
  const Owned<ASN1_GENERALIZEDTIME, ASN1_GENERALIZEDTIME_free> time(ASN1_GENERALIZEDTIME_new());
  return ASN1_GENERALIZEDTIME_set_string(time.get(), value.c_str()) == 1 &&
         ASN1_TIME_cmp_time_t(time.get(), now) == -1;
}

bool IsPermanentLock(const std::string& value, time_t /*now*/) { return value.starts_with("000001010000"); }

bool IsTrue(const std::string& value, time_t /*now*/) { return strcasecmp(value.c_str(), "true") == 0; }

}  // namespace

std::span<const ClosingAttribute> ClosingAttributes() {
  static constexpr auto kAll = std::to_array<ClosingAttribute>({
      {"userAccountControl", HasDisabledFlag},  // Active Directory.
      {"accountExpires", IsPastFileTime},
      {"pwdAccountLockedTime", IsPermanentLock},  // OpenLDAP.
      {"pwdEndTime", IsPastGeneralizedTime},
      {"nsAccountLock", IsTrue},  // 389 Directory Server and FreeIPA.
      {"krbPrincipalExpiration", IsPastGeneralizedTime},
  });
  return kAll;
}

}  // namespace pgdiode
