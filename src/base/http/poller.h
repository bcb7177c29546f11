#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/clock.h"
#include "base/net/endpoint.h"

namespace pgdiode {

struct PollPlan {
  std::vector<Endpoint> servers;
  std::string path;
  Duration patience{};               // For each answer, from looking up the name to the last byte.
  std::optional<Duration> interval;  // Without it, each server is asked once.
  size_t max_bytes = 256 << 10;      // Of an answer.
  // Servers of any protocol, whose indexes follow those of `servers`. They are sent only the end of the
  // stream, and answer by closing the connection, or with a byte. For a frozen one, the kernel accepts it and
  // no more happens.
  std::vector<Endpoint> probed;
};

// Asks many HTTP servers at once, each at its own pace, so that one that hangs delays no other. Calls `heard`
// on this thread with a server's index and the body of its answer. Returns when all is done, or on a stop.
void PollHttp(const PollPlan& plan, const std::function<void(size_t, Result<std::string>)>& heard,
              const std::stop_token& stop = {});

}  // namespace pgdiode
