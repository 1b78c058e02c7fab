// The Environment of a real device: its clocks and threads, and the host's callbacks.
#pragma once

#include <condition_variable>
#include <list>

#include "client/environment.h"
#include "fedlap_client.h"
#include "training/dataset.h"

namespace fedlap::sdk {

class HostEnvironment : public Environment, private ChatSource {
 public:
  // `directory` must outlive it.
  HostEnvironment(const fedlap_host& host, Directory& directory);
  // It waits for the running tasks. Every Worker must have been destroyed.
  ~HostEnvironment() override;

  double get_time() override;
  double get_unix_time() override;
  std::string request_attestation(const std::string& statement) override;
  void start_exchange(std::shared_ptr<Exchange> exchange) override;
  void cancel_exchange(const Exchange& exchange) override;
  std::unique_ptr<Worker> create_worker() override;
  std::shared_ptr<Learner> create_learner(std::shared_ptr<const JobDescriptor> job,
                                          const LearnerFiles& files) override;
  void send_event(const std::string& json) override;

  // Any thread may use these. find_exchange returns null once the exchange has been removed or cancelled.
  std::shared_ptr<Exchange> find_exchange(int64_t request_id, bool should_remove = false);
  void wake_caller();
  ComputeControl resources;

  // Returns at `time`, or after wake_caller.
  void wait_until(double time);

 private:
  class ThreadWorker;

  size_t count_chats() override;
  std::optional<std::string> read_chat(size_t index) override;

  const fedlap_host host_;
  Directory& directory_;
  std::mutex mutex_;
  std::condition_variable woken_;
  bool is_woken_ = false;
  int64_t last_request_id_ = 0;
  std::map<int64_t, std::shared_ptr<Exchange>> exchanges_;
  std::list<std::future<void>> threads_;  // Their destructors join.
};

}  // namespace fedlap::sdk
