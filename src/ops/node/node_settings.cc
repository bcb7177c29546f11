#include "ops/node/node_settings.h"

#include "sender/link_limits.h"
#include "standby/access/standby_config.h"

namespace pgdiode {

using setting::Addresses, setting::Choice, setting::Number, setting::Required, setting::Text, setting::Unset,
    setting::Whole;

const SettingList& CommonSettingList() {
  static const SettingList settings = {
      {"key_file", setting::File{}, Required{},
       "This role's [key file](security.md#keys). A change to that file takes effect at once"},
      {"data_dir", setting::File{}, Required{},
       "Durable state. It is made if missing, and must not be shared"},
      {"status_listen", setting::Address{}, Unset{},
       "Where to serve [status, metrics and health checks](monitoring.md). They change nothing, but have no "
       "authentication, so keep it on a management network"},
  };
  return settings;
}

const SettingList& FibreSettingList() {
  static const SettingList settings = {
      {"to", Addresses{}, Required{},
       "Unicast, broadcast or multicast addresses. Each one's copy counts against the rate"},
      {"rate_mbit", Number{kLeastMbit, kMostMbit}, Required{},
       "The ceiling, counting 66 bytes of framing a packet"},
      {"loss_percent", Number{0, 100 * kMostLoss}, 2.0, "Random loss to ride out"},
      {"burst_ms", Number{0, 1000 * Seconds(kLongestBurst)}, 300.0, "The longest total loss to ride out"},
      {"max_payload_bytes", Whole{kLeastPayload, kMostPayload}, 1472.0,
       "The largest UDP payload. Use 1452 on IPv6. No packet exceeds 1,470"},
  };
  return settings;
}

const SettingList& SenderSettingList() {
  static const SettingList settings = {
      {"primary.conninfo", Text{}, Required{},
       "A libpq connection string. Of several hosts, [the primary](plant.md) is used. One whose "
       "words run together, as after a semicolon, is refused and never quoted"},
      {"primary.slot", Text{}, "pgdiode", "The replication slot, which the sender makes"},
      // A spare takes over in 2 s when the sender's machine dies. It is off because it needs a second machine
      // and slot. Turn it on where nobody can come quickly. See journal/spare-sender.md.
      {"primary.partner_slot", Text{}, Unset{},
       "The other sender's slot, if there is [a spare](redundancy.md#a-spare-sender)"},
      // Keeping old rows took cancelled queries from 1.2% to 0.05%. It is off because the plant's tables then
      // grow. Turn it on where a table is rewritten all the time. See journal/readers-against-replay.md.
      {"primary.keep_old_rows_s", Number{0, 60}, 0.0,
       "How long the plant keeps old versions of rows, [to spare queries on live "
       "mirrors](readers.md#live-and-audit-mirrors)"},
      {"primary.ignore_subscriptions", setting::Flag{}, Unset{"`false`"},
       "Mirrors stay `live` though one of the server's "
       "[subscriptions](plant.md#sending-only-some-tables) has stopped"},
      {"spool.quota_mb", Number{16, 1e8}, Required{}, "Disk for frames"},
      // Regular copies let fewer than three mirrors prove their pages, and keep receivers' spools small. They
      // are off because each reads the whole plant. Turn them on in either case. See
      // journal/copies-that-resume-and-patch.md.
      {"copy.every_hours", Number{0, 1e5}, Unset{"[when needed](plant.md#base-copies)"},
       "Hours of running between base copies, or 0 for never. By default, a copy is sent once the WAL since "
       "the last one is larger than the database, and at least every 30 days"},
      {"copy.from_hour", Whole{0, 23}, 0.0, "The hour, in UTC, from which a regular copy may begin"},
      {"copy.until_hour", Whole{1, 24}, 24.0, "The hour until which it may begin. The two may span midnight"},
      {"copy.patch_from_mb", Number{0, 1e9}, 1000.0,
       "After lost WAL, a database of this size or more is sent as [a "
       "patch](failures.md#skip-the-gap-with-a-reseed). A "
       "smaller one is sent whole"},
      {"copy.max_mb_per_s", Number{1, 1024}, 64.0,
       "How fast the primary may read for a [base copy](plant.md#base-copies). Eight times "
       "the link's rate is a limit too"},
  };
  return settings;
}

const SettingList& ReceiverSettingList() {
  static const SettingList settings = {
      {"link.listen", setting::Address{}, Unset{},
       "The fibre's address. Without it, the receiver lives off its peers"},
      {"link2.listen", setting::Address{}, Unset{}, "The second fibre's address"},
      {"channel.listen", setting::Address{}, Required{}, "For mirrors, peers and `pgdiode import`"},
      {"channel.peers", Addresses{}, Unset{},
       "All other receivers of this historian. It fills its holes from them, and its mirrors [read through "
       "it](plant.md#base-copies) what only they hold"},
      {"spool.quota_mb", Number{16, 1e8}, Required{},
       "Disk for frames and for repair that is being collected"},
      {"spool.borrow_percent", Number{0, 90}, 50.0,
       "If the sender's quota is larger, the receiver [borrows the "
       "difference](internals/repair.md#a-receiver-with-little-room), up to this share of its disk's free "
       "space"},
      {"max_clock_skew_s", Number{1, 60}, 2.0,
       "A beacon further than this from our clock and [the accepted offset](failures.md#stale-clock) may be "
       "a recording. "
       "Raising it makes no mirror live"},
  };
  return settings;
}

const SettingList& MirrorSettingList() {
  static const StandbyConfig usual;
  static const SettingList settings = {
      {"name", setting::Name{}, Required{},
       "At most 63 bytes. Keep it unique and lasting: receivers remember by it what this mirror has shown"},
      {"role", Choice{{"live", "audit"}}, "live",
       "Whether [replay or a long query](readers.md#live-and-audit-mirrors) wins a conflict"},
      {"max_clock_skew_s", Number{1, 60}, 2.0,
       "As for a receiver. It is also how long the plant takes to vouch for a mirror that has started"},
      {"at_a_gap", Choice{{"halt", "reseed"}}, "halt",
       "Whether it [reseeds](failures.md#halted-gap) by itself, passing over the lost WAL. It never does at "
       "a fork"},
      {"channel.receivers", Addresses{}, Required{}, "All receivers of this historian"},
      {"channel.listen", setting::Address{}, Unset{}, "Where siblings may ask for a copy of this mirror"},
      {"channel.siblings", Addresses{}, Unset{},
       "Other mirrors to [compare pages with](failures.md#pages-that-differ), and to build from when no "
       "receiver has a usable "
       "base copy. An empty mirror also prefers them if the WAL since that copy exceeds both its size and 1 "
       "GiB"},
      {"postgres.listen", setting::Address{}, Required{}, "For readers"},
      {"postgres.root", setting::File{}, Unset{"this machine's"},
       "The root directory of [another system](other-systems.md), in which PostgreSQL runs. "
       "`postgres.bin_dir` is then a path inside it"},
      {"postgres.bin_dir", setting::File{}, Unset{"searched"},
       "PostgreSQL's programs, of the plant's major version"},
      {"postgres.reader_group", setting::Name{}, usual.reader_group,
       "The plant's role whose members may log in"},
      {"postgres.shared_buffers_mb", Whole{16, 1e7}, static_cast<double>(usual.shared_buffers_mb),
       "Replay slows threefold if the active index pages do not fit"},
      {"postgres.reader_memory_mb", Whole{64, 1e7}, Unset{"an eighth of the machine's, and at least 512"},
       "The most that each of a reader's processes [may take](readers.md#the-mirrors-postgresql). Set it if "
       "the mirror has "
       "only part of the machine"},
      {"postgres.scrub_hours", Number{0.001, 720}, Seconds(usual.scrub_within) / 3600,
       "[The scrub](failures.md#halted-damage) finds damage within this time. Less means more reading"},
      {"postgres.waypoint_mb", Whole{0, 1e5}, static_cast<double>(usual.waypoint_mb),
       "The WAL between two [waypoints](internals/waypoints.md), from which replay resumes after a crash. "
       "Less means more writing, and 0 means none"},
      {"postgres.max_connections", Whole{1, 10'000}, static_cast<double>(usual.max_connections),
       "For readers"},
      {"postgres.settings", setting::Table{}, Unset{},
       "A table of [PostgreSQL's harmless settings](readers.md#the-mirrors-postgresql), such as `work_mem`"},
      {"hub.roles", setting::Names{}, Unset{},
       "The plant's roles that [a hub may read as](people.md#say-what-they-may-read). With none, no hub gets "
       "in"},
      {"log.readers", Choice{{"logins", "statements", "none"}}, usual.log_readers,
       "What the mirror [records of its readers](audit.md#the-log-of-readers)"},
      {"tls.certificate", setting::File{}, Unset{"self-signed"},
       "What the mirror [shows to readers](readers.md#tls) and archivers. A change to the file takes effect "
       "at once"},
      {"tls.key", setting::File{}, Unset{"required with that"}, "The certificate's private key"},
      {"archive.listen", setting::Address{}, Unset{},
       "For [`pg_receivewal`](readers.md#archiving-with-pg_receivewal)"},
      {"archive.clients", setting::File{}, Unset{"required with that"},
       "A file of the certificates that may archive. A change to it takes effect at once"},
      {"past.keep_days", setting::Number{0.00001, 36500}, Unset{},
       "Keeps [a vault](past.md#keep-a-vault), from which any moment of so many days can be restored"},
      {"past.directory", setting::File{}, Unset{"`vault` in `data_dir`"},
       "The vault's directory, which no other mirror may share"},
      {"past.max_gb", setting::Number{0.001, 1e9}, Unset{},
       "The size at which the vault [counts as full](past.md#keep-a-vault)"},
      {"past.snapshot_minutes", setting::Number{0.01, 1440}, 15.0,
       "Between snapshots. Fewer of them take less room, and make a restore replay more"},
      {"past.snapshot_wal_gb", Number{0.001, 1e6}, 2.0,
       "After this much WAL, the next snapshot comes sooner"},
      {"past.servers", Whole{0, 32}, 4.0,
       "How many [moments it serves to hubs](past.md#connect-to-a-moment) at once. With 0 it serves none"},
      {"past.server_memory_mb", Whole{256, 1e7}, 1024.0, "The most memory for each of those servers"},
      {"past.server_disk_gb", Number{0.01, 1e6}, 10.0, "The most that each may write in `data_dir`"},
      {"past.idle_minutes", Number{0.01, 1440}, 5.0, "How long such a server outlasts its last session"},
      {"past.first_port", Whole{1024, 65504}, Unset{"any free ports"},
       "The first of 32 TCP ports on which hubs reach those servers. A machine's mirrors may share them"},
      {"past.allow", setting::Names{}, Unset{},
       "The [closed objects](past.md#who-may-read) that every server of the past opens, by name or pattern"},
      {"history.tables", setting::Table{}, Unset{},
       "The tables whose rows it [keeps for years](history.md#keep-a-table). It needs a vault"},
      {"history.database", setting::Name{}, Unset{"required with that"}, "The database that has them"},
      {"history.small_tables", setting::Names{}, Unset{},
       "Tables that explain the readings, such as the tags. Each day has all their rows"},
      {"history.directory", setting::File{}, Unset{"`history` in `data_dir`"},
       "The history's directory, which no other mirror may share"},
      {"history.open", setting::Names{}, Unset{},
       "Tables, views and functions whose history SQL may read [although they hide "
       "rows](history.md#who-may-read-it)"},
      {"history.basic_encodings", setting::Flag{}, Unset{"`false`"},
       "Writes larger files that [more programs can read](history.md#read-the-files)"},
      {"history.day_seconds", setting::Whole{1, 86400}, 86400.0,
       "The length of a day, also in `plant_keeps_days`. Shorten it only to try history out"},
  };
  return settings;
}

}  // namespace pgdiode
