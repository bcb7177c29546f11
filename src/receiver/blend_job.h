#pragma once

#include "link/wire/recipe.h"
#include "receiver/solve_job.h"

namespace pgdiode {

// Rebuilds what is missing of a blend's parts, but for holes that clash, and stores each frame whose
// signature holds. It owns all that it needs, so any thread can run it.
struct BlendJob {
  static constexpr size_t kIdSize = 4;

  SymbolRange name;
  Recipe recipe;
  std::shared_ptr<File> scratch;  // Repair symbols, each after its id.
  uint32_t symbols = 0;

  Result<SolveJob::Outcome> Run(Spool& spool, const KeepFrame& keep) const;
};

// What a blend's parts lack. A *place* is a symbol's number in the blend.
struct BlendHoles {
  std::vector<Recipe::Part> lost;
  Intervals places;
  Intervals clashes;  // The places where two parts or more have holes.

  void Add(const Recipe::Part& part, const Intervals& held);
};

}  // namespace pgdiode
