// Which origins of ties.h are known to have the same historian, or historians that the query has chosen.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

template <typename Visit>
void ForEachMember(const Bitmapset* set, const Visit& visit) {
  for (int member = -1; (member = bms_next_member(set, member)) >= 0;) visit(member);
}

// What a condition says of historians wherever it holds.
struct TieLink {
  const Bitmapset* origins = nullptr;  // It ties these together.
  bool pins = false;                   // It gives them a value of the hub's.
  List* arms = NIL;                    // Or else all of one of these lists of TieLink hold.
};

// Origins are numbered in the order in which the query is read.
class TiedOrigins {
 public:
  static constexpr int kChosen = 0;

  TiedOrigins() { Add(); }

  // `listed` says that a local column names its historians.
  int Add(bool listed = false);
  int count() const { return list_length(classes_); }

  // The first origin that is tied to this one in every row.
  int Root(int origin) const;
  Bitmapset* Roots(const Bitmapset* origins) const;
  bool IsChosen(int origin) const { return Root(origin) == kChosen; }
  bool IsPicked(int origin) const { return IsChosen(origin) || At(Root(origin)).listed; }

  void Tie(const Bitmapset* origins, int to);
  // Takes in the links of a condition that removes no row of the origins before `first_filtered`, as that of
  // an outer join does not. It cannot tie two of those to each other.
  void Apply(List* links, int first_filtered);

  // Whether the two are tied wherever their rows are paired.
  bool AreTied(int one, int other) const;

 private:
  struct Class {
    int parent;
    bool listed;
  };
  // Its links hold wherever there is a row of an origin from `first` up to `end`.
  struct Condition {
    List* links;
    int first;
    int end;
  };

  Class& At(int origin) const { return *As<Class>(list_nth(classes_, origin)); }
  Bitmapset* Reach(Bitmapset* roots, const List* links, int pinned_to) const;

  List* classes_ = NIL;
  List* conditions_ = NIL;
};

}  // namespace pgdiode::hub
