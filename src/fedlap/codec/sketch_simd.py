"""The inner loop of sketch_kernel.py, as portable LLVM vector code. It is callable from kernels only."""

from typing import Any

from llvmlite import ir
from numba.core import types

from fedlap.codec.jit import define_intrinsic

_SIGN_BITS = 16


@define_intrinsic
def add_signed_rows(
    _typing_context: Any, sums: Any, _index: Any, signs: Any, rows: Any, offsets: Any, lane_count: Any
) -> Any:
    """Add `rows[offsets[row] + index :]` to `lane_count` of `sums` from `index`, for each of 16 rows.

    A word is complemented if bit `row` of its element of `signs` is set. No bounds are checked.
    """
    word_bits, count = sums.dtype.bitwidth, lane_count.literal_value
    vector_type, sign_type = (ir.VectorType(ir.IntType(bits), count) for bits in (word_bits, _SIGN_BITS))

    def generate_additions(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        def get_pointer(argument_index: int, offset: Any, value_type: Any) -> Any:
            array_type = context.make_array(signature.args[argument_index])
            array = array_type(context, builder, arguments[argument_index])
            return builder.bitcast(builder.gep(array.data, [offset]), value_type.as_pointer())

        index = arguments[1]
        sign_bits = builder.zext(builder.load(get_pointer(2, index, sign_type), align=1), vector_type)
        total = builder.load(get_pointer(0, index, vector_type), align=1)
        for row in range(_SIGN_BITS):
            offset = builder.load(get_pointer(4, index.type(row), index.type))
            words = builder.load(get_pointer(3, builder.add(offset, index), vector_type), align=1)
            top_bit = builder.shl(sign_bits, vector_type(word_bits - 1 - row))
            total = builder.add(total, builder.xor(words, builder.ashr(top_bit, vector_type(word_bits - 1))))
        builder.store(total, get_pointer(0, index, vector_type), align=1)

    return types.void(sums, types.int64, signs, rows, offsets, lane_count), generate_additions
