#include "standby/process/c_library.h"

#include "standby/process/process.h"

namespace pgdiode {

Result<std::string> CLibrary::Version() const {
  if (version_.empty()) {
    constexpr std::string_view kName = "glibc ";
    const std::string text = TRY(RunProgram({kGetconf, "GNU_LIBC_VERSION"}, root_));
    if (!text.starts_with(kName)) return Fail(root_.Name() + " names no version of glibc: " + text);
    version_ = text.substr(kName.size(), text.find('\n') - kName.size());
  }
  return version_;
}

Result<bool> CLibrary::HasLocale(const std::string& name) const {
  if (name == "C" || locales_.contains(name)) return true;
  // It succeeds either way. Its complaint is in English, since it has no locale then.
  const std::string text =
      TRY(RunProgram({"/usr/bin/env", "LC_ALL=" + name, "/usr/bin/locale", "charmap"}, root_));
  if (text.find("Cannot set LC_") != std::string::npos) return false;
  locales_.insert(name);
  return true;
}

}  // namespace pgdiode
