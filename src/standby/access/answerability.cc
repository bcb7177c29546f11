#include "standby/access/answerability.h"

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

Refusals Refusals::ForAll() const {
  Refusals all = *this;
  std::erase_if(all.reasons_, [](const auto& entry) { return entry.second.code == kOnlyNewcomers; });
  return all;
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
  // An empty database, as `postgres` often is, does not make up for one that holds the data.
  const bool any_tables = std::ranges::any_of(databases, &DatabaseFindings::has_tables);
  Answerability verdict;
  bool answered = false;
  const DatabaseFindings* blamed = nullptr;
  for (const DatabaseFindings& database : databases) {
    if (database.has_tables || !any_tables) {
      answered |= database.Answers();
      if (!blamed || (blamed->trials.empty() && !database.trials.empty())) blamed = &database;
    }
    for (const auto& [role, failure] : database.trials) {
      if (failure && verdict.warnings.size() < kMaxWarnings) {
        verdict.warnings.push_back(fmt::format("role {} cannot be answered in database {}: {}", role,
                                               database.name, failure->Text()));
      }
    }
  }
  if (!answered)
    verdict.fault =
        blamed ? Fault(*blamed) : Error{"there is no database for readers", "create one on the plant"};
  return verdict;
}

}  // namespace pgdiode
