#include "postgres/standby/access/answerability.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr size_t kMaxWarnings = 20;

Error Fault(const DatabaseFindings& database) {
  if (database.trials.empty()) {
    return {fmt::format("no reader may connect to database {}", database.name),
            "on the plant, check its ALLOW_CONNECTIONS, its CONNECTION LIMIT and its grants to readers"};
  }
  const Error& cause = *database.trials.begin()->second;
  return {fmt::format("no reader can be answered in database {}: {}", database.name, cause.message),
          cause.hint};
}

}  // namespace

bool DatabaseFindings::Answers() const {
  return std::ranges::any_of(trials, [](const auto& trial) { return !trial.second; });
}

void Refusals::Add(Place place, const Error& why) { reasons_.try_emplace(std::move(place), why); }

std::optional<Error> Refusals::Of(const std::string& database, const std::string& role) const {
  for (const Place& place : {Place(database, ""), Place(database, role), Place("", role), Place()}) {
    if (const auto found = reasons_.find(place); found != reasons_.end()) return found->second;
  }
  return std::nullopt;
}

std::vector<Refusals::Place> Refusals::Places() const {
  std::vector<Place> places;
  places.reserve(reasons_.size());
  for (const auto& [place, why] : reasons_) places.push_back(place);
  return places;
}

std::vector<std::string> Refusals::Sentences() const {
  std::vector<std::string> sentences;
  for (const auto& [place, why] : reasons_) {
    const auto& [database, role] = place;
    if (sentences.size() == kMaxWarnings) break;
    sentences.push_back(
        fmt::format("{} refused in {}: {}", role.empty() ? "readers are" : "role " + role + " is",
                    database.empty() ? "every database" : "database " + database, why.Text()));
  }
  return sentences;
}

Answerability JudgeFindings(const std::vector<DatabaseFindings>& databases) {
  // Where readers have only default privileges so far, there is no telling which matter.
  const bool any_used = std::ranges::any_of(databases, &DatabaseFindings::used);
  Answerability verdict{.nobody = true};
  std::optional<Error> lesser;
  for (const DatabaseFindings& database : databases) {
    const bool matters = database.used || !any_used;
    if (database.Answers()) {
      verdict.nobody &= !matters;
    } else if (database.used && !database.trials.empty()) {
      if (!verdict.fault) verdict.fault = Fault(database);
    } else if (matters && (!lesser || !database.trials.empty())) {
      lesser = Fault(database);  // A database that the plant has shut is no fault while another answers.
    }
    for (const auto& [role, failure] : database.trials) {
      if (failure && verdict.warnings.size() < kMaxWarnings) {
        verdict.warnings.push_back(fmt::format("role {} cannot be answered in database {}: {}", role,
                                               database.name, failure->Text()));
      }
    }
  }
  if (verdict.nobody && !verdict.fault)
    verdict.fault = lesser.value_or(Error{"there is no database for readers", "create one on the plant"});
  return verdict;
}

}  // namespace pgdiode
