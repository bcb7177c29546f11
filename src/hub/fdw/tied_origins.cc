#include "hub/fdw/tied_origins.h"

#include <climits>
#include <utility>

namespace pgdiode::hub {
namespace {

Bitmapset* NamedByLinks(const List* links) {
  Bitmapset* named = nullptr;
  for (const TieLink* link : Each<TieLink>(links)) {
    named = bms_add_members(named, link->origins);
    if (link->arms != NIL) named = bms_join(named, NamedByLinks(As<List>(linitial(link->arms))));
  }
  return named;
}

}  // namespace

int TiedOrigins::Add(bool listed) {
  classes_ = lappend(classes_, New<Class>(Class{count(), listed}));
  return count() - 1;
}

int TiedOrigins::Root(int origin) const {
  while (At(origin).parent != origin) origin = At(origin).parent;
  return origin;
}

Bitmapset* TiedOrigins::Roots(const Bitmapset* origins) const {
  Bitmapset* roots = nullptr;
  ForEachMember(origins, [&](int origin) { roots = bms_add_member(roots, Root(origin)); });
  return roots;
}

void TiedOrigins::Tie(const Bitmapset* origins, int to) {
  ForEachMember(origins, [&](int origin) {
    const int first = Min(Root(origin), Root(to));
    Class& later = At(Max(Root(origin), Root(to)));
    At(first).listed |= later.listed;
    later.parent = first;
  });
}

// Adds the roots that the links tie to `roots`. Arms may each pin to another name, so a pin there ties only
// to the arm's other pins, for which the number after the last origin stands.
Bitmapset* TiedOrigins::Reach(Bitmapset* roots, const List* links, int pinned_to) const {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  for (int before = 0; std::exchange(before, bms_num_members(roots)) < bms_num_members(roots);) {
    for (const TieLink* link : Each<TieLink>(links)) {
      Bitmapset* tied = Roots(link->origins);
      if (link->pins) tied = bms_add_member(tied, pinned_to);
      for (const List* arm : Each<List>(link->arms)) {
        Bitmapset* const own = Reach(bms_del_member(bms_copy(roots), count()), arm, count());
        tied = arm == linitial(link->arms) ? bms_del_member(own, count()) : bms_int_members(tied, own);
      }
      if (bms_overlap(roots, tied)) roots = bms_add_members(roots, tied);
    }
  }
  return roots;
}

void TiedOrigins::Apply(List* links, int first_filtered) {
  if (links == NIL) return;
  conditions_ = lappend(
      conditions_, New<Condition>(Condition{links, first_filtered, first_filtered == 0 ? INT_MAX : count()}));
  ForEachMember(NamedByLinks(links), [&](int origin) {
    if (Root(origin) < first_filtered) return;
    Bitmapset* filtered = nullptr;
    int kept = Root(origin);  // An origin whose rows stay is a better tie than a choice of the historian.
    ForEachMember(Reach(bms_make_singleton(Root(origin)), links, kChosen), [&](int root) {
      if (root < first_filtered) {
        kept = root;
      } else {
        filtered = bms_add_member(filtered, root);
      }
    });
    Tie(filtered, kept);
  });
}

bool TiedOrigins::AreTied(int one, int other) const {
  if (Root(one) == Root(other)) return true;
  List* links = NIL;
  for (const Condition* condition : Each<Condition>(conditions_)) {
    const auto filters = [&](int origin) { return origin >= condition->first && origin < condition->end; };
    if (filters(one) || filters(other)) links = list_concat(links, condition->links);
  }
  return bms_is_member(Root(other), Reach(bms_make_singleton(Root(one)), links, kChosen));
}

}  // namespace pgdiode::hub
