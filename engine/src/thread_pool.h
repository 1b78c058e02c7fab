// The threads of one call, and its cancellation.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "arena.h"

namespace fedlap {

// Callers cut work into tasks by shapes alone, and no two tasks write one value. So results do not depend
// on the number of threads, or on which thread runs a task.
class ThreadPool {
 public:
  using Task = std::function<void(Index index, Arena& scratch)>;
  using RangeTask = std::function<void(Index first, Index count, Arena& scratch)>;

  // Each thread gets an arena of scratch_bytes, which is emptied after each task.
  ThreadPool(const fedlap_options& options, Index scratch_bytes);
  ~ThreadPool() { stop_workers(); }

  // Returns once all tasks have ended. After an error or a cancellation it skips the rest, and throws.
  void run_tasks(Index task_count, const Task& task);
  void run_ranges(Index total_count, Index range_size, const RangeTask& task);

 private:
  using Clock = std::chrono::steady_clock;
  using Lock = std::unique_lock<std::mutex>;

  struct Worker {
    explicit Worker(Index scratch_bytes) : scratch(scratch_bytes) {}

    Arena scratch;
    double slowness = 1;  // Its time for a task, relative to that of the fastest worker.
    // Of the tasks that it has completed in the current run_tasks.
    Index task_count = 0;
    double seconds = 0;
  };

  void run_worker(Worker& worker);
  void run_pending_tasks(Lock& lock, Worker& worker);
  bool should_start_task(const Worker& worker) const;
  void update_slowness();
  void check_cancellation();
  void stop_workers();
  void notify_change();
  void wait_for_change(Lock& lock);

  const fedlap_options options_;
  Clock::time_point next_poll_time_;
  std::deque<Worker> workers_;  // The first is the calling thread.
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable change_condition_;
  std::atomic<uint64_t> change_count_{0};
  const Task* task_ = nullptr;
  Index task_count_ = 0, started_count_ = 0, running_count_ = 0;
  std::exception_ptr error_;
  bool is_stopping_ = false;
};

}  // namespace fedlap
