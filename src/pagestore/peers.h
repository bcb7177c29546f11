// The manifest is a model of PostgreSQL, and every mirror has the same one. What tells its mistakes from
// damage is a rebuild: damage does not come back in the same place. One mirror at a time tries that.
#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "instance/restart_queue.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// A way in which a file differs from the manifest.
struct FileFinding {
  std::string path;
  std::string what;  // Equal only if the same was found in the same place.
  uint32_t file_pages = 0;
  Lsn settled = 0;  // The standby's redo point then.
};

// The historian's other databases: its siblings', and the one that this mirror last gave up. Thread-safe.
// Siblings that do not answer within a second do not count.
class Peers : public RestartQueue {
 public:
  enum class Verdict {
    kDamage,      // For all that anybody knows. It is now last_damage().
    kBeingTried,  // A sibling has found the same, and is rebuilding. Ask again.
    kMistake,     // It came back in a sibling's new database.
  };
  virtual Verdict Consult(const FileFinding& finding, const std::stop_token& stop) = 0;

  // Why this mirror gave up a database. The first one stands, until Conclude() says what the next showed.
  virtual void NoteDamage(const FileFinding& finding) = 0;
  virtual std::optional<FileFinding> last_damage() const = 0;
  virtual void Conclude(bool came_back) = 0;

  // Whether a sibling runs release 0.5.1, which cannot use the pages that a vacuum has left as they were.
  // With `or_is_silent`, one that does not answer may.
  virtual bool OneIsOld(bool or_is_silent, const std::stop_token& stop) = 0;
  // Whether all have answered as a later release, since OneIsOld() was true. It does not wait for the
  // network.
  virtual bool all_upgraded() const = 0;
};

}  // namespace pgdiode
