// Prints the processor time of encode_update for several sizes, rings and distributions.
#include "masking/encoder.h"

#include <cmath>
#include <cstdio>
#include <ctime>
#include <random>

#include "codec/stripes.h"

using namespace fedlap::sdk;

int main() {
  struct Case {
    const char* name;
    size_t parameter_count;
    int stripe_count, ring_bits;
    double clip_level, exponent;  // The values are those of a Gaussian to the power `exponent`.
    uint32_t norm_factor;
  };
  for (const Case& item : {Case{"3B model", 100000000, 8, 20, 8, 0.5, 65536},
                           {"3B model, small norm", 100000000, 8, 20, 8, 0.5, 2000},
                           {"3B model, heavy tails", 100000000, 8, 20, 8, 3, 65536},
                           {"3B model, 16 bits", 100000000, 10, 16, 2.8, 0.5, 65536},
                           {"135M model", 3540096, 8, 16, 8, 0.5, 65536},
                           {"3B model, all stripes", 100000000, 256, 24, 8, 0.5, 65536}}) {
    JobDescriptor job{};
    job.digest = Digest(64, 'a'), job.blocks = {{item.parameter_count, {}}}, job.schedule = {0};
    Masking& masking = job.masking.emplace();
    masking.envelope_key = Bytes(32, 9), masking.evaluation_set_count = 3, masking.guarantee.emplace();
    masking.ring_bits = item.ring_bits, masking.min_stripes = masking.max_stripes = item.stripe_count;
    masking.clip_level = item.clip_level, masking.max_level = 4 * item.clip_level;
    std::mt19937 generator(1);
    std::normal_distribution<float> normal;
    std::vector<float> delta(count_values(item.parameter_count, item.stripe_count));
    for (float& value : delta)
      value = normal(generator), value = std::copysign(std::pow(std::abs(value), item.exponent), value);
    std::vector<double> durations_ms(5);
    for (double& duration_ms : durations_ms) {
      const std::clock_t start = std::clock();
      // The credential's claims are {"jti":"1"}.
      encode_update(job, {1, item.stripe_count, 16, item.norm_factor, job.digest}, delta, {},
                    "e30.eyJqdGkiOiIxIn0.");
      duration_ms = 1e3 * (std::clock() - start) / CLOCKS_PER_SEC;
    }
    std::sort(durations_ms.begin(), durations_ms.end());
    std::printf("%-24s %6.1f MB: median %7.1f ms, worst %7.1f ms\n", item.name,
                compute_update_size(job, 1, item.stripe_count) / 1e6, durations_ms[2], durations_ms.back());
  }
}
