// The rule for a number that has a wider type on the hub than on a plant. A query may use it where the plant
// would convert it to the hub's type first, and in the few operations that give the same result in both
// types. Each function here that "requires" raises an error otherwise.
#pragma once

#include <cmath>

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// A range of absolute values.
struct Magnitudes {
  void Add(const Magnitudes& other) { *this = {fmin(low, other.low), fmax(high, other.high)}; }
  bool Overlaps(const Magnitudes& other) const { return fmax(low, other.low) <= fmin(high, other.high); }
  bool empty() const { return low > high; }

  double low = HUGE_VAL;
  double high = 0;
};

// A number, or an array's item, as a plant would have it.
struct PlantNumber {
  static PlantNumber OfType(Oid type, PlantColumn widened = {});
  // Unless it is known to have its own type, it may have taken one from its place.
  static PlantNumber OfConstant(const Const& constant, bool has_own_type);
  static PlantNumber OfUntyped(RelabelType* mark);

  // Becomes what is either this or `other`, as in COALESCE.
  void Unite(const PlantNumber& other);
  bool is_narrow() const { return OidIsValid(column.table); }

  Oid type = InvalidOid;
  PlantColumn column{};   // The widened column for which the hub has another type here, if any.
  bool whole = true;      // It has no fraction, unless it is untyped beside one that has.
  Magnitudes possible;    // Those that it may have.
  Magnitudes rounded;     // Where a real may round it, or has done so.
  List* untyped = NIL;    // The marks of the parameters that it may be.
  bool circular = false;  // It is made from itself in a recursive query, whose first part gives the type.
};

// For a function, an operator or an aggregate. Returns its result, whose type may be InvalidOid for the
// hub's.
PlantNumber RequireSameCall(Node* call, const List* arguments, std::span<const PlantNumber> numbers);

// `is_list` says that `second` is the list of an IN.
void RequireSameComparison(const PlantNumber& first, const PlantNumber& second, bool is_list);

// For a number that is written as text, or converted within an array.
void RequireSameConversion(const PlantNumber& number);

// That the plant has rounded nothing to a real for it. A parameter is made to check that when it has a value.
void RequireNotRounded(const PlantNumber& number);

}  // namespace pgdiode::hub
