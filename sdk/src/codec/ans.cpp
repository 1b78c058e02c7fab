#include "codec/ans.h"

#include <array>

namespace fedlap::sdk {
namespace {

constexpr int kStateBitCount = 10;
constexpr int kStateCount = 1 << kStateBitCount;
constexpr int kSlotStep = 643;

struct Entry {
  uint16_t state_base;
  uint16_t value_base;
  uint8_t state_bit_count;
  uint8_t extra_bit_count;
};
using Table = std::array<Entry, kStateCount>;

Table read_table(BitReader& reader, Alphabet alphabet) {
  std::array<int, int(Alphabet::kResiduals)> frequencies{};
  std::array<uint8_t, kStateCount> symbols;
  for (int symbol = 0, total = 0; total < kStateCount; ++symbol) {
    int zero_count = 0;
    while (zero_count <= kStateBitCount && !reader.read_bits(1)) ++zero_count;
    const int frequency = (1 << zero_count) + reader.read_bits(zero_count) - 1;
    check_input(symbol < int(alphabet) && total + frequency <= kStateCount,
                "the frequencies of a patch's table do not add up to ", kStateCount);
    frequencies[symbol] = frequency;
    for (const int stop = total + frequency; total < stop; ++total) {
      symbols[total * kSlotStep % kStateCount] = symbol;
    }
  }
  Table table;
  for (int slot = 0; slot < kStateCount; ++slot) {
    const int symbol = symbols[slot], rank = frequencies[symbol]++;
    const int state_bit_count = kStateBitCount + 1 - count_bits(rank);
    const int extra_bit_count = alphabet == Alphabet::kMasks ? 0 : std::max((symbol >> 2) - 1, 0);
    table[slot] = {uint16_t((rank << state_bit_count) - kStateCount),
                   uint16_t((symbol - 4 * extra_bit_count) << extra_bit_count), uint8_t(state_bit_count),
                   uint8_t(extra_bit_count)};
  }
  return table;
}

}  // namespace

void read_sequence(BitReader& reader, Alphabet alphabet, int context_count, Span<uint16_t> values) {
  std::vector<Table> tables(context_count);
  for (Table& table : tables) table = read_table(reader, alphabet);
  std::array<uint32_t, 4> states;
  for (uint32_t& state : states) state = reader.read_bits(kStateBitCount);
  for (size_t index = 0; index < values.size(); ++index) {
    const Entry entry = tables[values[index]][states[index & 3]];
    const uint32_t bits = reader.read_bits(entry.state_bit_count + entry.extra_bit_count);
    states[index & 3] = entry.state_base + (bits & ((1u << entry.state_bit_count) - 1));
    values[index] = entry.value_base + (bits >> entry.state_bit_count);
  }
  check_input(states == decltype(states){}, "a patch's sequence does not end in the initial states");
}

}  // namespace fedlap::sdk
