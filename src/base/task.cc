#include "base/task.h"

#include <set>

#include "base/thread.h"

namespace pgdiode {
namespace {

// A task that is due waits for a busy worker while steps keep starting within kPatience of each other, and
// for kLongestDelay at most.
constexpr Duration kPatience = 2ms;
constexpr Duration kLongestDelay = 20ms;
// One worker waits for the next task, and a second waits to take over from the first. The others are idle.
constexpr int kWatchers = 2;
constexpr Duration kIdleLife = 10s;
constexpr int kIdleKept = 4;  // So that a small process goes on when it may start no more threads.

}  // namespace

class Task::Workers {
 public:
  static Workers& Get() {
    static auto* const kWorkers = new Workers;  // Never destroyed, since its threads outlive main().
    return *kWorkers;
  }

  void Wake(Task& task) {
    std::unique_lock lock(mutex_);
    if (task.stop_.stop_requested()) return;
    queue_.erase({task.due_, &task});
    task.due_ = std::min(task.due_, Now());
    if (task.running_) return;
    Enqueue(task);
    if (watchers_ + summoned_ == 0) Summon(lock);
  }

  void Remove(Task& task) {
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [&] { return !task.running_; });
    queue_.erase({task.due_, &task});
  }

 private:
  Instant FirstDue() const { return queue_.empty() ? Now() + 1h : queue_.begin()->first; }

  void Enqueue(Task& task) {
    if (task.due_ == Instant::max()) return;
    queue_.emplace(task.due_, &task);
    if (task.due_ < watched_) changed_.notify_all();
  }

  // Finds one more watcher.
  void Summon(std::unique_lock<std::mutex>& lock) {
    if (++summoned_ <= idle_) return summons_.notify_one();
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
    if (running_ > 0) return void(--summoned_);
    lock.unlock();
    StartThread("tasks", [this](const std::stop_token&) { Work(); }).detach();
    lock.lock();
  }

  void Work() {
    pthread_setname_np(pthread_self(), "tasks");
    std::unique_lock lock(mutex_);
    while (AwaitSummons(lock)) {
      while (watchers_ < kWatchers) {
        Watch(lock);
        while (FirstDue() <= Now()) RunFirst(lock);
      }
    }
  }

  // Returns false if this worker is no longer needed.
  bool AwaitSummons(std::unique_lock<std::mutex>& lock) {
    ++idle_;
    while (!summons_.wait_for(lock, kIdleLife, [&] { return summoned_ > 0; }) && idle_ <= kIdleKept) {
    }
    --idle_;
    if (summoned_ == 0) return false;
    --summoned_;
    return true;
  }

  // Returns when this worker should run the first task.
  void Watch(std::unique_lock<std::mutex>& lock) {
    ++watchers_;
    while (true) {
      const Instant due = FirstDue();
      const bool leads = !has_leader_ && running_ == 0;
      const Instant at = leads ? due : std::min(std::max(due, started_) + kPatience, due + kLongestDelay);
      if (Now() >= at) break;
      watched_ = due;
      has_leader_ |= leads;
      changed_.wait_until(lock, at);
      has_leader_ &= !leads;
    }
    --watchers_;
  }

  void RunFirst(std::unique_lock<std::mutex>& lock) {
    Task& task = *queue_.extract(queue_.begin()).value().second;
    task.due_ = Instant::max();
    if (task.stop_.stop_requested()) return;
    task.running_ = true;
    ++running_;
    started_ = Now();
    if (watchers_ + summoned_ == 0) Summon(lock);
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
    Enqueue(task);
  }

  std::mutex mutex_;
  std::condition_variable changed_;  // For watchers.
  std::condition_variable summons_;  // For idle workers.
  std::condition_variable ended_;    // For Remove().
  std::set<std::pair<Instant, Task*>> queue_;
  Instant watched_;  // The due time that the watchers wait for.
  Instant started_;  // When the latest step began.
  bool has_leader_ = false;
  int running_ = 0;
  int watchers_ = 0;
  int summoned_ = 0;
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

void Task::Wake() { Workers::Get().Wake(*this); }

Instant Task::NextPeriod(Duration period) {
  constexpr size_t kPhases = 50;
  const Duration phase = static_cast<int>(std::hash<std::string>()(thread_owner) % kPhases) * 2 * kSlot;
  const Instant now = Now();
  return now + period - (now.time_since_epoch() + phase) % period;
}

}  // namespace pgdiode
