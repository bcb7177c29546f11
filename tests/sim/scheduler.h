#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tools/diode/link_model.h"

namespace pgdiode::sim {

// What a group of tasks runs in.
struct Process {
  std::string name;
  Instant paused_until;
  std::function<void()> after_step;
};

// Virtual time. Each thread of a real node is a task here: a step that runs whole, and says when to run
// again.
class Scheduler {
 public:
  using Step = std::function<Instant()>;
  static constexpr Instant kStart = Instant(1h);
  static constexpr Instant kNever = Instant::max();

  explicit Scheduler(uint64_t seed) : dice_(seed, 10) {}

  Instant now() const { return now_; }
  const Process* running() const { return running_; }
  // The tasks that listen to `topic` run by `when`.
  void Wake(const void* topic, Instant when = {});
  // Runs the next step, unless it is due after `limit`. Time then stands at `limit`.
  bool RunOne(Instant limit);
  // Frees the steps of tasks that have ended. Not from within a step.
  void Sweep();

 private:
  friend class Tasks;
  struct Task {
    Instant due;
    const void* owner;  // Null once it has ended.
    const void* topic;
    Process* process;
    std::unique_ptr<Step> step;
  };

  Dice dice_;
  Instant now_ = kStart;
  const Process* running_ = nullptr;
  std::vector<Task> tasks_;
  bool some_ended_ = false;
};

// Tasks that end with this object, which one of them may destroy.
class Tasks {
 public:
  Tasks(Scheduler& scheduler, Process& process) : scheduler_(scheduler), process_(process) {}
  Tasks(const Tasks&) = delete;
  Tasks& operator=(const Tasks&) = delete;
  ~Tasks();

  void Start(Scheduler::Step step, const void* topic = nullptr);
  void Every(Duration pause, std::function<void()> tick);

 private:
  Scheduler& scheduler_;
  Process& process_;
};

}  // namespace pgdiode::sim
