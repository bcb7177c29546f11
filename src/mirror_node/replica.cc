#include "mirror_node/replica.h"

#include "mirror_node/archive_feed.h"
#include "mirror_node/pgdata.h"

namespace pgdiode {

Replica::Replica(const MirrorContext& context, Path directory, std::unique_ptr<Follower> follower,
                 const std::optional<Opening>& opening)
    : directory_(std::move(directory)),
      follower_(std::move(follower)),
      opening_(opening),
      puller_(context, *follower_) {}

Result<std::shared_ptr<Replica>> Replica::Start(const MirrorContext& context, const Path& directory,
                                                const std::optional<Opening>& opening) {
  auto follower = TRY(Follower::Open(RealDisk(), directory, context.config.keys.verifier));
  const Path pgdata = directory / "pgdata";
  if (!follower || !RealDisk().Exists(pgdata)) return nullptr;
  const Branch branch = follower->branch();
  if (!TRY(follower->Adopt(pgdata, [&](Lsn from) { return EndOfStandby(pgdata, branch.layout, from); }))) {
    spdlog::warn("{} holds a pgdata that may be of another history, so it is built again",
                 directory.string());
    return nullptr;
  }
  std::shared_ptr<Replica> replica(new Replica(context, directory, std::move(follower), opening));

  StandbyConfig config = context.config.standby;
  config.pgdata = pgdata;
  config.layout = branch.layout;
  if (!opening) config.port = 0;
  replica->inventory_ = branch.inventory;
  const Inventory inventory = TRY(ParseInventory(branch.inventory));
  if (opening && context.config.archive)
    TRY(replica->ServeArchivers(context.config, branch.layout, inventory.version / 10000));
  replica->standby_ = TRY(Standby::Start(config, inventory, *replica->follower_));
  replica->threads_.Every("disk", 1s, [context, self = replica.get()] {
    const Lsn needed = std::min(RestartPoint(self->directory_ / "pgdata"), self->standby_->Status().flushed);
    const bool seeding = self->seeding_.use_count() > 1;
    context.troubles.Note("disk", self->follower_->Maintain(seeding ? 0 : needed));
  });
  return replica;
}

Result<> Replica::ServeArchivers(const MirrorConfig& config, const WalLayout& layout, int major_version) {
  const auto open = [this, &config](const std::stop_token& stop) -> Result<std::unique_ptr<WalFeed>> {
    // Until then, its branch may be one that the plant has left.
    if (!cleared_) return Fail("this mirror is not open yet", "its status says why");
    return std::make_unique<ArchiveFeed>(config, *follower_, stop);
  };
  archive_ = TRY(StartArchiveServer(*config.archive, config.standby.tls, {layout, major_version, open}));
  return {};
}

Replica::Report Replica::Tick(const Outlook& outlook, Instant now, bool may_open) {
  // In this order, so that the tip covers all that an earlier start of the standby was given.
  Report report{.standby = standby_->Status()};
  report.log = follower_->view();
  const Situation situation{outlook, report.log, report.standby, now};
  report.health = judge_.Assess(situation);
  report.current = judge_.current();
  standby_->Publish(StateName(report.health.state), report.health.reason,
                    judge_.Expiry(report.health.state, now));

  if (std::string inventory = follower_->inventory(); inventory != inventory_) {
    if (const auto parsed = ParseInventory(inventory)) standby_->SetInventory(*parsed);
    inventory_ = std::move(inventory);
  }

  if (!opening_) return report;
  const auto obstacle = opening_->Obstacle(situation, report.health);
  report.cleared = !obstacle;
  may_open = may_open && opening_->Announced(situation);
  if (may_open) cleared_ = true;
  if (may_open && std::exchange(admitted_start_, report.standby.starts) != report.standby.starts) {
    standby_->Admit(report.standby.starts, std::exchange(overruled_, false) ? 0 : report.log.tip.record_end);
  }
  if (report.standby.open) return report;
  report.closed_because = obstacle.value_or(report.standby.stuck ? "its replay has halted"
                                            : may_open ? "it is replaying what it may have shown before"
                                                       : "it is recording that this database is in use");
  return report;
}

void Replica::OverruleOpening() {
  if (!opening_) return;
  opening_->Overrule();
  overruled_ = !standby_->Status().open;
  admitted_start_ = 0;
}

Result<> Replica::SeedSibling(Channel& channel, const std::stop_token& stop) const {
  const std::shared_ptr<void> keep_wal = seeding_;
  BackupStart start;
  const auto begin = [&](const BackupStart& begun) -> Result<> {
    start = begun;
    return {};
  };
  const auto send = [&](ByteView piece) { return piece.empty() ? Result<>() : channel.Send(piece); };
  const Lsn end = TRY(
      StreamBaseBackup(standby_->private_conninfo(), {.max_bytes_per_second = 256 << 20}, begin, send, stop));
  TRY(channel.Send({}));

  // The copy needs WAL from this standby's last restartpoint, which may be older than anything at the
  // receivers.
  const Branch branch = follower_->branch();
  const Branch offshoot = branch.Offshoot(start.timeline, start.start, std::max(end, branch.tip.point.lsn));
  TRY(channel.Send(offshoot.Encode()));
  Spool::Cursor cursor;
  for (Lsn at = offshoot.tip.point.lsn;;) {
    const std::vector<Frame> frames = TRY(follower_->Frames(at, branch.tip.point.lsn, cursor));
    TRY(channel.Send(EncodeFrames(frames)));
    if (frames.empty()) return {};
    at = frames.back().header().end;
  }
}

}  // namespace pgdiode
