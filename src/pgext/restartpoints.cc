// The background writer does what CHECKPOINT would do in a session. It runs from the start of recovery, takes
// no lock on a catalog, and outlives the error with which PostgreSQL reports a failure.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "restartpoints.h"

#include <unistd.h>

#include <string_view>

#include "board.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern int process_type asm("MyBackendType");
[[gnu::weak]] extern uint32_t* wait_event asm("my_wait_event_info");
[[gnu::weak]] const char* GetBackendTypeDesc(int type);
[[gnu::weak]] void RequestCheckpoint(int flags);
}

namespace pgdiode {
namespace {

using State = RestartpointRequest::State;

constexpr int kImmediate = 0x04, kWait = 0x20;  // From access/xlog.h.
constexpr uint32_t kActivity = 0x05;            // The class of a wait for more work.

// It then holds no lock or buffer, and is not within RequestCheckpoint().
bool IsIdleWriter() {
  return &wait_event != nullptr && *wait_event >> 24 == kActivity &&
         std::string_view(GetBackendTypeDesc(process_type)) == "background writer";
}

}  // namespace

bool TendRestartpoint() {
  if (BoardOfMirror() == nullptr || !IsIdleWriter()) return false;
  RestartpointRequest& request = BoardOfMirror()->restartpoint;
  request.writer = getpid();
  if (request.state == State::kBegun) request.state = State::kFailed;  // The call below never returned.
  if (request.state != State::kAsked) return false;
  request.state = State::kBegun;
  RequestCheckpoint(kImmediate | kWait);
  request.state = State::kMade;
  return true;
}

}  // namespace pgdiode
