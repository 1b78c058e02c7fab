// What the state machine gets from outside: clocks, a network, threads and a learner. Tests replace them.
//
// The machine's parts have an `advance` method, which never waits. It starts whatever can start, and polls
// what runs. The caller repeats it at the time that take_wake_time returns, and whenever an exchange or a
// task ends.
#pragma once

#include <future>
#include <random>
#include <utility>

#include "client/exchange.h"
#include "client/learner.h"
#include "common/json.h"

namespace fedlap::sdk {

// Runs tasks in order. Its destructor drops those that have not started, and waits for none.
class Worker {
 public:
  virtual ~Worker() = default;

  template <class Function>
  auto start_task(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
    auto result = task->get_future();
    add_task([task] { (*task)(); });
    return result;
  }

 private:
  virtual void add_task(std::function<void()> task) = 0;
};

template <class Result>
bool has_finished(const std::future<Result>& task) {
  return task.valid() && task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

class Environment {
 public:
  virtual ~Environment() = default;

  // Any thread may call these three. get_time includes deep sleep. request_attestation may block.
  virtual double get_time() = 0;
  virtual double get_unix_time() = 0;
  virtual std::string request_attestation(const std::string& statement) = 0;

  virtual void start_exchange(std::shared_ptr<Exchange> exchange) = 0;
  // It has no effect if the host has ended the exchange.
  virtual void cancel_exchange(const Exchange& exchange) = 0;
  virtual std::unique_ptr<Worker> create_worker() = 0;
  virtual std::shared_ptr<Learner> create_learner(std::shared_ptr<const JobDescriptor> job,
                                                  const LearnerFiles& files) = 0;
  virtual void send_event(const std::string& json) = 0;

  void report_event(const char* type, JsonObject fields = {}) {
    send_event(fields.add_member("type", type).get_text());
  }
  void report_warning(const std::string& message) {
    report_event("warning", JsonObject().add_member("message", message));
  }

  // Returns whether `time` has come, and otherwise asks for an `advance` then.
  bool is_due(double time) {
    if (get_time() >= time) return true;
    request_wake(time);
    return false;
  }
  void request_wake(double time = -INFINITY) { wake_time_ = std::min(wake_time_, time); }
  double take_wake_time() { return std::exchange(wake_time_, INFINITY); }

  // Returns a factor from 1 to 1.5.
  double draw_jitter() { return std::uniform_real_distribution(1.0, 1.5)(generator); }

  std::minstd_rand generator;

 private:
  double wake_time_ = INFINITY;
};

// Returns the delay after failure_count consecutive failures.
inline double compute_backoff(int failure_count, double initial_seconds, double max_seconds) {
  return std::min(std::ldexp(initial_seconds, std::min(failure_count - 1, 30)), max_seconds);
}

// An exchange with timeouts. Its destructor cancels it.
class Call {
 public:
  // It fails after stall_seconds without a moved byte, or answer_seconds once the request's body is read.
  Call(Environment& environment, Request request, double stall_seconds, double answer_seconds)
      : start_time(environment.get_time()),
        environment_(environment),
        exchange_(std::make_shared<Exchange>(std::move(request))),
        stall_seconds_(stall_seconds),
        answer_seconds_(answer_seconds) {
    environment.start_exchange(exchange_);
    environment.request_wake();
  }
  Call(const Call&) = delete;
  ~Call() {
    exchange_->end_exchange(0, "");
    environment_.cancel_exchange(*exchange_);
  }

  std::optional<Response> poll_response() {
    const uint64_t moved_bytes = exchange_->count_moved_bytes();
    if (std::exchange(moved_bytes_, moved_bytes) != moved_bytes) progress_time_ = environment_.get_time();
    if (environment_.is_due(progress_time_ +
                            (exchange_->is_body_read() ? answer_seconds_ : stall_seconds_))) {
      exchange_->end_exchange(0, "the request has timed out");
    }
    std::optional<Response> response = exchange_->get_response();
    if (response) environment_.request_wake();
    return response;
  }

  const Request& get_request() const { return exchange_->get_request(); }

  const double start_time;

 private:
  Environment& environment_;
  const std::shared_ptr<Exchange> exchange_;
  const double stall_seconds_, answer_seconds_;
  double progress_time_ = start_time;
  uint64_t moved_bytes_ = 0;
};

}  // namespace fedlap::sdk
