// The kernels of one instruction set. The build defines KERNELS_NAME, KERNELS_SYMBOL and KERNELS_HEADER.
//
// All functions of this directory have internal linkage, so the linker cannot mix instruction sets.
#include "checksum.h"
#include "decoding.h"
#include "elementwise.h"
#include "encoding.h"
#include "float_product.h"
#include "integer_product.h"
#include "kernels.h"
#include "softmax.h"

namespace fedlap {
namespace {

constexpr Kernels create_kernels() {
  Kernels kernels{};
  kernels.name = KERNELS_NAME;
  kernels.compute_checksum = compute_checksum;
  kernels.decode_to_floats = decode_to_floats;
  kernels.decode_to_codes = decode_to_codes;
  kernels.find_max_magnitude = find_max_magnitude;
  kernels.encode_bfloat16 = encode_bfloat16;
  kernels.quantise_rows = quantise_rows;
  kernels.sum_groups = sum_groups;
  kernels.multiply_codes = multiply_codes;
  kernels.multiply_floats = multiply_floats;
  kernels.transpose_floats = transpose_floats;
  kernels.add_scaled = add_scaled;
  kernels.apply_norm = apply_norm;
  kernels.backpropagate_norm = backpropagate_norm;
  kernels.rotate_head = rotate_head;
  kernels.apply_swiglu = apply_swiglu;
  kernels.multiply_by_groups = multiply_by_groups;
  kernels.find_maximum = find_maximum;
  kernels.exponentiate_values = exponentiate_values;
  kernels.apply_softmax = apply_softmax;
  kernels.backpropagate_softmax = backpropagate_softmax;
  return kernels;
}

}  // namespace

extern const Kernels KERNELS_SYMBOL = create_kernels();

}  // namespace fedlap
