// The locks that replay lends to readers while it has no WAL. readers/stranded_lock.h says when.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace pgdiode {

struct LockLoan {
  // The mirror sets kAsked and kRecalled, and replay answers each. WAL may be sent only in kNone.
  enum class State : uint32_t { kNone, kAsked, kLent, kRecalled };
  struct Relation {
    uint32_t database, oid;
  };
  static constexpr uint32_t kMost = 1 << 16;

  std::atomic<State> state;
  uint32_t count;  // These two change only in kNone.
  std::array<Relation, kMost> relations;
};

}  // namespace pgdiode
