#pragma once

#include <string>

namespace pgdiode {

// A reason to restart the standby. Whoever finds one only reports it, and the Supervisor decides when.
struct RestartCause {
  // The most urgent comes first.
  enum Urgency {
    kImmediate,    // No reader may get another answer, or a fast shutdown would hang.
    kPrompt,       // Answers could be wrong without the restart.
    kAfterAudits,  // As kDegraded, except that an audit mirror lets its open transactions end.
    kDegraded,     // Answers are right, but replay has paused or some queries fail.
    kStalled,      // As kDegraded, but the restart may be no cure, so it is not repeated soon.
    kPlanned,      // Readers lose little or nothing by a delay.
  };

  Urgency urgency = kImmediate;
  std::string reason;
  bool by_owner = false;  // The instance's owner stops the standby itself, and only needs the turn.

  // Whether a standby that admits readers may go on doing so until the restart.
  bool AllowsReaders() const { return urgency >= kAfterAudits; }
};

}  // namespace pgdiode
