// How a stopped standby starts: where its replay begins, which files are checked and when, and when readers
// may come in. It does no I/O. docs/internals/restarts.md has the rules.
#pragma once

#include <set>

#include "instance/restart_cause.h"
#include "pagestore/control_file.h"
#include "pagestore/manifest.h"
#include "pagestore/stamps.h"
#include "pagestore/stand_in_header.h"
#include "pagestore/waypoint_board.h"

namespace pgdiode {

// All that the choice depends on.
struct StartFacts {
  ControlFile control;
  std::optional<StandInHeader> stand_in;   // If the standby left a sound one with that pg_control.
  std::optional<WaypointHeader> waypoint;  // If it left a sound one.
  bool same_boot = false;                  // The machine has not restarted since the standby ran.
  Lsn images_to = 0;                       // How far that one's journals reach.
  Lsn segment_bytes = 0;                   // Of the WAL.
  Lsn wal_given = 0;                       // As in WitnessWal.

  uint64_t system_id = 0;  // These three are the manifest's.
  Lsn traced_to = 0;
  Lsn undo_from = 0;
  Lsn settled = 0;  // The redo point when the stamps were taken.

  bool doubts_files = false;  // The last start met a bad page, was refused a read, or left a check undone.
  // If this database replaces a damaged one, the redo point at which that damage was found.
  std::optional<Lsn> last_damage_at;
  bool was_on_trial = false;  // The last start was of the kind kTrial.
};

struct StartPlan {
  enum Kind {
    kCheckFirst,  // Changed files are checked, and then replay begins at the redo point.
    kAtStandIn,   // Replay resumes at the stand-in, and each page is verified as it is read.
    kAtWaypoint,  // Pages are put back, replay resumes there at once, and readers wait for a short check.
    kCheckBesideReplay,  // Replay begins at the redo point at once, and readers wait for the check.
    kTrial,  // Replay only runs up to the present, so that the next start can look for the last damage.
  };

  Kind kind = kCheckFirst;
  Lsn stand_in = 0;  // Where replay resumes, with kAtStandIn or kAtWaypoint.
  // With kAtWaypoint, the images of the records up to here are restored, and the tags are as of here.
  Lsn restore_to = 0;
  // Where the images for the waypoint go on, or 0 if it must be removed.
  Lsn keeps_waypoint_from = 0;
  // How far the manifest must follow the WAL before the files are listed. Nothing if it need not move.
  std::optional<Lsn> trace_to;
  // There was a restartpoint that the mirror did not see, and the files may never have had it.
  bool redo_moved = false;
  // Replay has begun on a base copy and is not yet consistent, so files can be mended but not compared.
  bool too_early = false;
  bool checks_last_damage = false;
};

// Why no start may resume at the waypoint. Empty if one may.
std::string ObjectionToWaypoint(const StartFacts& facts);
// Fails with kDamaged if no standby may start with that pg_control.
Result<StartPlan> PlanStart(const StartFacts& facts);

struct FilesToCheck {
  FileStamps now;                           // Before the standby starts.
  std::optional<FileStamps> beside_replay;  // If the check is deferred. It may then be only of the WAL.
  std::vector<std::string> void_stamps;     // The paths of those, and of maps that must be judged again.
  size_t trusted = 0;                       // How many files on the disk need no check.
};
// `files` are on the disk or in the manifest, which has followed the WAL up to `plan.trace_to`. The standby
// has had trouble with those in `doubted`.
FilesToCheck ChooseFilesToCheck(const StartPlan& plan, const FileStamps& files, const CheckNotes& notes,
                                const Manifest& manifest, const std::set<std::string>& doubted);

struct Opening {
  Lsn open_from = 0;  // Nobody may read until replay has got this far, in this start or a later one.
  // If there is one, nobody may read in this start, and the standby is restarted once it is consistent.
  std::optional<RestartCause> restart_first;
  bool on_trial = false;  // That restart waits until replay has reached the present.
};
// For a start whose files have passed. `open_from` is the last start's, and `traced_to` the manifest's
// position.
Opening PlanOpening(const StartPlan& plan, Lsn open_from, Lsn traced_to, bool checked_files,
                    bool owes_checks);

// For a start that has published no tags yet: whether a record that copies a database cannot wait for them.
// No record after `reach` has touched the files.
bool CopiesBlindly(const ControlFile& control, Lsn wal_given, Lsn reach);

}  // namespace pgdiode
