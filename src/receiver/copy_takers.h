#pragma once

#include <map>

#include "link/channel/messages.h"
#include "receiver/testimonies.h"

namespace pgdiode {

// Which mirrors need a base copy, and how far each has fetched one. It does no I/O.
class CopyTakers {
 public:
  struct Taker {
    bool needs_copy = false;
    bool is_vault = false;
    Instant heard;
    RunId pass = 0;
    uint64_t position = 0;
  };

  void NoteDescribe(const DescribeRequest& request, Instant now) {
    if (Taker* taker = Find(request.mirror))
      std::tie(taker->needs_copy, taker->heard) = std::tie(request.needs_copy, now);
  }
  void NoteFetch(const FetchRequest& request, const std::vector<Frame>& reply) {
    Taker* taker =
        Find(request.scouting && !request.builder.empty() ? request.builder + "'s vault" : request.builder);
    if (!taker) return;
    taker->is_vault = request.scouting;
    taker->pass = request.run;
    taker->position = reply.empty() ? std::max(request.from, request.sent_to) : reply.back().header().end;
  }
  // A mirror that still builds asks again at once. A vault may take a moment.
  void ForgetFetches() {
    for (auto& [name, taker] : by_name_) taker.pass = taker.is_vault ? taker.pass : 0;
  }

  const std::map<std::string, Taker>& by_name() const { return by_name_; }

 private:
  Taker* Find(const std::string& name) {
    if (name.empty() || (by_name_.size() >= Testimonies::kMaxMirrors && !by_name_.contains(name)))
      return nullptr;
    return &by_name_[name];
  }

  std::map<std::string, Taker> by_name_;
};

}  // namespace pgdiode
