#pragma once

#include "primary/plant_config.h"

namespace pgdiode {

// A noticeboard in the plant's memory, on which each of a historian's senders keeps one notice. A notice is
// the application_name of a WAL sender that never streams. So it writes nothing, needs no ordinary
// connection, holds up no shutdown, and only a role with REPLICATION can post one. For one thread at a time.
class Roster {
 public:
  // The server takes down the notice of a sender that has been silent for this long.
  static constexpr Duration kPatience = 1s;
  // A server process that is frozen takes down no notice. But Post() fails once that has stood for this long.
  static constexpr Duration kGiveUpAfter = 3s;
  static constexpr size_t kMaxNoticeBytes = 25;  // With its heading, it fills the name.

  struct Entry {
    int pid = 0;
    Bytes notice;
  };
  struct Reading {
    int own_pid = 0;
    std::vector<Entry> others;
  };

  // Senders share a board if they name the same two slots, in either order.
  static Result<Roster> Connect(const PrimaryConfig& config, const std::stop_token& stop);

  // Whether any other session has a notice here.
  Result<bool> InUse();
  // Replaces our notice, and then reads the others. After an error, connect anew.
  Result<Reading> Post(ByteView notice);

 private:
  Roster(Connection sql, std::string heading) : sql_(std::move(sql)), heading_(std::move(heading)) {}

  std::string OthersQuery() const;

  Connection sql_;
  std::string heading_;  // What all its notices begin with.
  std::optional<Instant> posted_at_;
};

}  // namespace pgdiode
