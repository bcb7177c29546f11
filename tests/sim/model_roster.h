#pragma once

#include <map>

#include "primary/failover/roster.h"
#include "tests/fakes/fake_plant.h"

namespace pgdiode::sim {

// The plant's side of a Roster.
class ModelRoster {
 public:
  explicit ModelRoster(FakePlant& plant) : plant_(plant) {}

  // Returns the session's number.
  Result<int> Connect(Instant now) {
    sessions_[++pids_] = {TRY(plant_.Connect()), now};
    return pids_;
  }
  void Close(int pid) { sessions_.erase(pid); }

  Result<Roster::Reading> Post(int pid, Bytes notice, Instant now) {
    std::erase_if(sessions_, [&](const auto& each) {
      return now - each.second.heard > Roster::kPatience || !each.second.connection->History(1);
    });
    if (!sessions_.contains(pid)) return Fail("the server closed the connection");
    sessions_[pid].heard = now;
    sessions_[pid].notice = std::move(notice);
    Roster::Reading reading{pid};
    for (const auto& [other, session] : sessions_) {
      if (other != pid) reading.others.push_back({other, session.notice});
    }
    return reading;
  }

 private:
  struct Session {
    std::unique_ptr<LogSource> connection;
    Instant heard;
    Bytes notice;
  };

  FakePlant& plant_;
  int pids_ = 0;
  std::map<int, Session> sessions_;
};

}  // namespace pgdiode::sim
