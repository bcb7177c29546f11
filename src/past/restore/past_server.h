#pragma once

#include "past/restore/sparse_files.h"
#include "past/restore/todays_rights.h"
#include "past/restore/vault_feed.h"
#include "past/restore/work_directory.h"
#include "standby/standby.h"

namespace pgdiode {

// Told how many bytes of how many are done.
using OnRestoreProgress = std::function<void(uint64_t, uint64_t)>;

// A read-only server of one moment: a Standby on a snapshot, whose WAL ends at that moment. For one thread.
class PastServer {
 public:
  struct Options {
    StandbyConfig standby;  // Without a directory or a layout. With a port, readers log in by today's rights.
    Path work_dir;          // It makes a directory of its own there, and removes it at the end.
    Path mirror_data_dir;   // Of the mirror that knows today's rights.
    std::set<std::string> allowed;  // As for AllowedNames().
    std::string ticket;             // With one, hubs' routes may log in, and nobody else.
  };

  // Returns once the server has replayed exactly to the plan's stop, and a login works there. If it cannot,
  // this fails with the reason. `source` must outlive the result.
  static Result<std::unique_ptr<PastServer>> Restore(const RestorePlan& plan, RestoreSource& source,
                                                     Options options, const OnRestoreProgress& progress,
                                                     const std::stop_token& stop);

  // Fails with the reason unless readers can log in. While that is only a matter of time, the code is
  // kOpening.
  Result<> CheckOpen() const;
  static constexpr const char* kOpening = "opening";

  // For the superuser, on the private socket.
  std::string private_conninfo() const { return standby_->private_conninfo(); }
  // The same, with options that keep the plant's libraries and triggers from failing the login.
  std::string OperatorsConninfo() const;
  Path pgdata() const { return directory_->path() / "pgdata"; }
  // The last failure to read the vault, if there was one.
  std::optional<Error> vault_failure() const;

 private:
  PastServer(RestorePlan plan, RestoreSource& source) : plan_(std::move(plan)), source_(source) {}

  Result<> Start(Options options);
  Result<int> LayOutFiles();
  void NoteLimit(const std::string& name, int64_t value);
  bool IsRestored(const StandbyStatus& status) const;
  Result<> TryLogins() const;
  void Tend();
  Result<> AwaitRestored(const OnRestoreProgress& progress, const std::stop_token& stop);

  const RestorePlan plan_;
  RestoreSource& source_;
  VaultFeed feed_{plan_, source_};
  std::unique_ptr<WorkDirectory> directory_;
  Guarded<std::shared_ptr<SparseFiles>> files_;
  Guarded<Inventory> inventory_;
  bool files_used_ = false;  // For the standby's thread.
  std::optional<RightsPoller> rights_;
  std::mutex tend_mutex_;
  std::unique_ptr<Standby> standby_;
  Threads thread_;
};

}  // namespace pgdiode
