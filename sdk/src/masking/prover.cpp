#include "masking/prover.h"

#include <utility>

#include "masking/field.h"
#include "masking/sketch.h"

namespace fedlap::sdk {
namespace {

// Row 0 has the wire seeds, the last row the statistics, and the others the sketch.
constexpr size_t kRowCount = 256, kSumsPerRow = 131, kFactorCount = 3;
constexpr size_t kBitRowCount = 128;
constexpr int kSlackBitCount = 48, kMaxCircuitBits = 24;

enum class Server { kAggregator, kKeyHolder };

std::vector<Element> read_elements(Keystream& keystream, size_t count) {
  std::vector<Element> elements;
  while (elements.size() < count) {
    if (const Element element = keystream.read_value<Element>(); element.value < kModulus)
      elements.push_back(element);
  }
  return elements;
}

// One server's input: the sums of the masked words, or those of the mask.
struct ServerInput {
  std::vector<Element> seeds;  // The bit wire's, then each column's.
  std::vector<uint32_t> sketch, statistics;
};

// The square of an unmasked sum is the two servers' squares plus the inner product of their factors.
struct Term {
  int64_t square;
  std::array<int64_t, kFactorCount> factors;
};

Term split_square(Server server, uint32_t sum, int ring_bits) {
  const int circuit_bits = std::min(ring_bits, kMaxCircuitBits);
  const int64_t size = int64_t(1) << circuit_bits, word = sum >> (ring_bits - circuit_bits);
  const int64_t residue =
      (((server == Server::kAggregator ? word : size / 4 - word) + size / 2) & (size - 1)) - size / 2;
  const int64_t is_negative = residue < 0, mask = residue - size / 4;
  if (server == Server::kAggregator)
    return {residue * residue, {2 * residue, 2 * residue * size * is_negative, is_negative}};
  return {mask * mask, {mask, is_negative, (2 * mask + size) * size * is_negative}};
}

// Returns one server's wires for position `column` of every row, and adds its squares to square_sums.
auto create_wires(Server server, const ServerInput& input, size_t column, int ring_bits,
                  std::array<Element, 2>& square_sums) {
  std::array<std::vector<Element>, kFactorCount> wires;
  for (size_t factor = 0; factor < kFactorCount; ++factor) {
    wires[factor].resize(kRowCount);
    wires[factor][0] = input.seeds[1 + factor * kSumsPerRow + column];
  }
  for (size_t row = 1; row < kRowCount; ++row) {
    const bool is_statistics = row == kRowCount - 1;
    const std::vector<uint32_t>& sums = is_statistics ? input.statistics : input.sketch;
    const size_t index = is_statistics ? column : (row - 1) * kSumsPerRow + column;
    if (index >= sums.size()) continue;
    const Term term = split_square(server, sums[index], ring_bits);
    square_sums[is_statistics] = square_sums[is_statistics] + Element::convert_integer(term.square);
    for (size_t factor = 0; factor < kFactorCount; ++factor)
      wires[factor][row] = Element::convert_integer(term.factors[factor]);
  }
  return wires;
}

template <class WordReader>
ServerInput create_input(Keystream& keystream, ByteView prefix, size_t word_count, WordReader read_words) {
  const Span<const uint32_t> statistics = read_words(kFirstValueWord).subspan(kFirstStatisticsWord);
  ServerInput input{
      read_elements(keystream, 1 + kFactorCount * kSumsPerRow), {}, {statistics.begin(), statistics.end()}};
  Sketch sketch(prefix);
  for (size_t start = kFirstValueWord; start < word_count; start += Sketch::kGroupSize) {
    sketch.add_group(read_words(std::min(Sketch::kGroupSize, word_count - start)));
  }
  input.sketch = sketch.list_sums();
  return input;
}

}  // namespace

std::optional<Bytes> create_proof(const NormLimits& limits, int ring_bits, ByteView prefix,
                                  Span<const uint32_t> masked_words, const Seed& mask_seed,
                                  const Seed& proof_seed) {
  const std::string label = "fedlap proof 1" + std::string(view_text(prefix));
  Keystream aggregator_stream(proof_seed);
  Keystream key_holder_stream(truncate_to_seed(compute_hmac_sha256(mask_seed, view_bytes(label))));
  MaskReader mask(mask_seed, ring_bits);
  size_t offset = 0;
  const ServerInput left = create_input(aggregator_stream, prefix, masked_words.size(), [&](size_t count) {
    return masked_words.subspan(std::exchange(offset, offset + count), count);
  });
  const ServerInput right = create_input(key_holder_stream, prefix, masked_words.size(),
                                         [&](size_t count) { return mask.read_words(count); });

  ProductSum products(kRowCount);
  std::array<Element, 2> square_sums{};
  for (size_t column = 0; column < kSumsPerRow; ++column) {
    const auto left_wires = create_wires(Server::kAggregator, left, column, ring_bits, square_sums);
    const auto right_wires = create_wires(Server::kKeyHolder, right, column, ring_bits, square_sums);
    for (size_t factor = 0; factor < kFactorCount; ++factor)
      products.add_product(left_wires[factor], right_wires[factor]);
  }
  for (size_t row = 1; row < kRowCount; ++row) {
    Element& sum = square_sums[row == kRowCount - 1];
    sum = sum + products.get_values()[2 * row];
  }

  // Each limit is its sum plus a slack, whose bits b are proved to have b * (b - 1) = 0.
  std::vector<Element> bit_wire{left.seeds[0] + right.seeds[0]};
  for (const size_t part : {0, 1}) {
    const uint64_t slack = (Element{list_circuit_limits(limits, ring_bits)[part]} - square_sums[part]).value;
    if (slack >> kSlackBitCount) return std::nullopt;
    for (int bit = 0; bit < kSlackBitCount; ++bit) bit_wire.push_back({slack >> bit & 1});
  }
  bit_wire.resize(kBitRowCount);
  std::vector<Element> decremented_wire = bit_wire;
  for (Element& element : decremented_wire) element = element - Element{1};
  ProductSum bit_products(kBitRowCount);
  bit_products.add_product(bit_wire, decremented_wire);

  Bytes proof(proof_seed.begin(), proof_seed.end());
  for (const Span<const Element> part :
       {products.get_values(), bit_products.get_values(), {&bit_wire[1], 2 * kSlackBitCount}}) {
    std::vector<Element> shares = read_elements(key_holder_stream, part.size());
    for (size_t index = 0; index < part.size(); ++index) shares[index] = part[index] - shares[index];
    proof.insert(proof.end(), view_bytes(shares).begin(), view_bytes(shares).end());
  }
  return proof;
}

}  // namespace fedlap::sdk
