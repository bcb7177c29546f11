#pragma once

#include "past/keeper/receivers_copy.h"

namespace pgdiode {

// Puts the plant's base copies and patches into the periods that they belong to. For one thread.
class CopyArchiver {
 public:
  // The period that is being written.
  struct Open {
    std::string name;
    WalLayout layout;
    Lsn end = 0;
  };
  using Publish = std::function<Result<>(const vault::Period&, vault::NewSnapshot)>;

  CopyArchiver(const MirrorConfig& config, vault::Store store, VaultInbox& inbox)
      : config_(config), store_(std::move(store)), inbox_(inbox) {}

  // False while a copy waits for its WAL.
  Result<bool> Step(const Outlook& receivers, const Open& open, const vault::SnapshotWriter::Options& options,
                    const Publish& publish, const std::stop_token& stop);

 private:
  struct Known {
    std::optional<Branch> branch;
    bool judged = false;
    bool failed = false;
  };

  const MirrorConfig& config_;
  const vault::Store store_;
  VaultInbox& inbox_;
  std::string open_;  // A new period may have a use for what the others had not.
  std::map<RunId, Known> copies_;
};

}  // namespace pgdiode
