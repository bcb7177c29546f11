// Threads that are kept for a moment after their work, for work that comes hundreds of times a second. To
// start and end one costs as much as a login does, since that changes the memory map under all cores.
#pragma once

#include <functional>
#include <future>
#include <memory>

#include "base/result.h"

namespace pgdiode {

// The work never waits for other work: a new thread is started if none is spare.
Result<> StartOnSpareThread(std::function<void()> work);

// As Detached().
template <typename Work>
Result<std::future<std::invoke_result_t<Work>>> OnSpareThread(Work work) {
  auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Work>()>>(std::move(work));
  auto future = task->get_future();
  TRY(StartOnSpareThread([task = std::move(task)] { (*task)(); }));
  return future;
}

}  // namespace pgdiode
