#include "pgext/past_opening.h"

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

extern "C" {
#include <storage/pmsignal.h>
}

namespace pgdiode {

bool OpenPastAtStop() {
  static bool opened = false;
  if (!opened && InRecovery && standbyState == STANDBY_SNAPSHOT_PENDING && reachedConsistency &&
      GetXLogReplayRecPtr(nullptr) == StopOfThePast()) {
    opened = true;
    SendPostmasterSignal(PMSIGNAL_BEGIN_HOT_STANDBY);
  }
  return false;
}

}  // namespace pgdiode
