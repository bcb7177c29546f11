// The keys that a join sends along with a scan. If the join is also on `historian`, each gets only its own.
#pragma once

#include "hub/fdw/encodings.h"
#include "hub/fdw/historians.h"
#include "hub/fdw/types.h"

extern "C" {
#include <executor/executor.h>
}

namespace pgdiode::hub {

class JoinKeys {
 public:
  // Runs `source` to its end. `keys` is Statement::keys, and `historians` is sorted as by Historians().
  JoinKeys(PlanState* source, const List* keys, std::span<Historian*> historians, PlantEncodings encodings);

  // Sets the keys of the historian at that place. False if it has none, so that none of its rows can match.
  // Call it once for each historian, always with the same `parameters`: keys that all share are set only
  // once.
  bool SetParameters(size_t historian, const Parameters& parameters) const;

 private:
  struct Group {
    bool matched = false;
    std::span<ArrayBuildState*> arrays;  // For each key.
  };

  Group* GroupOf(const TupleTableSlot& row) const;
  void Add(const TupleTableSlot& row);

  const List* keys_;
  std::span<Historian*> historians_;
  PlantEncodings encodings_;
  int historian_key_ = -1;   // Its place among the keys.
  std::span<Group> groups_;  // For each historian, or one for all.
  MemoryContext memory_;
  bool unsendable_ = false;  // They are too many, or one has a character that a plant's encoding lacks.
};

}  // namespace pgdiode::hub
