// A plan carries the children that its tables had, pruned or not, and the query that it was made from.
// PostgreSQL copies and frees those with it.
#pragma once

#include <cstdint>

namespace pgdiode {

// Call as the planner takes up a table with its children.
[[gnu::visibility("hidden")]] void NoteChildrenOf(uint32_t table, void* planner);

struct PlanSource {
  void* query;
  int options;
};
// Call on each finished plan for which that was called.
[[gnu::visibility("hidden")]] void NoteSourceOf(void* plan, const PlanSource& source);
// Its query is null if there was no such call.
[[gnu::visibility("hidden")]] PlanSource SourceOf(void* plan);

// Whether the active snapshot may see rows in a child that the planner did not know of.
[[gnu::visibility("hidden")]] bool LacksChild(void* plan);

}  // namespace pgdiode
