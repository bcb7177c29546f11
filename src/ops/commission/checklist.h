// What `pgdiode check` has to say.
#pragma once

#include <vector>

#include "base/result.h"

namespace pgdiode {

struct Finding {
  // A failure keeps the node from working. A warning is a risk. The far side is unknown.
  enum Level { kOk, kUnknown, kWarning, kFailure };

  Level level = kOk;
  std::string topic;
  std::string message;
  std::string hint;
};

struct Checklist {
  std::vector<Finding> all;

  void Ok(std::string topic, std::string message) {
    Add(Finding::kOk, std::move(topic), {std::move(message)});
  }
  void Add(Finding::Level level, std::string topic, Error error) {
    all.push_back({level, std::move(topic), std::move(error.message), std::move(error.hint)});
  }
  void Add(const Checklist& more) { all.insert(all.end(), more.all.begin(), more.all.end()); }
  // Notes an error, with `hint` if it has none. Returns whether there was none.
  template <typename T>
  bool Expect(const Result<T>& result, std::string topic, std::string_view hint = {},
              Finding::Level level = Finding::kFailure) {
    if (result) return true;
    Add(level, std::move(topic),
        {result.error().message, result.error().hint.empty() ? std::string(hint) : result.error().hint});
    return false;
  }

  size_t Count(Finding::Level level) const;
  std::string Text() const;
};

}  // namespace pgdiode
