#pragma once

#include <memory>
#include <vector>

#include "base/thread.h"

namespace pgdiode {

// Returns a T that equals `value`, and that all share who hold an equal one. It compares the value with each
// different one that is held, so it is for large values of which few differ. Thread-safe.
template <typename T>
std::shared_ptr<const T> Interned(T value) {
  using Held = std::vector<std::weak_ptr<const T>>;
  static auto* const kHeld = new Guarded<Held>;  // Threads may outlive main().
  return kHeld->With([&](Held& held) {
    std::erase_if(held, [](const auto& one) { return one.expired(); });
    for (const auto& one : held) {
      if (auto other = one.lock(); other && *other == value) return other;
    }
    auto fresh = std::make_shared<const T>(std::move(value));
    held.push_back(fresh);
    return fresh;
  });
}

}  // namespace pgdiode
