"""The inner loops of ring.py and sketch_kernel.py, as portable LLVM vector code. Only kernels call them."""

from typing import Any

from llvmlite import ir
from numba.core import types

from fedlap.codec.jit import define_intrinsic

_SIGN_BITS = 16


def _get_pointer(context: Any, builder: Any, array_type: Any, array: Any, index: Any, value_type: Any) -> Any:
    data = context.make_array(array_type)(context, builder, array).data
    return builder.bitcast(builder.gep(data, [index]), value_type.as_pointer())


@define_intrinsic
def add_packed_lanes(
    _typing_context: Any, sums: Any, packed: Any, _index: Any, _sign: Any, bits: Any, lane_count: Any
) -> Any:
    """Add `sign` times `lane_count` packed words from the even `index` to `sums`. No bounds are checked."""
    width, count, word_size_bytes = bits.literal_value, lane_count.literal_value, sums.dtype.bitwidth // 8
    word_type, size_bytes = ir.IntType(sums.dtype.bitwidth), count * width // 8
    vector_type, packed_type = ir.VectorType(word_type, count), ir.VectorType(ir.IntType(8), size_bytes)
    byte_indices = [
        min(lane * width // 8 + byte, size_bytes - 1)
        for lane in range(count)
        for byte in range(word_size_bytes)
    ]

    def generate_additions(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        index = arguments[2]
        offset = builder.lshr(builder.mul(index, index.type(width)), index.type(3))
        data = builder.load(
            _get_pointer(context, builder, packed, arguments[1], offset, packed_type), align=1
        )
        data = builder.shuffle_vector(
            data, data, ir.VectorType(ir.IntType(32), len(byte_indices))(byte_indices)
        )
        shifts = vector_type([lane * width % 8 for lane in range(count)])
        words = builder.lshr(builder.bitcast(data, vector_type), shifts)
        words = builder.and_(words, vector_type((1 << min(width, word_type.width)) - 1))
        pointer = _get_pointer(context, builder, sums, arguments[0], index, vector_type)
        words = builder.select(
            builder.icmp_signed("<", arguments[3], index.type(0)), builder.neg(words), words
        )
        builder.store(builder.add(builder.load(pointer, align=1), words), pointer, align=1)

    return types.void(sums, packed, types.int64, types.int64, bits, lane_count), generate_additions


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
            array_type, array = signature.args[argument_index], arguments[argument_index]
            return _get_pointer(context, builder, array_type, array, offset, value_type)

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
