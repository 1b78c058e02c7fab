#include "tensor.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "error.h"
#include "source.h"
#include "tensor_types.h"

namespace fedlap {

namespace {

constexpr Index kRunBytes = kGroupSize * sizeof(uint16_t);
constexpr Index kMaxOffset = Index(1) << 56;

Index count_row_bytes(const fedlap_tensor& tensor) {
  const BlockSize block = get_block_size(tensor.type);
  check_argument(block.value_count > 0, "type is not a fedlap_type");
  check_multiple("column_count", tensor.column_count, block.value_count);
  return tensor.column_count / block.value_count * block.size_bytes;
}

void check_source(const char* size_name, const fedlap_source& source, Index expected_bytes) {
  check_equal(size_name, source.size_bytes, expected_bytes);
  if (!source.data) check_range("file_offset", source.file_offset, 0, kMaxOffset);
}

void check_runs(const fedlap_tensor& tensor, const fedlap_runs& runs) {
  const Index run_count = tensor.row_count * tensor.column_count / kGroupSize;
  check_range("the count of runs", runs.count, 0, run_count);
  check_argument(runs.indexes || !runs.count, "the indexes of runs are NULL");
  for (Index position = 0, previous_run = -1; position < runs.count; ++position) {
    check_range("the index of the next run", runs.indexes[position], previous_run + 1, run_count - 1);
    previous_run = runs.indexes[position];
  }
}

void check_overlay(const fedlap_tensor& tensor) {
  check_runs(tensor, tensor.overlay_runs);
  check_source("overlay.size_bytes", tensor.overlay, tensor.overlay_runs.count * kRunBytes);
  const bool is_float16 = tensor.overlay_type == FEDLAP_F16 && tensor.type == FEDLAP_F16;
  check_argument(tensor.overlay_type == FEDLAP_BF16 || is_float16,
                 "overlay_type must be BF16, or F16 like type");
}

// Returns the runs between `previous` and stop_run.
RunRange find_next_runs(const fedlap_runs& runs, RunRange previous, Index stop_run) {
  RunRange range{previous.stop, previous.stop};
  while (range.stop < runs.count && runs.indexes[range.stop] < stop_run) ++range.stop;
  return range;
}

// Row i of a head is stored as row 2 i in its first half, and as 2 i - head_size + 1 in its second.
Index locate_stored_row(Index row, Index head_size) {
  const Index head_row = row & (head_size - 1);
  return row + head_row - (2 * head_row < head_size ? 0 : head_size - 1);
}

// The result compares like the magnitude. An infinity becomes a NaN, which no later rounding hides.
uint16_t round_up_to_bfloat16(float magnitude) {
  uint32_t bits;
  std::memcpy(&bits, &magnitude, sizeof bits);
  return bits < 0x7f800000 ? uint16_t((bits + 0xffff) >> 16) : 0x7fc0;
}

float convert_to_scale(uint16_t magnitude) {
  const uint32_t bits = uint32_t(magnitude) << 16;
  float value;
  std::memcpy(&value, &bits, sizeof value);
  return value * (1 / kMaxCode) + std::numeric_limits<float>::min();
}

}  // namespace

// Reads at most one strip, without verifying it.
template <class Visitor>
void Tensor::visit_rows(Index first_row, Index row_count, Arena& scratch, Visitor visit_row) const {
  const Arena::Scope scope(scratch);
  const Index first_stored_row = first_row - first_row % interleaved_rows_;
  const Index stored_row_count = round_up(first_row + row_count, interleaved_rows_) - first_stored_row;
  const uint8_t* base =
      read_source(description_.base, first_stored_row * row_bytes_, stored_row_count * row_bytes_, scratch);
  const RunRange overlay_runs = find_runs(description_.overlay_runs, first_row, row_count);
  StoredRow row{};
  row.overlay = read_source(description_.overlay, overlay_runs.first * kRunBytes,
                            (overlay_runs.stop - overlay_runs.first) * kRunBytes, scratch);
  row.overlay_runs.stop = overlay_runs.first;
  row.trained_runs.stop = find_runs(description_.trained_runs, first_row, row_count).first;
  for (row.index = first_row; row.index < first_row + row_count; ++row.index) {
    row.base = base + (locate_stored_row(row.index, interleaved_rows_) - first_stored_row) * row_bytes_;
    const Index stop_run = (row.index + 1) * description_.column_count / kGroupSize;
    row.overlay_runs = find_next_runs(description_.overlay_runs, row.overlay_runs, stop_run);
    row.trained_runs = find_next_runs(description_.trained_runs, row.trained_runs, stop_run);
    const Index overlay_bytes = (row.overlay_runs.stop - row.overlay_runs.first) * kRunBytes;
    row.checksum = kernels_->compute_checksum(row.base, row_bytes_);
    if (overlay_bytes) row.checksum += 3 * kernels_->compute_checksum(row.overlay, overlay_bytes);
    visit_row(row);
    row.overlay += overlay_bytes;
  }
}

// Calls visit_part(type, values, first_column, count) for the base, and then for each run that replaces
// it.
template <class Visitor>
void Tensor::visit_parts(const StoredRow& row, const float* trained_values, Visitor visit_part) const {
  visit_part(description_.type, row.base, 0, description_.column_count);
  const auto visit_runs = [&](const fedlap_runs& runs, RunRange range, int32_t type, const void* values) {
    for (Index position = range.first; position < range.stop; ++position) {
      const Index column = runs.indexes[position] * kGroupSize - row.index * description_.column_count;
      visit_part(type, values, column, kGroupSize);
      values = static_cast<const uint8_t*>(values) + kGroupSize * get_block_size(type).size_bytes;
    }
  };
  visit_runs(description_.overlay_runs, row.overlay_runs, description_.overlay_type, row.overlay);
  if (!trained_values) return;
  visit_runs(description_.trained_runs, row.trained_runs, FEDLAP_F32,
             trained_values + row.trained_runs.first * kGroupSize);
}

Tensor::Tensor(const Kernels& kernels, std::string name, const fedlap_tensor& description, Index head_size)
    : kernels_(&kernels),
      name_(std::move(name)),
      description_(description),
      interleaved_rows_(description.is_interleaved ? head_size : 1),
      row_bytes_(count_row_bytes(description)),
      segment_count_(divide_rounding_up(description.column_count, kSegmentSize)) {
  check_multiple("row_count of an interleaved tensor", description.row_count, interleaved_rows_);
  check_source("base.size_bytes", description.base, description.row_count * row_bytes_);
  check_overlay(description);
  check_runs(description, description.trained_runs);
  check_range("trained_offset", description.trained_offset, 0, kMaxOffset);
  checksums_.resize(description.row_count);
  magnitudes_.resize(description.row_count * segment_count_);
  Arena scratch(count_scratch_bytes(description.column_count));
  float* floats = scratch.allocate_array<float>(description.column_count);
  for (Index first_row = 0; first_row < description.row_count; first_row += kStripRows) {
    visit_rows(first_row, std::min(kStripRows, description.row_count - first_row), scratch,
               [&](const StoredRow& row) {
                 visit_parts(row, nullptr, [&](int32_t type, const void* values, Index column, Index count) {
                   kernels.decode_to_floats(type, values, count, floats + column);
                 });
                 checksums_[row.index] = row.checksum;
                 for (Index first = 0; first < description.column_count; first += kSegmentSize) {
                   const Index count = std::min(kSegmentSize, description.column_count - first);
                   magnitudes_[row.index * segment_count_ + first / kSegmentSize] =
                       round_up_to_bfloat16(kernels.find_max_magnitude(floats + first, count));
                 }
               });
  }
}

RunRange Tensor::find_runs(const fedlap_runs& runs, Index first_row, Index row_count) const {
  const auto count_runs_before = [&](Index row) {
    const Index run = row * description_.column_count / kGroupSize;
    return std::lower_bound(runs.indexes, runs.indexes + runs.count, run) - runs.indexes;
  };
  return {count_runs_before(first_row), count_runs_before(first_row + row_count)};
}

void Tensor::verify_row(const StoredRow& row) const {
  if (row.checksum == checksums_[row.index]) return;
  // The index of an embedding's row is a private token, so the message omits it.
  throw Error(FEDLAP_INTEGRITY_ERROR, "tensor " + name_ + " has changed since it was verified");
}

void Tensor::read_bits(Index first_row, Index row_count, uint16_t* output) const {
  check_range("first_row", first_row, 0, description_.row_count);
  check_range("row_count", row_count, 0, description_.row_count - first_row);
  Arena scratch(count_scratch_bytes(description_.column_count));
  float* floats = scratch.allocate_array<float>(description_.column_count);
  for (Index start = first_row, stop; start < first_row + row_count; start = stop) {
    stop = std::min(round_up(start + 1, kStripRows), first_row + row_count);
    visit_rows(start, stop - start, scratch, [&](const StoredRow& row) {
      verify_row(row);
      if (!output) return;
      uint16_t* bits = output + (row.index - first_row) * description_.column_count;
      visit_parts(row, nullptr, [&](int32_t type, const void* values, Index column, Index count) {
        if (type == description_.overlay_type) {
          std::memcpy(bits + column, values, count * sizeof *bits);
        } else {
          kernels_->decode_to_floats(type, values, count, floats);
          kernels_->encode_bfloat16(floats, count, bits + column);
        }
      });
    });
  }
}

void Tensor::read_floats(Index row_index, const float* trained_values, float* output, Arena& scratch) const {
  visit_rows(row_index, 1, scratch, [&](const StoredRow& row) {
    verify_row(row);
    visit_parts(row, trained_values, [&](int32_t type, const void* values, Index column, Index count) {
      kernels_->decode_to_floats(type, values, count, output + column);
    });
  });
}

void Tensor::find_magnitudes(const StoredRow& row, const float* trained_values, uint16_t* magnitudes) const {
  std::copy_n(&magnitudes_[row.index * segment_count_], segment_count_, magnitudes);
  for (Index position = row.trained_runs.first; trained_values && position < row.trained_runs.stop;
       ++position) {
    const Index column =
        description_.trained_runs.indexes[position] * kGroupSize - row.index * description_.column_count;
    const float magnitude = kernels_->find_max_magnitude(trained_values + position * kGroupSize, kGroupSize);
    magnitudes[column / kSegmentSize] =
        std::max(magnitudes[column / kSegmentSize], round_up_to_bfloat16(magnitude));
  }
}

void Tensor::read_codes(Index first_row, const float* trained_values, MatrixView<int8_t> codes, Matrix scales,
                        Arena& scratch) const {
  const Arena::Scope scope(scratch);
  const Index row_count = std::min(codes.row_count, description_.row_count - first_row);
  auto* magnitudes = scratch.allocate_array<uint16_t>(segment_count_);
  float* factors = scratch.allocate_array<float>(segment_count_);
  visit_rows(first_row, row_count, scratch, [&](const StoredRow& row) {
    verify_row(row);
    find_magnitudes(row, trained_values, magnitudes);
    if (scales.row_count == 1)
      std::fill_n(magnitudes, segment_count_, *std::max_element(magnitudes, magnitudes + segment_count_));
    for (Index segment = 0; segment < segment_count_; ++segment) {
      const float scale = convert_to_scale(magnitudes[segment]);
      if (segment < scales.row_count) scales[segment][row.index - first_row] = scale;
      factors[segment] = 1 / scale;
    }
    visit_parts(row, trained_values, [&](int32_t type, const void* values, Index column, Index count) {
      kernels_->decode_to_codes(type, values, count, factors + column / kSegmentSize,
                                codes[row.index - first_row] + column);
    });
  });
  for (Index row = row_count; row < codes.row_count; ++row) {
    std::fill_n(codes[row], codes.column_count, 0);
    for (Index segment = 0; segment < scales.row_count; ++segment) scales[segment][row] = 0;
  }
}

}  // namespace fedlap
