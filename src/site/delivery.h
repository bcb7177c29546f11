// Takes a site file and its keys to every machine.
#pragma once

#include "site/applied_record.h"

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
  SendersPast past;
  bool force = false;  // As in SiteOptions.
  bool refused =
      false;  // Take only the file's removals. It comes with `trial`, which is all that 0.6.0 sees.

  std::string Encode() const;
  static Result<Delivery> Decode(std::string_view text);
};

// Stores a delivery on this machine, and has its service reload if it is running. Prints what it has done.
Result<> AcceptDelivery(const Delivery& delivery, const SiteOptions& options);

inline constexpr const char* kNothingApplied = "nothing applied";  // An Error::code.

// Tries the plan on every machine, and then puts it in force on each. If one refuses, none changes. One that
// cannot be reached holds up no other, and is named in the error.
// `loaded` is what the file held when it was read, if that is not the plan's text. An edit since is kept.
// Hold LockDirectoryOf() the file from then on, or two operators could lose each other's historian.
Result<> ApplySite(const SitePlan& plan, const SiteOptions& options,
                   const std::optional<std::string>& loaded = {});
// For `pgdiode site apply`. If no machine takes up the file, those with a hub still shut out whom it removes.
Result<> ApplySiteFile(const SiteOptions& options);
// The trial alone.
Result<> TrySite(const SitePlan& plan, const SiteOptions& options);

}  // namespace pgdiode
