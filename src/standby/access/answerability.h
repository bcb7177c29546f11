// Decides from the LoginProbe's findings whether readers can be answered. No I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pgdiode {

// Where a reader could be answered wrongly, and so is not let in: the reason, by database and role. An empty
// name stands for all.
class Refusals {
 public:
  using Place = std::pair<std::string, std::string>;

  // The Error::code of a reason that does not concern transactions that are already open.
  static constexpr const char* kOnlyNewcomers = "only newcomers";

  void Add(Place place, const Error& why);
  void Add(const Refusals& others) { reasons_.insert(others.reasons_.begin(), others.reasons_.end()); }
  std::optional<Error> Of(const std::string& database, const std::string& role) const;
  Refusals ForAll() const;  // Without those for kOnlyNewcomers.
  std::vector<Place> Places() const;
  std::vector<std::string> Sentences() const;

 private:
  std::map<Place, Error> reasons_;
};

struct DatabaseFindings {
  std::string name;
  bool has_tables = false;
  // The outcome for each role that was tried. There is none if the plant lets no reader in.
  std::map<std::string, std::optional<Error>> trials;

  bool Answers() const;
};

struct Answerability {
  // Why no reader at all can be answered. Trouble that only some readers or databases meet is a warning.
  std::optional<Error> fault;
  bool slow = false;  // The fault is only that the server takes its time.
  std::vector<std::string> warnings;
};

Answerability JudgeFindings(const std::vector<DatabaseFindings>& databases);

}  // namespace pgdiode
