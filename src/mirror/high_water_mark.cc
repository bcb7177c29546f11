#include "mirror/high_water_mark.h"

namespace pgdiode {
namespace {

// A receiver may know that the mirror has run on another machine since this one's memory was written.
constexpr Duration kWaitForAReceiver = 1s;

// Whatever the mirror has shown, some receiver was told of it or served it. That may be any of them.
std::optional<std::string> ReceiversDoubt(const Situation& situation) {
  const Outlook& outlook = situation.outlook;
  if (!outlook.silent.empty()) return fmt::format("receiver {} does not answer", outlook.silent.front());
  for (const auto& [name, testimony] : outlook.testimonies) {
    if (!testimony || !testimony->first_hand)
      return fmt::format("receiver {} has not been running since this mirror was last open", name);
    if (testimony->first_hand->receivers > outlook.answering) return "it had more receivers then";
    const Shown& served = testimony->first_hand->served;
    if (!situation.log.Includes(testimony->shown) || !situation.log.Includes(served))
      return fmt::format("it lacks the WAL up to {} that receiver {} gave it", FormatLsn(served.lsn), name);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> HighWaterMark::Doubt(const Situation& situation) {
  Listen(situation);
  const Follower::View& log = situation.log;
  const bool plant = PlantVouches(situation);
  if (Lacks(log)) {
    // A database that grew from a later copy cannot compare itself with the record. Being the plant's will
    // do.
    const bool passed = latest_->at < past_.replaced_at ||
                        (latest_->system_id == log.system_id && situation.tip() >= latest_->lsn);
    if (!passed) return fmt::format("it has shown readers WAL up to {} before", FormatLsn(latest_->lsn));
    if (!plant)
      return "it cannot tell that its database has the history that it last showed, or the plant's history";
  }
  if (plant) return std::nullopt;
  if (past_.this_boot && log.Includes(*past_.this_boot)) {
    if (situation.outlook.answering > 0 || situation.now - started_ >= kWaitForAReceiver) return std::nullopt;
    return "it is listening for its receivers";
  }
  const auto doubt = ReceiversDoubt(situation);
  if (!doubt) return std::nullopt;
  if (plant_) return "it has yet to catch up with the plant";
  return fmt::format("it cannot tell what it has shown before until it hears {}, since {}",
                     situation.outlook.plants == Plants::kTwo ? "only one plant" : "the plant", *doubt);
}

std::optional<Shown> HighWaterMark::Beyond(const Follower::View& log) const {
  const bool beyond = latest_ && latest_->at >= past_.replaced_at && latest_->system_id == log.system_id &&
                      log.tip.point.lsn < latest_->lsn;
  return beyond ? latest_ : std::nullopt;
}

void HighWaterMark::Listen(const Situation& situation) {
  for (const auto& [name, testimony] : situation.outlook.testimonies) {
    if (testimony && (!latest_ || testimony->shown.at > latest_->at)) latest_ = testimony->shown;
  }
  const auto& heard = situation.outlook.heard;
  const Beacon::Plant* plant = situation.plant();
  // Either of two plants may be the one that this mirror has never shown.
  if (situation.outlook.plants != Plants::kOne) return;
  if (!plant || !heard->made_after || *heard->made_after - plant->silence < past_.changed_at) return;
  if (!plant_ || plant_->first != heard->beacon.run) plant_ = {heard->beacon.run, plant->committed};
}

bool HighWaterMark::PlantVouches(const Situation& situation) const {
  if (!plant_ || situation.tip() < plant_->second) return false;
  return situation.log.run == plant_->first ||
         (situation.OnBranch() && situation.outlook.heard->beacon.run == plant_->first);
}

}  // namespace pgdiode
