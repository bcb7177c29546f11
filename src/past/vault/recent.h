#pragma once

#include <algorithm>
#include <list>
#include <memory>

#include "base/thread.h"

namespace pgdiode::vault {

// A small cache of the values that were used last. Thread-safe. Two threads may load one value at once.
template <typename Key, typename Value>
class Recent {
 public:
  using Shared = std::shared_ptr<const Value>;

  explicit Recent(size_t capacity) : capacity_(capacity) {}

  // `load()` returns a Result<Value>. No lock is held meanwhile.
  template <typename Load>
  Result<Shared> Get(const Key& key, Load load) {
    Shared value = entries_.With([&](Entries& entries) -> Shared {
      const auto found = std::ranges::find(entries, key, &Entry::first);
      if (found == entries.end()) return nullptr;
      entries.splice(entries.begin(), entries, found);
      return found->second;
    });
    if (value) return value;
    value = std::make_shared<const Value>(TRY(load()));
    entries_.With([&](Entries& entries) {
      entries.emplace_front(key, value);
      if (entries.size() > capacity_) entries.pop_back();
    });
    return value;
  }

 private:
  using Entry = std::pair<Key, Shared>;
  using Entries = std::list<Entry>;

  const size_t capacity_;
  Guarded<Entries> entries_;
};

}  // namespace pgdiode::vault
