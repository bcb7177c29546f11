#pragma once

#include <set>

#include "base/root_directory.h"

namespace pgdiode {

// The C library that PostgreSQL gets in a root directory. It is asked through that system's programs, since
// ours may be static, or older than an update. It remembers the version and the locales that it has found, so
// keep one for each postmaster.
class CLibrary {
 public:
  // A program that is updated along with the library.
  static constexpr const char* kGetconf = "/usr/bin/getconf";

  explicit CLibrary(RootDirectory root = {}) : root_(std::move(root)) {}

  const RootDirectory& root() const { return root_; }
  // Such as "2.36".
  Result<std::string> Version() const;
  Result<bool> HasLocale(const std::string& name) const;

 private:
  RootDirectory root_;
  mutable std::string version_;
  mutable std::set<std::string> locales_;
};

}  // namespace pgdiode
