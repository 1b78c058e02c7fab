// Times the steps of one round. benchmarks/native_trainer.py prepares JOB_DIRECTORY and runs this program.
//
// Usage: train_round JOB_DIRECTORY BLOCK STEP_COUNT THREAD_COUNT [SLOWDOWN]
// SLOWDOWN makes one of the engine's workers that many times slower, like the small core of a phone.
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <ctime>
#include <fstream>

#include "training/trainer.h"

using namespace fedlap::sdk;

namespace {

constexpr itimerspec kRunInterval{{0, 0}, {0, 100'000}};
thread_local timer_t timer;
double slowdown = 1;
int worker_count = 1;

double read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

// A timer interrupts the thread several times in each task, and the handler spends the lost time.
void* run_slowed_thread(void* context) {
  const std::unique_ptr<std::pair<void* (*)(void*), void*>> start(
      static_cast<std::pair<void* (*)(void*), void*>*>(context));
  signal(SIGRTMIN, [](int) {
    const double end_seconds = read_clock() + 1e-9 * kRunInterval.it_value.tv_nsec * (slowdown - 1);
    while (read_clock() < end_seconds) {
    }
    timer_settime(timer, 0, &kRunInterval, nullptr);
  });
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &kRunInterval, nullptr))
    std::abort();
  start->first(start->second);
  timer_delete(timer);
  return nullptr;
}

struct ChatFile : ChatSource {
  explicit ChatFile(const std::string& path) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) lines.push_back(line);
  }
  size_t count_chats() override { return lines.size(); }
  std::optional<std::string> read_chat(size_t index) override { return lines[index]; }

  std::vector<std::string> lines;
};

}  // namespace

extern "C" __attribute__((visibility("default"))) int pthread_create(pthread_t* thread,
                                                                     const pthread_attr_t* attributes,
                                                                     void* (*function)(void*),
                                                                     void* argument) noexcept {
  static int thread_count = 0;
  const auto create_thread = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  if (slowdown == 1 || thread_count++ % worker_count)
    return create_thread(thread, attributes, function, argument);
  return create_thread(thread, attributes, run_slowed_thread, new std::pair(function, argument));
}

int main(int argument_count, char** arguments) try {
  check_input(argument_count == 5 || argument_count == 6,
              "usage: train_round JOB_DIRECTORY BLOCK STEP_COUNT THREAD_COUNT [SLOWDOWN]");
  const std::string directory = std::string(arguments[1]) + "/";
  ComputeControl control;
  control.thread_count = std::stoi(arguments[4]);
  worker_count = control.thread_count - 1;
  if (argument_count == 6) slowdown = std::stod(arguments[5]);
  ChatFile chats(directory + "chats.jsonl");

  const double load_start = read_clock();
  const JobDescriptor job =
      parse_descriptor(view_text(MappedFile(directory + "descriptor.json").get_bytes()));
  Trainer trainer(job, std::make_shared<ModelFile>(directory + "base.gguf"),
                  view_text(MappedFile(directory + kTemplateAssetName).get_bytes()), chats, control);
  for (size_t block = 0; block < job.blocks.size(); ++block) {
    const auto file = std::make_shared<MappedFile>(directory + "values-" + std::to_string(block));
    trainer.get_model().set_block(block,
                                  {job.masking->max_stripes,
                                   {nullptr, file->get_descriptor(), 0, int64_t(file->get_bytes().size())},
                                   file});
  }
  trainer.refresh_chats(read_clock(CLOCK_REALTIME));
  const double load_seconds = read_clock() - load_start;

  trainer.start_round(std::stoi(arguments[2]), 0);
  const double start = read_clock(), cpu_start = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  for (int step = std::stoi(arguments[3]); step > 0; --step)
    check_input(trainer.train_step(), "the chats are exhausted");
  const double seconds = read_clock() - start, cpu_seconds = read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_start;
  const RoundResult result = trainer.finish_round();
  std::ifstream status("/proc/self/status");  // getrusage would include the parent's peak.
  long peak_kibibytes = 0;
  for (std::string line; std::getline(status, line);)
    std::sscanf(line.c_str(), "VmHWM: %ld", &peak_kibibytes);
  std::printf(
      R"({"tokens_per_second": %.1f, "tokens_per_cpu_second": %.1f, "load_seconds": %.2f, "peak_rss_gb": %.3f, )"
      R"("loss": %.4f, "update_digest": "%.12s"})"
      "\n",
      result.token_count / seconds, result.token_count / cpu_seconds, load_seconds, peak_kibibytes * 1024e-9,
      *result.loss, compute_digest(view_bytes(result.delta)).c_str());
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
