#include "pagestore/start_plan.h"

namespace pgdiode {
namespace {

// Tracing less WAL than this takes a fraction of a second, so the check may as well come first.
constexpr Lsn kLeastSegmentsToDefer = 8;

// A database that replaces a damaged one stays closed until it has been checked in the same place, with a
// restartpoint as late. One trial is enough, since after a fork, say, the present may be earlier.
bool NeedsTrial(const StartFacts& facts) {
  return facts.last_damage_at &&
         (facts.control.within_copy || (facts.control.redo < *facts.last_damage_at && !facts.was_on_trial));
}

// The standby streams whole segments, so a shorter way saves nothing.
bool MayUseStandIn(const StartFacts& facts) {
  return facts.stand_in && (facts.stand_in->version != StandInHeader::kUnsyncedVersion || facts.same_boot) &&
         facts.stand_in->position >= facts.undo_from &&
         facts.stand_in->last_record >= facts.control.redo + facts.segment_bytes;
}

// No page that a later record has changed is on the disk, and the undo log reaches back to there. It is never
// less than at an earlier start from that waypoint, whose own writes a power cut may have torn.
Lsn RestoreTo(const StartFacts& facts) {
  return std::min(facts.images_to, std::max({facts.control.reach, facts.traced_to, facts.wal_given}));
}

// Without tracing first, the manifest must already know the prepared transactions at the redo point, and
// whether commit times were switched on after it.
bool MayDeferCheck(const StartFacts& facts) {
  const ControlFile& control = facts.control;
  return !control.within_copy && facts.traced_to >= control.redo &&
         facts.wal_given >= control.redo + kLeastSegmentsToDefer * facts.segment_bytes &&
         (!control.keeps_commit_times || facts.traced_to >= control.reach);
}

StartPlan::Kind ChooseKind(const StartFacts& facts) {
  if (NeedsTrial(facts)) return StartPlan::kTrial;
  if (facts.doubts_files || facts.last_damage_at) return StartPlan::kCheckFirst;
  if (MayUseStandIn(facts)) return StartPlan::kAtStandIn;
  if (ObjectionToWaypoint(facts).empty()) return StartPlan::kAtWaypoint;
  return MayDeferCheck(facts) ? StartPlan::kCheckBesideReplay : StartPlan::kCheckFirst;
}

}  // namespace

std::string ObjectionToWaypoint(const StartFacts& facts) {
  const ControlFile& control = facts.control;
  if (facts.doubts_files || facts.last_damage_at || control.within_copy)
    return "its files must be checked first";
  if (!facts.waypoint) return "that or a journal of images is damaged";
  if (facts.waypoint->last_record < control.redo + facts.segment_bytes)
    return "that would save less than a segment";
  if (facts.waypoint->least_redo > control.redo || facts.waypoint->logged_to > control.reach)
    return "global/pg_control is older than that";
  if (facts.undo_from > facts.images_to) return "the page map has moved on from its images";
  // Replay waits for tags that need the WAL up to `reach`, of which the last record's padding may be missing.
  if (facts.wal_given + sizeof(Lsn) <= std::max(control.reach, facts.traced_to))
    return "WAL that it had replayed must be fetched again";
  return "";
}

Result<StartPlan> PlanStart(const StartFacts& facts) {
  const ControlFile& control = facts.control;
  if (control.system_id != facts.system_id) return FailDamaged("global/pg_control is another cluster's");
  if (!control.in_recovery && !control.unstarted_copy)
    return FailDamaged("global/pg_control is not a standby's");
  if (control.redo < facts.settled) return FailDamaged("global/pg_control is older than the other files");

  // Until replay touches a copy, it is what the manifest was learned from, or older than a sibling's
  // manifest.
  StartPlan plan{.kind = ChooseKind(facts),
                 .redo_moved = control.redo != facts.settled,
                 .too_early = control.within_copy && !control.unstarted_copy};
  plan.checks_last_damage = facts.last_damage_at && plan.kind != StartPlan::kTrial;
  if (plan.kind == StartPlan::kAtStandIn) {
    plan.trace_to = plan.stand_in = facts.stand_in->position;
    if (facts.waypoint && facts.images_to >= plan.stand_in) plan.keeps_waypoint_from = plan.stand_in;
  } else if (plan.kind == StartPlan::kAtWaypoint) {
    plan.stand_in = facts.waypoint->position;
    plan.keeps_waypoint_from = plan.restore_to = RestoreTo(facts);
    if (facts.traced_to < plan.stand_in) plan.trace_to = plan.stand_in;  // For the prepared transactions.
  } else if (plan.redo_moved && plan.kind != StartPlan::kCheckBesideReplay) {
    plan.trace_to = std::numeric_limits<Lsn>::max();
  }
  return plan;
}

FilesToCheck ChooseFilesToCheck(const StartPlan& plan, const FileStamps& files, const CheckNotes& notes,
                                const Manifest& manifest, const std::set<std::string>& doubted) {
  FilesToCheck chosen;
  for (const auto& [path, stamp] : files) {
    const auto known = notes.stamps.find(path);
    const Expectation* expected = manifest.Find(path);
    const bool may_lack_writes =
        plan.redo_moved && expected != nullptr && expected->written_at > notes.settled;
    if (known == notes.stamps.end() || known->second != stamp || may_lack_writes || doubted.contains(path)) {
      chosen.now.emplace(path, stamp);
      chosen.void_stamps.push_back(path);
      continue;
    }
    chosen.trusted += stamp != kAbsentFile;
    // An older restartpoint has judged the map. The first review does that again.
    if (plan.redo_moved && path.ends_with("_vm")) chosen.void_stamps.push_back(path);
  }
  if (plan.kind == StartPlan::kAtWaypoint ||
      (plan.kind == StartPlan::kCheckBesideReplay && (plan.redo_moved || !chosen.now.empty())))
    chosen.beside_replay = std::exchange(chosen.now, {});
  return chosen;
}

Opening PlanOpening(const StartPlan& plan, Lsn open_from, Lsn traced_to, bool checked_files,
                    bool owes_checks) {
  // Unsettled pages were not looked at, and may be wrong or too new until replay has written them.
  const bool relies_on_replay = plan.stand_in != 0 || plan.redo_moved || checked_files;
  Opening opening{relies_on_replay ? std::max(open_from, traced_to) : open_from};
  if (owes_checks) {
    opening.restart_first = {
        RestartCause::kPrompt,
        "it has become consistent, so files that changed while it was down can now be checked"};
  } else if (plan.kind == StartPlan::kTrial) {
    opening.restart_first = {RestartCause::kPrompt,
                             "before it opens, it is checked for what was wrong with the last database"};
    opening.on_trial = true;
  }
  return opening;
}

// Lost WAL is traced only as the standby is given it again, so replay cannot wait for that.
bool CopiesBlindly(const ControlFile& control, Lsn wal_given, Lsn reach) {
  return control.within_copy || wal_given < reach;
}

}  // namespace pgdiode
