// What mirrors tell each other of their histories. One that began later lacks what the plant had dropped by
// then, and a hub or a balancer may ask either.
#pragma once

#include "base/crypto/key_ring.h"
#include "base/net/endpoint.h"
#include "past/history/list.h"

namespace pgdiode::history {

struct Outline {
  Micros began = 0;  // The moment of its first step, or 0 before that.
  Micros first_cut = 0;
  std::map<Micros, uint64_t> rows;  // That each day has or had, by its end.
  // 0.6.0 sends none of the rest.
  bool complete = false;       // False while its list cannot be read, or its first step is under way.
  std::set<Micros> outlasted;  // The ends of the days that have rows which the plant lacks.
  Micros lacks_until = 0;
  std::string database;
  std::string table;  // As in SQL. Empty for a small table or a pattern.

  static Outline Of(const List& list);
};

using Outlines = std::map<std::string, Outline>;                // By their series.
using SiblingsOutlines = std::vector<std::optional<Outlines>>;  // Nothing for one that did not answer.

Bytes EncodeOutlines(const Outlines& outlines);
Result<Outlines> ParseOutlines(ByteView bytes);
SiblingsOutlines AskSiblings(const std::vector<Endpoint>& siblings, const std::optional<KeyRing>& keys,
                             const std::stop_token& stop);

// The new content of HistoryIndex::kSiblingsFileName. It keeps the names in `before` until every sibling has
// answered, since one that is down may have those tables.
std::string TablesOfSiblings(const std::string& database, const SiblingsOutlines& siblings,
                             const std::string& before);

// The start of a history, given what its siblings say. One that is settled stays.
Start Reconsider(Start start, const Series& series, const Outline& own, const SiblingsOutlines& siblings);

}  // namespace pgdiode::history
