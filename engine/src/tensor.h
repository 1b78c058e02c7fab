// A stored tensor with its overlay of trained values. Every read verifies the checksums of its rows.
#pragma once

#include <string>
#include <vector>

#include "arena.h"
#include "kernels.h"

namespace fedlap {

// Rows are read in strips of this many, which are whole heads.
constexpr Index kStripRows = 128;

// Positions in a fedlap_runs.
struct RunRange {
  Index first;
  Index stop;
};

class Tensor {
 public:
  // Validates `description`, except for its shape, and reads the tensor to record each row's checksum.
  Tensor(const Kernels& kernels, std::string name, const fedlap_tensor& description, Index head_size);

  const fedlap_tensor& get_description() const { return description_; }
  // Returns the scratch memory that a read of one strip needs.
  static Index count_scratch_bytes(Index column_count) { return (6 * kStripRows + 64) * column_count; }
  RunRange find_runs(const fedlap_runs& runs, Index first_row, Index row_count) const;

  // Writes any rows as overlay_type, unless `output` is nullptr.
  void read_bits(Index first_row, Index row_count, uint16_t* output) const;
  // In these two, trained_values replaces the overlay unless it is nullptr.
  void read_floats(Index row, const float* trained_values, float* output, Arena& scratch) const;
  // Writes one strip as int8 codes. `scales` has a column for each of its rows, and either one row or one for
  // each segment. Rows past the tensor's end become 0.
  void read_codes(Index first_row, const float* trained_values, MatrixView<int8_t> codes, Matrix scales,
                  Arena& scratch) const;

 private:
  struct StoredRow {
    Index index;
    const uint8_t* base;
    RunRange overlay_runs, trained_runs;
    const uint8_t* overlay;
    uint64_t checksum;
  };

  template <class Visitor>
  void visit_rows(Index first_row, Index row_count, Arena& scratch, Visitor visit_row) const;
  template <class Visitor>
  void visit_parts(const StoredRow& row, const float* trained_values, Visitor visit_part) const;
  void find_magnitudes(const StoredRow& row, const float* trained_values, uint16_t* magnitudes) const;
  void verify_row(const StoredRow& row) const;

  const Kernels* kernels_;
  std::string name_;
  fedlap_tensor description_;
  Index interleaved_rows_;  // The size of a head whose rows are interleaved, or 1.
  Index row_bytes_, segment_count_;
  std::vector<uint64_t> checksums_;
  std::vector<uint16_t> magnitudes_;  // Of each row and segment, the largest, rounded up to bfloat16.
};

}  // namespace fedlap
