#pragma once

#include <memory>

#include "base/fd.h"
#include "postgres/files/manifest.h"
#include "postgres/files/page_ledger.h"
#include "postgres/files/stamps.h"
#include "postgres/files/withheld.h"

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
  // The SLRU segments that Vouch() gave no digest, and so need VouchForLog(). The standby verifies the rest.
  std::vector<std::string>& unread_logs() { return unread_logs_; }
  // A log's pages have no LSN, so they are held to `bytes`, which were read from that file since Make().
  void VouchForLog(std::string_view path, ByteView bytes);
  // The same for a visibility map, from `first_page` on. The first reading of each page stands.
  void VouchForMap(const std::string& path, uint32_t first_page, ByteView bytes);

  // All others are released. Returns the files for which it has just run out of room.
  std::vector<std::string> Withhold(const WithheldPages& pages);

 private:
  struct Unmap {
    void operator()(PageLedger* ledger) const { munmap(ledger, sizeof(PageLedger)); }
  };

  Fd memory_;
  std::unique_ptr<PageLedger, Unmap> ledger_;
  std::vector<std::pair<std::string, PageLedger::Tags>> files_;
  std::map<std::string, PageLedger::Tags> maps_;  // Which are not among `files_`.
  std::vector<std::string> logs_;
  std::vector<std::string> unread_logs_;
  bool has_vouched_ = false;
  // By file and first page. Null where it has failed.
  std::map<std::pair<std::string, uint32_t>, PageLedger::Withheld*> withheld_;
};

}  // namespace pgdiode
