#pragma once

#include <string_view>

#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// The file that kSiteTroubleVariable names. It is in memory, so that a service can tell of a full disk. The
// service's programs inherit it, and it outlasts Children::HandOver().
class TroubleFile {
 public:
  // Call it before any thread or program is started.
  static Result<TroubleFile> Open();

  // Empty for none.
  Result<> Show(std::string_view trouble) const;

 private:
  explicit TroubleFile(Fd file) : file_(std::move(file)) {}

  Fd file_;
};

}  // namespace pgdiode
