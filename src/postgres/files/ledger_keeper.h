#pragma once

#include <memory>

#include "base/fd.h"
#include "postgres/files/manifest.h"
#include "postgres/files/page_ledger.h"
#include "postgres/files/stamps.h"

namespace pgdiode {

// The mirror's side of the PageLedger of one start of its standby.
class LedgerKeeper {
 public:
  // `files` are all that the stopped standby has.
  static Result<LedgerKeeper> Make(const FileStamps& files);

  int descriptor() const { return memory_.get(); }
  PageLedger& ledger() const { return *ledger_; }

  // The manifest must have had all WAL that has touched those files, and be fit for Compare().
  void Vouch(const Manifest& manifest);
  bool has_vouched() const { return has_vouched_; }

 private:
  struct Unmap {
    void operator()(PageLedger* ledger) const { munmap(ledger, sizeof(PageLedger)); }
  };

  Fd memory_;
  std::unique_ptr<PageLedger, Unmap> ledger_;
  std::vector<std::pair<std::string, PageLedger::Tags>> files_;
  bool has_vouched_ = false;
};

}  // namespace pgdiode
