#include "thread_pool.h"

#include <algorithm>
#include <utility>

#include "error.h"

namespace fedlap {

constexpr std::chrono::milliseconds kCancellationPollInterval{50};
// Waking a sleeping thread takes longer than many tasks do.
constexpr std::chrono::microseconds kSpinDuration{200};

ThreadPool::ThreadPool(const fedlap_options& options, Index scratch_bytes) : options_(options) {
  scratch_arenas_.emplace_back(scratch_bytes);
  try {
    for (Index index = 1; index < options.thread_count; ++index) {
      workers_.emplace_back(&ThreadPool::run_worker, this,
                            std::ref(scratch_arenas_.emplace_back(scratch_bytes)));
    }
  } catch (...) {
    stop_workers();
    throw;
  }
}

void ThreadPool::run_tasks(Index task_count, const Task& task) {
  Lock lock(mutex_);
  task_ = &task;
  task_count_ = task_count;
  started_count_ = 0;
  notify_change();
  run_pending_tasks(lock, scratch_arenas_.front());
  while (running_count_ > 0) wait_for_change(lock);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ThreadPool::run_ranges(Index total_count, Index range_size, const RangeTask& task) {
  run_tasks(divide_rounding_up(total_count, range_size), [&](Index index, Arena& scratch) {
    task(index * range_size, std::min(range_size, total_count - index * range_size), scratch);
  });
}

void ThreadPool::run_worker(Arena& scratch) {
  Lock lock(mutex_);
  while (!is_stopping_) {
    run_pending_tasks(lock, scratch);
    wait_for_change(lock);
  }
}

void ThreadPool::run_pending_tasks(Lock& lock, Arena& scratch) {
  while (started_count_ < task_count_) {
    const Index index = started_count_++;
    ++running_count_;
    lock.unlock();
    try {
      if (&scratch == &scratch_arenas_.front()) check_cancellation();
      const Arena::Scope scope(scratch);
      (*task_)(index, scratch);
      lock.lock();
    } catch (...) {
      lock.lock();
      if (!error_) error_ = std::current_exception();
      started_count_ = task_count_;
    }
    if (--running_count_ == 0 && started_count_ == task_count_) notify_change();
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
  for (std::thread& worker : workers_) worker.join();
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
