#include "tests/sim/scheduler.h"

#include <algorithm>
#include <utility>

namespace pgdiode::sim {

void Scheduler::Wake(const void* topic, Instant when) {
  for (Task& task : tasks_) {
    if (task.topic == topic) task.due = std::min(task.due, std::max(when, now_));
  }
}

void Scheduler::Sweep() {
  if (std::exchange(some_ended_, false)) std::erase_if(tasks_, [](const Task& task) { return !task.owner; });
}

bool Scheduler::RunOne(Instant limit) {
  Sweep();
  size_t next = 0;
  Instant due = kNever;
  for (size_t i = 0; i < tasks_.size(); ++i) {
    if (tasks_[i].due >= due || tasks_[i].process->paused_until >= due) continue;
    due = std::max(tasks_[i].due, tasks_[i].process->paused_until);
    next = i;
  }
  now_ = std::max(now_, std::min(due, limit));
  if (due > limit) return false;

  const Process* process = running_ = tasks_[next].process;
  tasks_[next].due = kNever;
  const Instant again = (*tasks_[next].step)();
  // No thread wakes on time, and the seed decides which of two comes first.
  const Instant late = again == kNever ? kNever : std::max(again, now_) + Duration(1 + dice_.Below(50'000));
  tasks_[next].due = std::min(tasks_[next].due, late);
  if (process->after_step) process->after_step();
  running_ = nullptr;
  return true;
}

Tasks::~Tasks() {
  for (Scheduler::Task& task : scheduler_.tasks_) {
    if (task.owner == this) task.owner = nullptr;
  }
  scheduler_.some_ended_ = true;
}

void Tasks::Start(Scheduler::Step step, const void* topic) {
  scheduler_.tasks_.push_back(
      {scheduler_.now_, this, topic, &process_, std::make_unique<Scheduler::Step>(std::move(step))});
}

void Tasks::Every(Duration pause, std::function<void()> tick) {
  Start([&scheduler = scheduler_, pause, tick = std::move(tick)] {
    tick();
    return scheduler.now() + pause;
  });
}

}  // namespace pgdiode::sim
