#include "codec/patch.h"

#include "codec/ans.h"
#include "codec/stripes.h"

namespace fedlap::sdk {
namespace {

constexpr int kFullPrecisionFormat = 1, kStripesFormat = 3;
constexpr int kSignBit = 0x8000, kMagnitudeBits = 0x7FFF;

struct GridPoint {
  int index;   // Of the nearest point.
  int offset;  // From that point, in 1/256 of a step.
};

GridPoint locate_value(uint16_t bits, int mantissa_bits, int grid_exponent) {
  const int magnitude = bits & kMagnitudeBits;
  const int exponent = std::clamp(magnitude >> mantissa_bits, 1, grid_exponent);
  const int significand = magnitude - ((exponent - 1) << mantissa_bits);
  const int position = ((significand << 8) >> std::min(grid_exponent - exponent, 31)) + 128;
  return {position >> 8, (position & 255) - 128};
}

uint16_t move_value(uint16_t bits, int step, int mantissa_bits, int grid_exponent) {
  const GridPoint point = locate_value(bits, mantissa_bits, grid_exponent);
  const int target = int16_t(point.index + (point.offset < 0 ? -step : step));
  const int size = std::abs(target) & kMagnitudeBits;
  const int shift = std::clamp(mantissa_bits + 1 - count_bits(size), 0, grid_exponent - 1);
  const int magnitude = ((size << shift) + ((grid_exponent - 1 - shift) << mantissa_bits)) & kMagnitudeBits;
  return size && magnitude ? magnitude | ((bits ^ target) & kSignBit) : 0;
}

}  // namespace

PatchDecoder::PatchDecoder(ByteView patch, size_t parameter_count, BlockType type)
    : reader_(patch), parameter_count_(parameter_count), mantissa_bits_(int(type)) {
  check_input(view_text(reader_.read_bytes(4)) == "FLPA", "a patch does not start with FLPA");
  const ByteView fields = reader_.read_bytes(4);
  format_version_ = fields[0], has_source_ = fields[2], stripe_count_ = fields[3] ? fields[3] : kStripeCount;
  check_input(format_version_ >= kFullPrecisionFormat && format_version_ <= kStripesFormat &&
                  fields[2] <= 1 && (fields[3] > 0) == (format_version_ == kStripesFormat),
              "a patch has an invalid header of format ", format_version_);
  check_input(fields[1] == mantissa_bits_ && reader_.read_value<uint32_t>() == parameter_count,
              "a patch is not for a block of ", parameter_count, " values with ", mantissa_bits_,
              " mantissa bits");
}

void PatchDecoder::apply_frame(Span<uint16_t> chunk) {
  check_input(chunk.size() == std::min(kChunkSize, parameter_count_ - first_value_), "the chunk at ",
              first_value_, " has the wrong size ", chunk.size());
  const ByteView body = reader_.read_bytes(reader_.read_value<uint32_t>());
  trained_values_.clear();
  gather_values<uint16_t>(chunk, first_value_, stripe_count_, trained_values_);
  if (!has_source_) std::fill(trained_values_.begin(), trained_values_.end(), 0);
  decode_body(body, trained_values_);
  scatter_values<uint16_t>(trained_values_, first_value_, stripe_count_, chunk);
  first_value_ += chunk.size();
  check_input(first_value_ < parameter_count_ || reader_.count_remaining_bytes() == 0,
              "a patch continues after its last frame");
}

void PatchDecoder::decode_body(ByteView body, Span<uint16_t> values) {
  check_input(body.size() <= 2 * values.size(), "a patch's frame has ", body.size(), " bytes for ",
              values.size(), " values");
  if (body.size() == 2 * values.size()) {
    std::copy(body.begin(), body.end(), reinterpret_cast<uint8_t*>(values.data()));
    return;
  }
  if (format_version_ == kFullPrecisionFormat) return decode_floats(body, values);
  ByteReader segments(body);
  while (!values.empty()) {
    const Span<uint16_t> segment = values.subspan(0, segments.read_value<uint32_t>());
    const uint32_t size_bytes = segments.read_value<uint32_t>();
    const int grid_exponent = segments.read_value<uint8_t>();
    check_input(!segment.empty() && grid_exponent << mantissa_bits_ <= kMagnitudeBits,
                "a patch's segment has ", segment.size(), " values and the grid exponent ", grid_exponent);
    const ByteView stream = segments.read_bytes(size_bytes);
    grid_exponent ? decode_grid(stream, grid_exponent, segment) : decode_floats(stream, segment);
    values = values.subspan(segment.size());
  }
  check_input(segments.count_remaining_bytes() == 0, "a patch's frame continues after its last segment");
}

void PatchDecoder::decode_floats(ByteView stream, Span<uint16_t> values) {
  BitReader reader(stream);
  if (!has_source_) {
    const int reference = reader.read_bits(15);
    read_sequence(reader, Alphabet::kResiduals, 1, values);
    for (uint16_t& value : values) value = ((reference - (value >> 1)) & kMagnitudeBits) | (value & 1) << 15;
    return reader.check_end();
  }
  const int lowest_exponent = reader.read_bits(8), max_context = reader.read_bits(4);
  residuals_.resize(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const int exponent = (values[index] & kMagnitudeBits) >> mantissa_bits_;
    residuals_[index] = std::clamp(exponent - lowest_exponent, 0, max_context);
  }
  read_sequence(reader, Alphabet::kResiduals, max_context + 1, residuals_);
  for (size_t index = 0; index < values.size(); ++index) {
    const int difference = (residuals_[index] >> 1) ^ -(residuals_[index] & 1);
    const uint16_t ordered = (values[index] & kMagnitudeBits) + difference;
    values[index] = (ordered & kSignBit ? ordered ^ kMagnitudeBits : ordered) ^ (values[index] & kSignBit);
  }
  reader.check_end();
}

void PatchDecoder::decode_grid(ByteView stream, int grid_exponent, Span<uint16_t> values) {
  BitReader reader(stream);
  const int threshold = reader.read_bits(8), mantissa_bits = mantissa_bits_;
  masks_.assign((values.size() + 3) / 4, 0);
  for (size_t index = 0; threshold && index < values.size(); ++index) {
    const int offset = locate_value(values[index], mantissa_bits, grid_exponent).offset;
    masks_[index >> 2] |= (std::abs(offset) >= threshold) << (index & 3);
  }
  read_sequence(reader, Alphabet::kMasks, threshold ? 16 : 1, masks_);
  check_input(masks_.back() >> ((values.size() - 1) % 4 + 1) == 0,
              "a patch changes a value past its segment");
  size_t change_count = 0;
  for (const uint16_t mask : masks_) change_count += __builtin_popcount(mask);
  residuals_.assign(change_count + 1, 0);  // The last one lets the loop below read without a branch.
  read_sequence(reader, Alphabet::kResiduals, 1, {residuals_.data(), change_count});
  reader.check_end();
  const uint16_t* residual = residuals_.data();
  for (size_t index = 0; index < values.size(); ++index) {
    const int is_changed = masks_[index >> 2] >> (index & 3) & 1;
    const int step = is_changed * ((*residual >> 1) + 1) * (1 - 2 * (*residual & 1));
    residual += is_changed;
    values[index] = move_value(values[index], step, mantissa_bits, grid_exponent);
  }
}

}  // namespace fedlap::sdk
