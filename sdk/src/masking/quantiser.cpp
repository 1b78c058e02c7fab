#include "masking/quantiser.h"

#include <cfloat>
#include <cmath>
#include <numeric>

#include "codec/stripes.h"
#include "crypto/keystream.h"

namespace fedlap::sdk {
namespace {

// The search ends once the squared norm lacks at most this share of its limit.
constexpr double kTolerance = 2e-3;

// The constant trip count lets the compiler vectorise.
uint64_t round_run(const float* __restrict values, const uint16_t* __restrict uniforms, float factor,
                   float max_level, uint32_t* __restrict levels) {
  uint32_t high_sum = 0, low_sum = 0;
  for (size_t index = 0; index < kRunSize; ++index) {
    const float value =
        std::max(-max_level, std::min(max_level, factor * values[index] + uniforms[index] * 0x1p-16f));
    const int32_t truncated = value;
    const int16_t level = truncated - (value < truncated);
    const uint32_t square = level * level;
    levels[index] = level, high_sum += square >> 16, low_sum += square & 0xFFFF;
  }
  return (uint64_t(high_sum) << 16) + low_sum;
}

// Several lanes let the compiler vectorise the sums.
struct Moments {
  void add_run(const float* values) {
    for (size_t start = 0; start < kRunSize; start += squares.size()) {
      for (size_t lane = 0; lane < squares.size(); ++lane) {
        const double value = values[start + lane];
        magnitudes[lane] += std::abs(value), squares[lane] += value * value;
      }
    }
  }

  // Rounding adds about 1/6 to the square of a large value, and turns that of a small one into its magnitude.
  double estimate_factor(double level_square, double value_count) const {
    const double square = std::accumulate(squares.begin(), squares.end(), 0.0);
    if (square == 0) return 0;
    if (level_square > value_count / 3) return std::sqrt((level_square - value_count / 6) / square);
    return std::min(std::sqrt(level_square / square),
                    level_square / std::accumulate(magnitudes.begin(), magnitudes.end(), 0.0));
  }

  std::array<double, 4> magnitudes{}, squares{};
};

}  // namespace

void quantise_delta(Span<const float> delta, size_t parameter_count, int trained_stripe_count,
                    int stripe_count, const LevelLimits& limits, Span<uint32_t> levels) {
  struct Run {
    const float* values;
    uint32_t* levels;
  };
  std::vector<Run> runs;
  std::vector<size_t> offsets(stripe_count);
  for (int stripe = 0; stripe < stripe_count; ++stripe)
    offsets[stripe] = count_padded_values(parameter_count, stripe);
  std::array<float, kRunSize> padded_run{};
  Moments moments;
  visit_runs(0, parameter_count, trained_stripe_count, [&](size_t, size_t count, int stripe) {
    const float* values = delta.subspan(0, count).data();
    delta = delta.subspan(count);
    if (stripe >= stripe_count) return;
    if (count < kRunSize) values = std::copy_n(values, count, padded_run.data()) - count;
    runs.push_back({values, levels.subspan(offsets[stripe], kRunSize).data()});
    offsets[stripe] += kRunSize;
    moments.add_run(values);
  });

  // Every factor gets the same uniforms, so the norm of the levels never falls as the factor rises.
  const Seed rounding_seed = draw_seed();
  const auto round_runs = [&](float factor) {
    constexpr size_t kBatchRunCount = 64;
    Keystream keystream(rounding_seed);
    uint16_t uniforms[kBatchRunCount][kRunSize];
    uint64_t square = 0;
    for (size_t index = 0; index < runs.size(); ++index) {
      if (index % kBatchRunCount == 0) keystream.read_bytes(uniforms, sizeof uniforms);
      square += round_run(runs[index].values, uniforms[index % kBatchRunCount], factor, limits.max_level,
                          runs[index].levels);
    }
    return square;
  };

  // The secant method on logarithms, within a bracket.
  const uint64_t max_square = limits.max_norm * limits.max_norm;
  const double target = (1 - kTolerance / 2) * max_square,
               max_factor = std::min(limits.max_factor, double(FLT_MAX));
  double factor = std::min(moments.estimate_factor(target, levels.size()), max_factor);
  double low = 0, high = INFINITY, previous_factor = 0, previous_square = 0;
  for (int count = 0; count < kMaxSearchCount; ++count) {
    const uint64_t square = round_runs(factor);
    if (square <= max_square &&
        (square >= (1 - kTolerance) * max_square || factor == max_factor || factor == 0))
      return;
    (square <= max_square ? low : high) = factor;
    const double slope = count ? std::log(square / previous_square) / std::log(factor / previous_factor) : 2;
    previous_factor = factor, previous_square = square;
    factor *=
        std::pow(target / std::max(double(square), 0.5), 1 / (slope > 0.25 ? std::min(slope, 2.0) : 0.25));
    if (factor <= low || factor >= high) factor = std::sqrt(low * high);
    factor = std::min(factor, max_factor);
  }
  round_runs(low);
}

}  // namespace fedlap::sdk
