// Whether each server that can become the plant would keep the WAL that the sender has yet to ship.
#pragma once

#include "primary/plant_config.h"

namespace pgdiode {

struct SlotSurvey {
  // A listed server that is not the primary.
  struct Other {
    std::string name;
    std::optional<Error> silence;  // Why no session could be opened there.
    std::vector<Error> faults;     // Each begins with the name.
  };

  std::vector<Error> primary_faults;
  std::vector<Other> others;
  // Standbys stream that the sender cannot reach, and wal_keep_size does not make up for their slots.
  std::optional<Error> unreached;
  // The primary may go on listing a standby that has died for this long.
  Duration wal_sender_timeout{};
  uint64_t system_id = 0;  // The primary's, if there are others.
};

// What the sender does in the survey's sessions. The primary comes first. Standbys of its cluster follow, all
// at once and each on a thread of its own. An error there counts among that standby's faults.
struct SlotWork {
  std::function<Result<>(Connection& sql)> on_primary = [](Connection&) { return Result<>(); };
  std::function<Result<>(Connection& sql)> on_standby = [](Connection&) { return Result<>(); };
};

// `config.server` is the primary. To give its `system_id` saves a login. Fails only if the primary does.
Result<SlotSurvey> SurveySlots(const PrimaryConfig& config, const std::stop_token& stop,
                               const SlotWork& work = {}, uint64_t system_id = 0);

// A brief session with whichever server is at `address`. It has learnt the server's life.
Result<Connection> OpenListedServer(const std::string& conninfo, const ServerAddress& address,
                                    const std::stop_token& stop);

}  // namespace pgdiode
