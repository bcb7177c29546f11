// Splits an aggregate whose groups span historians: each mirror computes its first half, and the hub the
// second.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

class Halves {
 public:
  // `on_hub(context, half)` makes the part select a first half, and returns the column that has it.
  // With `sole`, only one historian answers, so any aggregate can be its own first half.
  Halves(Node* (*on_hub)(void*, Node*), void* context, bool sole)
      : on_hub_(on_hub), context_(context), sole_(sole) {}

  static bool CanSplit(const Aggref& call);

  // What the hub computes in the place of `call`.
  Node* Split(Aggref* call) const;

 private:
  Node* Total(const Aggref& like, const char* first_half, Node* value, Oid type) const;
  Node* Spread(const Aggref& call, Node* value) const;

  Node* (*on_hub_)(void*, Node*);
  void* context_;
  bool sole_;
};

// Takes the functions that Halves uses out of a plan's invalItems, which tell whether it runs code.
void ForgetHalves(List*& dependencies);

}  // namespace pgdiode::hub
