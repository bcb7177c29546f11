#include "primary/backup/base_backup.h"

#include <spdlog/spdlog.h>

#include "base/spare_threads.h"
#include "primary/backup/backup_auditor.h"
#include "primary/backup/backup_buffer.h"
#include "primary/backup/backup_files.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/replication.h"
#include "primary/watchdog.h"

namespace pgdiode {
namespace {

using Reply = Connection::Reply;
using CopyMessage = Connection::CopyMessage;

constexpr const char* kBackupApplicationName = "pgdiode backup";
constexpr auto kSilenceLimit = 2min;
// While we do not read, a command on the server may be waiting for us. None may wait for 5 s.
constexpr Duration kBreakUnreadAfter = 4s;
constexpr Duration kQuestionLimit = 2s;
static_assert(BackupPace::kLongestPause + kQuestionLimit < kBreakUnreadAfter);

Result<Connection> OpenSource(const std::string& conninfo, const ServerLife& server,
                              const std::stop_token& stop) {
  ConnectOptions options{
      .keywords = {{"application_name", kBackupApplicationName}, {"target_session_attrs", "primary"}},
      // A warning is all that the server says of a file that it skips.
      .settings = {{"client_min_messages", "warning"},
                   {"tcp_user_timeout", std::to_string(kBreakUnreadAfter / 1ms)}},
      .life = server.began};
  options.keywords.insert(server.address.begin(), server.address.end());
  if (Result<Connection> primary = OpenReplication(conninfo, options, stop); primary || server.began)
    return primary;
  options.keywords["target_session_attrs"] = "any";
  return OpenReplication(conninfo, options, stop);
}

// A backup begins with a checkpoint, during which the server says nothing.
struct CheckpointPlan {
  bool fast = true;
  Duration patience = 15min;
};

// A fast checkpoint writes all dirty buffers at once. A spread one takes minutes even for a few megabytes. So
// it is fast unless the burst could be large.
Result<CheckpointPlan> PlanCheckpoint(const std::string& conninfo, Connection& replication,
                                      const BackupOptions& options, const std::stop_token& stop) {
  // A standby has no commits to delay.
  if (TRY(replication.QueryValue("SHOW in_hot_standby")) == "on") {
    return CheckpointPlan{};
  }
  // Pages enter the WAL when they are first changed after a checkpoint, so the WAL since then estimates the
  // dirty buffers, of which there cannot be more than shared_buffers.
  Connection sql = TRY(Connection::Open(conninfo, PlantSessionBeside(replication), stop));
  const Row row = TRY(OnlyRow(TRY(sql.Query(R"(
      SELECT least(pg_current_wal_lsn() - redo_lsn, pg_size_bytes(current_setting('shared_buffers'))),
             (SELECT setting FROM pg_settings WHERE name = 'checkpoint_timeout'),
             (SELECT count(*) FROM pg_stat_activity WHERE application_name = $1 AND wait_event ~ '^Checkpoint')
      FROM pg_control_checkpoint())",
                                            {kBackupApplicationName})),
                              3));
  const uint64_t dirty_bytes = TRY(ParseInteger(row[0]));
  if (dirty_bytes <= options.max_checkpoint_burst_bytes) return CheckpointPlan{};

