#include "pgext/restartpoints.h"

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

// It then holds no lock or buffer, and is not within RequestCheckpoint().
bool IsIdleWriter() {
  return MyBackendType == B_BG_WRITER && *my_wait_event_info >> 24 == PG_WAIT_ACTIVITY >> 24;
}

}  // namespace

bool TendRestartpoint() {
  using State = RestartpointRequest::State;
  if (BoardOfMirror() == nullptr || !IsIdleWriter()) return false;
  RestartpointRequest& request = BoardOfMirror()->restartpoint;
  request.writer = MyProcPid;
  if (request.state == State::kBegun) request.state = State::kFailed;  // The call below never returned.
  if (request.state != State::kAsked) return false;
  request.state = State::kBegun;
  RequestCheckpoint(kCheckpointFast | CHECKPOINT_WAIT);
  request.state = State::kMade;
  return true;
}

}  // namespace pgdiode
