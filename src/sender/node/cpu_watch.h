// What the kernel tells of the sender's shortage of CPU.
#pragma once

#include <atomic>
#include <optional>

#include "base/thread.h"

namespace pgdiode {

// Tells whether a log is behind because its thread waits for a core, and not for its plant, disk or link.
class CoreWait {
 public:
  static constexpr Duration kBehind = 100ms;

  // How long the calling thread has been ready to run and had no core, in all.
  static Duration OfThisThread();

  // The log's thread calls it for each event, with the age of its oldest uncut WAL. `waited` is called only
  // while the log is behind. Returns whether it has just found the thread short of a core.
  bool Note(Duration uncut, Instant now, Duration (*waited)() = OfThisThread);
  // For any thread.
  bool lately(Instant now) const { return now < until_.load(); }

 private:
  struct Reading {
    Instant at;
    Duration waited;
    std::thread::id thread = std::this_thread::get_id();  // A log may move to another.
  };

  std::optional<Reading> last_;
  std::atomic<Instant> until_;
};

// The CPU of all the historians in a process. Thread-safe.
class CpuWatch {
 public:
  // Of the machine's time in a line of /proc/stat, in ticks.
  struct Ticks {
    double used = 0;  // With the stolen.
    double stolen = 0;

    static Ticks Parse(const std::string& line);
  };

  // Some log is behind for lack of CPU.
  void NoteShortage(Instant now);
  bool is_short(Instant now) const { return now < short_until_.load(); }
  // The same, or lately.
  bool was_short(Instant now) const { return is_short(now - 2s); }
  // The same, or so lately that it may come again, as with each minute's autovacuums.
  bool is_scarce(Instant now) const { return short_until_.load() != Instant() && is_short(now - 150s); }

  // Call a few times a second.
  void Tend(Instant now);
  // Of the time for which the machine wanted its cores lately, the part that its host withheld.
  double stolen() const { return stolen_; }

 private:
  std::atomic<Instant> short_until_;
  std::atomic<Instant> read_at_;
  Guarded<Ticks> ticks_;
  std::atomic<double> stolen_ = 0;
};

}  // namespace pgdiode
