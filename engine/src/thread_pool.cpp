#include "thread_pool.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "error.h"

namespace fedlap {

constexpr std::chrono::milliseconds kCancellationPollInterval{50};
// Waking a sleeping thread takes longer than many tasks do.
constexpr std::chrono::microseconds kSpinDuration{200};
// The weight of one run_tasks in a worker's slowness. The limit keeps one preemption from excluding it for
// long.
constexpr double kSampleWeight = 0.2, kMaxSlowness = 16;
// Without a comparison, its slowness falls by this share, so that it is measured again after a move to a
// faster core.
constexpr double kIdleDecay = 0.005;

ThreadPool::ThreadPool(const fedlap_options& options, Index scratch_bytes) : options_(options) {
  for (Index index = 0; index < options.thread_count; ++index) workers_.emplace_back(scratch_bytes);
  try {
    for (Index index = 1; index < options.thread_count; ++index) {
      threads_.emplace_back(&ThreadPool::run_worker, this, std::ref(workers_[index]));
    }
  } catch (...) {
    stop_workers();
    throw;
  }
}

void ThreadPool::run_tasks(Index task_count, const Task& task) {
  check_cancellation();
  Lock lock(mutex_);
  task_ = &task;
  task_count_ = task_count;
  started_count_ = 0;
  notify_change();
  run_pending_tasks(lock, workers_.front());
  while (running_count_ > 0 || started_count_ < task_count_) wait_for_change(lock);
  update_slowness();
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ThreadPool::run_ranges(Index total_count, Index range_size, const RangeTask& task) {
  run_tasks(divide_rounding_up(total_count, range_size), [&](Index index, Arena& scratch) {
    task(index * range_size, std::min(range_size, total_count - index * range_size), scratch);
  });
}

void ThreadPool::run_worker(Worker& worker) {
  Lock lock(mutex_);
  while (!is_stopping_) {
    run_pending_tasks(lock, worker);
    wait_for_change(lock);
  }
}

void ThreadPool::run_pending_tasks(Lock& lock, Worker& worker) {
  while (should_start_task(worker)) {
    const Index index = started_count_++;
    ++running_count_;
    lock.unlock();
    try {
      if (&worker == &workers_.front()) check_cancellation();
      const Arena::Scope scope(worker.scratch);
      const Clock::time_point start_time = Clock::now();
      (*task_)(index, worker.scratch);
      const std::chrono::duration<double> duration = Clock::now() - start_time;
      lock.lock();
      ++worker.task_count;
      worker.seconds += duration.count();
    } catch (...) {
      lock.lock();
      if (!error_) error_ = std::current_exception();
      started_count_ = task_count_;
    }
    if (--running_count_ == 0 && started_count_ == task_count_) notify_change();
  }
}

// A slow worker leaves the last tasks to faster ones, if they would finish them all before it finishes one.
// The fastest worker never does. Each of the others is on average halfway through a task.
bool ThreadPool::should_start_task(const Worker& worker) const {
  Index faster_count = 0;
  for (const Worker& other : workers_)
    faster_count += Index(std::max(worker.slowness / other.slowness - 0.5, 0.0));
  return started_count_ + faster_count < task_count_;
}

// The tasks of one run_tasks have about equal costs, so their durations compare the workers.
void ThreadPool::update_slowness() {
  double min_seconds = INFINITY;
  Index active_count = 0;
  for (const Worker& worker : workers_) {
    if (!worker.task_count) continue;
    min_seconds = std::min(min_seconds, worker.seconds / double(worker.task_count));
    ++active_count;
  }
  for (Worker& worker : workers_) {
    if (worker.task_count && active_count > 1 && min_seconds > 0) {
      const double sample = worker.seconds / double(worker.task_count) / min_seconds;
      worker.slowness += kSampleWeight * (std::min(sample, kMaxSlowness) - worker.slowness);
    } else {
      worker.slowness -= kIdleDecay * (worker.slowness - 1);
    }
    worker.task_count = 0;
    worker.seconds = 0;
  }
}

void ThreadPool::check_cancellation() {
  if (!options_.is_cancelled || Clock::now() < next_poll_time_) return;
  if (options_.is_cancelled(options_.context)) throw Error(FEDLAP_CANCELLED, "the call was cancelled");
  next_poll_time_ = Clock::now() + kCancellationPollInterval;
}

void ThreadPool::stop_workers() {
  Lock lock(mutex_);
  is_stopping_ = true;
  notify_change();
  lock.unlock();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::notify_change() {
  ++change_count_;
  change_condition_.notify_all();
}

void ThreadPool::wait_for_change(Lock& lock) {
  const auto has_changed = [this, count = change_count_.load()] { return change_count_ != count; };
  lock.unlock();
  // The notifier still holds the mutex, and a blocking lock would put this thread to sleep after all.
  for (const auto end_time = Clock::now() + kSpinDuration; Clock::now() < end_time;
       std::this_thread::yield()) {
    if (has_changed() && lock.try_lock()) return;
  }
  lock.lock();
  change_condition_.wait(lock, has_changed);
}

}  // namespace fedlap