  // A server process that waits for a checkpoint does not notice that its client has gone. A sender in a
  // crash loop must not use up max_wal_senders with those.
  if (row[2] != "0") {
    return Fail("an earlier base copy is still waiting for the server's checkpoint", "try again after it");
  }
  spdlog::info("the base copy waits for a spread checkpoint of up to {} MB, which may take {} s",
               dirty_bytes >> 20, row[1]);
  // One that is under way must end before ours begins.
  return CheckpointPlan{false, 15min + 2 * std::chrono::seconds(TRY(ParseInteger(row[1])))};
}

// Tar holds no link to a path of over 99 bytes, so the server must then be asked for a map instead. With that
// it skips all of pg_tblspc, and some releases would leave out a tablespace that lies in place there.
Result<bool> NeedsTablespaceMap(const BackupAuditor::Server& server) {
  return TRY(TRY(server.Connect()).QueryValue(R"(
      SELECT bool_or(octet_length(path) > 99) AND bool_and(path = '' OR path LIKE '/%')
      FROM pg_tablespace, pg_tablespace_location(oid) path)")) == "t";
}

// Checksums are left to whoever reads a page. Checking them here would fail the whole copy, at its end and
// on every retry, for one bad page or one stray file, while the mirror is meant to equal the primary.
std::string BackupCommand(int server_version, const BackupOptions& options, bool fast, bool map) {
  const uint64_t kilobytes = std::clamp<uint64_t>(options.max_bytes_per_second >> 10, 32, 1 << 20);
  const std::string rate = options.max_bytes_per_second ? fmt::format("MAX_RATE {}", kilobytes) : "";
  if (server_version < 150000) {
    return fmt::format("BASE_BACKUP LABEL 'pgdiode' PROGRESS NOWAIT NOVERIFY_CHECKSUMS {} {} {}",
                       fast ? "FAST" : "", map ? "TABLESPACE_MAP" : "", rate);
  }
  return fmt::format(
      "BASE_BACKUP (LABEL 'pgdiode', PROGRESS, WAIT false, VERIFY_CHECKSUMS false, CHECKPOINT '{}'{}{}{})",
      fast ? "fast" : "spread", map ? ", TABLESPACE_MAP" : "", rate.empty() ? "" : ", ", rate);
}

Result<Rows> Expect(Connection& replication, Reply::Kind kind, Duration patience = kSilenceLimit) {
  Reply reply = TRY(replication.NextReply(patience));
  if (reply.kind != kind) return Fail("the server's answer to BASE_BACKUP is out of order");
  return std::move(reply.rows);
}

// The tar archives in the server's answer, one for each tablespace. PostgreSQL 14 gives each a COPY of its
// own. Later versions use one COPY, whose messages begin with a type.
class Archives {
 public:
  explicit Archives(Connection& replication)
      : replication_(replication), typed_(replication.server_version() >= 150000) {}

  // Moves to the next archive, once the current one has been read to its end.
  Result<> Begin() {
    if (!in_copy_) {
      TRY(Expect(replication_, Reply::Kind::kCopyOut));
      in_copy_ = true;
      if (typed_ && !TRY(Read()).empty()) return Fail("the server sent backup data outside any archive");
    }
    return {};
  }

  // The next piece of the current archive, or an empty one at its end.
  Result<ByteView> Read() {
    while (in_copy_) {
      const CopyMessage message = TRY(replication_.ReadCopy(Now() + kSilenceLimit));
      if (message.kind == CopyMessage::Kind::kNone) return Fail("the server went silent during a base copy");
      if (message.kind == CopyMessage::Kind::kEnd) {
        in_copy_ = false;
      } else if (!typed_) {
        return message.bytes;
      } else if (message.bytes[0] == 'n') {
        break;
      } else if (message.bytes[0] == 'd' && message.bytes.size() > 1) {
        return message.bytes.subspan(1);
      }
    }
    return ByteView();
  }

  // Given that an archive was cut short, finds out whether the server says why.
  Error Explain(const Error& error) {
    if (in_copy_) return error;
    const Result<Reply> reply = replication_.NextReply();
    return reply ? error : reply.error();
  }

 private:
  Connection& replication_;
  bool typed_;
  bool in_copy_ = false;
};

// `directory` is empty for the data directory itself.
Result<> CopyAllowedFiles(Archives& archives, const std::string& directory, BackupAuditor& auditor,
                          BackupBuffer& out) {
  TarReader in([&] { return archives.Read(); });
  const auto explained = [&](auto result) {
    if (!result) result.error() = archives.Explain(result.error());
    return result;
  };
  std::optional<TarEntry> entry = TRY(explained(in.Next()));
  if (!directory.empty()) TRY(auditor.CheckTablespace(directory, entry));
  for (; entry; entry = TRY(explained(in.Next()))) {
    if (!directory.empty()) entry->path = directory + "/" + entry->path;
    TRY(auditor.CheckEntry(*entry));
    if (entry->kind == TarEntry::Kind::kDirectory && IsBackupDirectory(entry->path)) TRY(out.Put({entry}));
    if (entry->kind != TarEntry::Kind::kFile) continue;
    const bool sent = IsBackupFile(entry->path);
    TRY(sent ? out.Put({entry}) : out.PassOver(0, /*begins_file=*/true));
    for (ByteView bytes; !(bytes = TRY(explained(in.Read()))).empty();)
      TRY(sent ? out.Put({.bytes = {bytes.begin(), bytes.end()}}) : out.PassOver(bytes.size(), false));
  }
  return {};
}

// Reads the rest of the server's answer, and returns the backup's end.
Result<Lsn> ReadArchives(Connection& replication, const std::vector<std::string>& directories,
                         BackupAuditor& auditor, BackupBuffer& out) {
  Archives archives(replication);
  for (const std::string& directory : directories) {
    TRY(archives.Begin());
    TRY(CopyAllowedFiles(archives, directory, auditor, out));
  }
  const Lsn end = TRY(ParseLsn(TRY(OnlyRow(TRY(Expect(replication, Reply::Kind::kRows)), 1))[0]));
  TRY(Expect(replication, Reply::Kind::kEnd));
  TRY(auditor.CheckWarnings());
  return end;
}

Result<> CutIntoPieces(BackupBuffer& buffer, const std::function<Result<>(BackupPiece)>& on_piece) {
  while (const std::optional<BackupBuffer::Chunk> head = TRY(buffer.Take())) {
    CHECK(head->begins.has_value());
    const TarEntry& entry = *head->begins;
    uint64_t left = entry.kind == TarEntry::Kind::kFile ? entry.size : 0;
    std::optional<BackupBuffer::Chunk> chunk;
    ByteView rest;
    for (uint32_t index = 0; index == 0 || left > 0; ++index) {
      BackupPiece piece{entry, index};
      const size_t size = std::min<uint64_t>(left, BackupPiece::kBytes);
      for (piece.bytes.reserve(size); piece.bytes.size() < size;) {
        if (rest.empty()) {
          chunk = TRY(buffer.Take());
          if (!chunk || chunk->begins) return Fail("the backup ends within " + entry.path);
          rest = chunk->bytes;
        }
        const size_t step = std::min(rest.size(), size - piece.bytes.size());
        ByteWriter(piece.bytes).Raw(rest.first(step));
        rest = rest.subspan(step);
      }
      left -= size;
      TRY(on_piece(std::move(piece)));
    }
  }
  return {};
}

// While it lives, the connection is broken if this process freezes. The server's kernel does that for TCP,
// but has no timeout for a Unix-domain socket.
Result<std::jthread> BreakIfFrozen(const Connection& replication) {
  const std::optional<int> socket = replication.LocalSocket();
  if (!socket) return std::jthread();
  const std::shared_ptr<Watchdog> watchdog = TRY(Watchdog::Break(*socket, Now() + kBreakUnreadAfter));
  return StartThread("backup-watch", [watchdog](const std::stop_token& stop) {
    while (Sleep(200ms, stop)) watchdog->Feed(Now() + kBreakUnreadAfter);
  });
}

// The thread that reads the backup must not wait long for an answer. But a login that timed out so soon would
// keep all others out, as one that waits for a lock does. So the question goes on by itself, and the next
// call waits for the same one.
class CommandQuestion {
 public:
  explicit CommandQuestion(BackupAuditor::Server server) : server_(std::move(server)) {}

  Result<bool> Ask() {
    // An answer that came after its call had ended is out of date.
    if (!answer_.valid() || answer_.wait_for(0s) == std::future_status::ready) {
      answer_ = TRY(OnSpareThread([server = server_]() -> Result<bool> {
        Connection sql = TRY(server.Connect());
        return CommandMayWait(sql);
      }));
    }
    if (answer_.wait_for(kQuestionLimit) != std::future_status::ready)
      return Fail("the server is slow to answer");
    return answer_.get();
  }

 private:
  const BackupAuditor::Server server_;
  std::future<Result<bool>> answer_;
};

}  // namespace

Result<Lsn> ReadBaseBackup(const std::string& conninfo, const BackupOptions& options,
                           const std::function<Result<>(const BackupStart&)>& on_start,
                           const std::function<Result<>(BackupPiece)>& on_piece, const std::stop_token& stop,
                           uint64_t* peak_buffered_bytes) {
  std::stop_source over;
  const std::stop_callback pass_on_stop(stop, [&] { over.request_stop(); });
  Connection replication = TRY(OpenSource(conninfo, options.server, over.get_token()));
  const int version = replication.server_version();
  TRY(CheckVersion(version));
  replication.LimitReceiveBuffer(BackupPace::kSipBytes);
  BackupAuditor::Server server{conninfo, PlantSessionBeside(replication), over.get_token()};
  server.options.keywords["target_session_attrs"] = "any";
  BackupStart start{.layout = TRY(IdentifyServer(replication)).layout};
  start.has_checksums = TRY(replication.QueryValue("SHOW data_checksums")) != "off";
  const CheckpointPlan checkpoint = TRY(PlanCheckpoint(conninfo, replication, options, stop));
  const bool map = NeedsTablespaceMap(server).value_or(false);

  CommandQuestion question(server);
  server.options.timeout = kQuestionLimit;
  BackupAuditor auditor(replication, server);
  TRY(replication.Send(BackupCommand(version, options, checkpoint.fast, map)));
  std::jthread watchdog = TRY(BreakIfFrozen(replication));
  const Row first = TRY(OnlyRow(TRY(Expect(replication, Reply::Kind::kRows, checkpoint.patience)), 2));
  start.start = TRY(ParseLsn(first[0]));
  start.timeline = TRY(ParseInteger(first[1]));
  std::vector<std::string> directories;
  std::vector<BackupTablespace> tablespaces;
  for (const Row& row : TRY(Expect(replication, Reply::Kind::kRows))) {
    const Row tablespace = TRY(OnlyRow({row}, 3));  // OID (none for the data directory), path and kilobytes.
    directories.push_back(tablespace[0].empty() ? "" : "pg_tblspc/" + tablespace[0]);
    if (!tablespace[0].empty()) tablespaces.push_back({tablespace[0], tablespace[1]});
    start.estimated_bytes += static_cast<uint64_t>(ParseInteger(tablespace[2]).value_or(0)) << 10;
  }
  TRY(auditor.Begin(std::move(tablespaces)));

  // No command of PostgreSQL 14 waits for a backup.
  const auto command_may_wait = [&] { return version < 150000 ? false : question.Ask(); };
  BackupBuffer buffer(BackupPace(options.max_bytes_per_second, options.buffered_bytes),
                      BackupWatch(options.max_bytes_per_second, Now()), command_may_wait, over.get_token());
  Lsn end = 0;
  const std::jthread reader = StartThread("backup", [&](const std::stop_token& ended) {
    const std::stop_callback pass_on_end(ended, [&] { over.request_stop(); });
    const Result<Lsn> whole = ReadArchives(replication, directories, auditor, buffer);
    end = whole.value_or(0);
    // Our caller may be blocked, and the server must not be.
    watchdog = {};
    if (!whole) replication.Abandon(whole.error());
    buffer.End(whole ? Result<>() : Fail(whole.error()));
  });
  TRY(on_start(start));
  TRY(CutIntoPieces(buffer, on_piece));
  if (peak_buffered_bytes) *peak_buffered_bytes = buffer.peak_bytes();
  return end;
}

}  // namespace pgdiode
