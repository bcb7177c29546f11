#pragma once

#include "primary/stream/primary.h"

namespace pgdiode {

// Error::code if the plant has no WAL sender to spare.
inline constexpr const char* kNoWalSender = "no WAL sender";

// A connection that reads WAL beside the live stream. It uses no slot, and does not ask what the plant has
// confirmed. The simulator has a plant of its own. For one thread at a time.
class OldWalSource {
 public:
  virtual ~OldWalSource() = default;

  // As in Primary.
  virtual Timeline timeline() const = 0;
  virtual uint64_t life() const = 0;
  virtual Result<std::string> History(Timeline timeline) = 0;  // It stops the stream.

  // Stop the stream within seconds: it holds up a shutdown of the server, and gives no sign of life.
  virtual Result<> Start(Timeline timeline, Lsn start) = 0;
  // Waits only for a moment. It fails with kWalRemoved or kWalDamaged, as Start() may, if the server cannot
  // read the next WAL. After any other error, connect anew.
  virtual Result<StreamEvent> Read() = 0;
  virtual Result<> Stop() = 0;
};

// Both this and Start() fail with kNoWalSender unless that leaves the server another.
Result<std::unique_ptr<OldWalSource>> ConnectForOldWal(const std::string& conninfo, const ServerLife& server,
                                                       const std::stop_token& stop);

}  // namespace pgdiode
