// Takes a site file and its keys to every machine.
#pragma once

#include "site/site_plan.h"
#include "site/site_service.h"

namespace pgdiode {

// What one machine is sent.
struct Delivery {
  static constexpr size_t kMaxBytes = 32 << 20;
  // The exit status of `pgdiode site accept` for an error. Neither ssh, sudo nor a shell gives it.
  static constexpr int kRefusedStatus = 6;

  std::string machine;
  std::string site_file;
  std::map<std::string, std::string> key_files;  // Each one's name and text.
  bool trial = false;                            // Only say whether it would be accepted.

  std::string Encode() const;
  static Result<Delivery> Decode(std::string_view text);
};

// Stores a delivery on this machine, and has its service reload if it is running. Prints what it has done.
Result<> AcceptDelivery(const Delivery& delivery, const SiteOptions& options);

// Hold this from loading the file until it is applied, or two operators could lose each other's historian.
Result<Fd> LockSiteFile(const Path& file);

// Tries the plan on every machine, and then puts it in force on each. If one refuses, none changes. One that
// cannot be reached holds up no other, and is named in the error.
Result<> ApplySite(const SitePlan& plan, const SiteOptions& options);

}  // namespace pgdiode
