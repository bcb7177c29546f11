// The files beside a server's programs that its answers depend on, and digests by which to compare them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/root_directory.h"

namespace pgdiode {

using Digests = std::map<std::string, uint32_t>;  // By name.

uint32_t DigestOf(std::string_view name, std::string_view content);
// Eight characters for each. Names are left out, since each digest covers its own.
std::string PackDigests(const Digests& digests);
size_t CountDigests(std::string_view packed);
// The names of those of `own` that are not among `packed`. None if nothing is known, and `packed` is empty.
std::set<std::string> Unmatched(const Digests& own, std::string_view packed);

// Where the server in `bin_dir` has its stop words and other dictionaries. Empty if that is not found.
Path DictionaryDirectory(const Path& bin_dir, const RootDirectory& root = {});

// Keeps digests of the files under a directory, and reads only those that have changed.
class FileDigests {
 public:
  // What counts of a file's content. Nothing for a file that is to be left out.
  using Essence = std::function<std::optional<std::string>(const std::string& content)>;

  explicit FileDigests(Essence essence = [](const std::string& content) { return content; })
      : essence_(std::move(essence)) {}

  // Names are relative to `directory`. Files that cannot be read are left out.
  Digests Take(const Path& directory, const RootDirectory& root);
  // On this machine, or in the root of a process if `directory` begins with /proc/PID/root.
  Digests Take(const Path& directory);

 private:
  using Stamp = std::array<int64_t, 4>;  // It changes with the file. Zeros if there is none.
  struct Known {
    Stamp stamp{};
    std::optional<uint32_t> digest;
  };
  // All that a walk has come by, directories too.
  struct Walk {
    struct Entry {
      std::string path;
      bool link = false;  // Its path is then inside the root.
      Stamp stamp{};
    };
    Path top;
    std::vector<Entry> entries;
    Digests digests;
  };

  static Stamp StampOf(const Walk::Entry& entry, const RootDirectory& root, bool& regular);

  Essence essence_;
  std::map<std::string, Known> known_;
  std::optional<Walk> last_;  // If nothing can change without changing one of its stamps.
};

// As FileDigests::Take(), at most `age` ago. The historians of a process share each reading. Thread-safe.
std::shared_ptr<const Digests> RecentDigests(const Path& directory, Duration age);

}  // namespace pgdiode
