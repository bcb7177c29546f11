#include "base/task.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <set>

#include "base/fd.h"
#include "base/thread.h"
#include "base/thread_priority.h"

namespace pgdiode {
namespace {

// A task that is due waits for a busy worker while steps keep starting within kPatience of each other, and
// for kLongestDelay at most.
constexpr Duration kPatience = 2ms;
constexpr Duration kLongestDelay = 20ms;
constexpr Duration kIdleLife = 10s;
constexpr int kIdleKept = 4;  // So that a small process goes on when it may start no more threads.

// Wakes one of the threads that wait for it. Unlike a condition variable's timeout, it can be put off without
// waking any. If it rings while none waits, the next Wait() returns at once.
class Alarm {
 public:
  Alarm() {
    epoll_event event{.events = EPOLLIN | EPOLLET};
    CHECK(epoll_ctl(waiters_.get(), EPOLL_CTL_ADD, timer_.get(), &event) == 0);
  }

  // libfaketime would take an absolute setting for a time of day, and move it.
  void Set(Instant at) const {
    const Instant now = Now();
    const Duration left = at > now ? at - now : 1ns;
    const itimerspec setting{.it_value = {left / 1s, left % 1s / 1ns}};
    CHECK(timerfd_settime(timer_.get(), 0, &setting, nullptr) == 0);
  }
  // Returns false if `patience` ran out first.
  bool Wait(Duration patience) const {
    epoll_event event{};
    return epoll_wait(waiters_.get(), &event, 1, static_cast<int>(patience / 1ms)) != 0;
  }

 private:
  const Fd timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  const Fd waiters_{epoll_create1(EPOLL_CLOEXEC)};
};

}  // namespace

// Whenever the lock is free, the alarm is set for the first task, or has rung for a worker that will set it.
// And some worker is idle, or on its way.
class Task::Workers {
 public:
  static Workers& Get() {
    static auto* const kWorkers = new Workers;  // Never destroyed, since its threads outlive main().
    return *kWorkers;
  }

  void Wake(Task& task, Instant at) {
    std::unique_lock lock(mutex_);
    if (task.stop_.stop_requested() || task.due_ <= at) return;
    queue_.erase({task.due_, &task});
    task.due_ = at;
    if (task.running_) return;
    queue_.emplace(at, &task);
    SetAlarm();
    if (idle_ == 0) Hire(lock);
  }

  void Remove(Task& task) {
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [&] { return !task.running_; });
    queue_.erase({task.due_, &task});
  }

 private:
  Instant FirstDue() const { return queue_.empty() ? Instant::max() : queue_.begin()->first; }

  // When an idle worker should run the first task.
  Instant FirstTurn() const {
    const Instant due = FirstDue();
    return running_ == 0 || queue_.empty() ? due : std::clamp(started_ + kPatience, due, due + kLongestDelay);
  }

  void SetAlarm() {
    const Instant turn = FirstTurn();
    // Steps that follow each other closely need not each put it off.
    const bool will_do = running_ > 0 && alarm_at_ <= turn && turn - alarm_at_ < kPatience / 2;
    if (alarm_at_ > Now() && (alarm_at_ == turn || will_do)) return;
    alarm_.Set(alarm_at_ = turn);
  }

  void Hire(std::unique_lock<std::mutex>& lock) {
    ++idle_;
    lock.unlock();
    bool started = true;
    try {
      std::thread([this] { Work(); }).detach();
    } catch (const std::system_error& error) {
      started = false;
      if (!warned_.exchange(true)) WarnOfNoThread(error);
    }
    lock.lock();
    if (started) return;
    if (running_ > 0) return void(--idle_);
    lock.unlock();
    StartThread("tasks", [this](const std::stop_token&) { Work(); }).detach();
    lock.lock();
  }

  void Work() {
    pthread_setname_np(pthread_self(), "tasks");
    BecomeOrdinaryThread();
    std::unique_lock lock(mutex_);
    while (true) {
      if (FirstTurn() <= Now()) {
        --idle_;
        while (FirstDue() <= Now()) RunFirst(lock);
        ++idle_;
      }
      SetAlarm();
      lock.unlock();
      const bool rung = alarm_.Wait(kIdleLife);
      lock.lock();
      if (!rung && idle_ > kIdleKept) return void(--idle_);
    }
  }

  void RunFirst(std::unique_lock<std::mutex>& lock) {
    Task& task = *queue_.extract(queue_.begin()).value().second;
    task.due_ = Instant::max();
    if (task.stop_.stop_requested()) return;
    task.running_ = true;
    ++running_;
    started_ = Now();
    SetAlarm();
    if (idle_ == 0) Hire(lock);
    lock.unlock();
    thread_owner = task.owner_;
    Instant next = task.step_(task.stop_.get_token());
    const Instant now = Now();
    if (next > now && next != Instant::max()) next += (kSlot - next.time_since_epoch() % kSlot) % kSlot;
    lock.lock();
    --running_;
    task.running_ = false;
    if (task.stop_.stop_requested()) return ended_.notify_all();
    task.due_ = std::max(std::min(task.due_, next), now);
    if (task.due_ != Instant::max()) queue_.emplace(task.due_, &task);
  }

  const Alarm alarm_;
  std::mutex mutex_;
  std::condition_variable ended_;  // For Remove().
  std::set<std::pair<Instant, Task*>> queue_;
  Instant alarm_at_;
  Instant started_;  // When the latest step began.
  int running_ = 0;
  int idle_ = 0;
  std::atomic<bool> warned_ = false;
};

Task::Task(Step step) : step_(std::move(step)), owner_(thread_owner) { Wake(); }

Task::Task(Duration period, std::function<void()> tick)
    : Task([period, tick = std::move(tick)](const std::stop_token&) {
        tick();
        return NextPeriod(period);
      }) {}

Task::~Task() {
  stop_.request_stop();
  Workers::Get().Remove(*this);
}

void Task::Wake(Instant at) { Workers::Get().Wake(*this, at); }

Instant Task::NextPeriod(Duration period) {
  constexpr size_t kPhases = 50;
  const Duration phase = static_cast<int>(std::hash<std::string>()(thread_owner) % kPhases) * 2 * kSlot;
  const Instant now = Now();
  return now + period - (now.time_since_epoch() + phase) % period;
}

}  // namespace pgdiode
