#include "client/host_environment.h"

#include <time.h>

#include <deque>

#include "client/engine_learner.h"
#include "crypto/keystream.h"

namespace fedlap::sdk {
namespace {

// Calls read(buffer, capacity_bytes) of the host until its result fits.
template <class Reader>
std::optional<std::string> read_text(size_t capacity_bytes, Reader read) {
  constexpr int64_t kMaxSizeBytes = 64 << 20;
  for (std::string text(capacity_bytes, 0);;) {
    const int64_t size_bytes = read(text.data(), text.size());
    if (size_bytes < 0 || size_bytes > kMaxSizeBytes) return std::nullopt;
    const bool has_fit = size_t(size_bytes) <= text.size();
    text.resize(size_bytes);
    if (has_fit) return text;
  }
}

}  // namespace

class HostEnvironment::ThreadWorker : public Worker {
 public:
  explicit ThreadWorker(HostEnvironment& environment) {
    environment.threads_.remove_if(has_finished<void>);
    environment.threads_.push_back(std::async(std::launch::async, [queue = queue_, &environment] {
      while (const std::function<void()> task = queue->take_task()) task(), environment.wake_caller();
    }));
  }

  ~ThreadWorker() override {
    const std::lock_guard lock(queue_->mutex);
    queue_->tasks = {nullptr};
    queue_->changed.notify_one();
  }

 private:
  struct Queue {
    std::function<void()> take_task() {
      std::unique_lock lock(mutex);
      changed.wait(lock, [&] { return !tasks.empty(); });
      std::function<void()> task = std::move(tasks.front());
      tasks.pop_front();
      return task;
    }

    std::mutex mutex;
    std::condition_variable changed;
    std::deque<std::function<void()>> tasks;  // An empty one ends the thread.
  };

  void add_task(std::function<void()> task) override {
    const std::lock_guard lock(queue_->mutex);
    queue_->tasks.push_back(std::move(task));
    queue_->changed.notify_one();
  }

  const std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

HostEnvironment::HostEnvironment(const fedlap_host& host, Directory& directory)
    : host_(host), directory_(directory) {
  generator.seed(ByteReader(draw_seed()).read_value<uint32_t>());
}

HostEnvironment::~HostEnvironment() {
  threads_.clear();
}

double HostEnvironment::get_time() {
  timespec time;
#ifdef CLOCK_BOOTTIME
  clock_gettime(CLOCK_BOOTTIME, &time);
#else
  clock_gettime(CLOCK_MONOTONIC, &time);  // On Apple's systems it includes sleep.
#endif
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

double HostEnvironment::get_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string HostEnvironment::request_attestation(const std::string& statement) {
  const Digest digest = compute_digest(view_bytes(statement));
  // An issuer takes at most 32 KiB, so one call suffices.
  const std::optional<std::string> attestation =
      read_text(1 << 16, [&](char* buffer, int64_t capacity_bytes) {
        return host_.attest_device(host_.context, statement.c_str(), digest.c_str(), buffer, capacity_bytes);
      });
  check_input(attestation.has_value(), "the host has not attested the device");
  return *attestation;
}

size_t HostEnvironment::count_chats() {
  const int64_t chat_count = host_.count_chats(host_.context);
  check_input(chat_count >= 0, "the host cannot count its chats");
  return chat_count;
}

std::optional<std::string> HostEnvironment::read_chat(size_t index) {
  return read_text(1 << 14, [&](char* buffer, int64_t capacity_bytes) {
    return host_.read_chat(host_.context, index, buffer, capacity_bytes);
  });
}

void HostEnvironment::start_exchange(std::shared_ptr<Exchange> exchange) {
  const Request& request = exchange->get_request();
  const fedlap_request host_request{++last_request_id_,
                                    request.method.c_str(),
                                    request.url.c_str(),
                                    request.headers.c_str(),
                                    int64_t(request.body.size()),
                                    request.ca_certificates.c_str(),
                                    request.trusts_system_authorities,
                                    request.is_idle};
  std::unique_lock lock(mutex_);
  exchanges_[host_request.id] = exchange;
  lock.unlock();
  host_.start_request(host_.context, &host_request);
}

void HostEnvironment::cancel_exchange(const Exchange& exchange) {
  std::unique_lock lock(mutex_);
  const auto entry = std::find_if(exchanges_.begin(), exchanges_.end(),
                                  [&](const auto& item) { return item.second.get() == &exchange; });
  if (entry == exchanges_.end()) return;
  const int64_t request_id = entry->first;
  exchanges_.erase(entry);
  lock.unlock();
  host_.cancel_request(host_.context, request_id);
}

std::shared_ptr<Exchange> HostEnvironment::find_exchange(int64_t request_id, bool should_remove) {
  const std::lock_guard lock(mutex_);
  const auto entry = exchanges_.find(request_id);
  if (entry == exchanges_.end()) return nullptr;
  const std::shared_ptr<Exchange> exchange = entry->second;
  if (should_remove) exchanges_.erase(entry);
  return exchange;
}

std::unique_ptr<Worker> HostEnvironment::create_worker() {
  return std::make_unique<ThreadWorker>(*this);
}

std::shared_ptr<Learner> HostEnvironment::create_learner(std::shared_ptr<const JobDescriptor> job,
                                                         const LearnerFiles& files) {
  return std::make_shared<EngineLearner>(*this, directory_, std::move(job), files,
                                         static_cast<ChatSource&>(*this), resources);
}

void HostEnvironment::send_event(const std::string& json) {
  if (host_.report_event) host_.report_event(host_.context, json.c_str());
}

void HostEnvironment::wake_caller() {
  const std::lock_guard lock(mutex_);
  is_woken_ = true;
  woken_.notify_one();
}

void HostEnvironment::wait_until(double time) {
  std::unique_lock lock(mutex_);
  woken_.wait_for(lock, std::chrono::duration<double>(std::max(time - get_time(), 0.0)),
                  [&] { return is_woken_; });
  is_woken_ = false;
}

}  // namespace fedlap::sdk
