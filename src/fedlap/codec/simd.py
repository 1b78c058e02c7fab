"""The two inner loops over a group's codes, as portable LLVM vector code.

They are about 1.4 times as fast as plain Numba loops over so few values (journal/codec-kernels.md).
Both functions are callable from kernels only, check no bounds, and need `bits` as a compile-time constant.
"""

from collections.abc import Iterator
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from fedlap.codec.groups import GROUP_PARAMETERS
from fedlap.codec.jit import define_intrinsic

_INT8, _INT16, _INT32, _INT64 = (ir.IntType(width) for width in (8, 16, 32, 64))
_SUM_LANES = 16
_CACHE_LINE_BYTES = 64
_PREFETCH_DISTANCE_BYTES = 1024


def _get_pointer(builder: Any, address: Any, offset: int, value_type: Any) -> Any:
    return builder.inttoptr(builder.add(address, _INT64(offset)), value_type.as_pointer())


def _load_codes(builder: Any, address: Any, offset: int, bits: int, vector_type: Any) -> Iterator[Any]:
    """Load one byte per lane of `vector_type`, and yield the codes at each shift within those bytes."""
    pointer = _get_pointer(builder, address, offset, ir.VectorType(_INT8, vector_type.count))
    packed = builder.zext(builder.load(pointer, align=1), vector_type)
    for shift in range(0, 8, bits):
        yield builder.and_(builder.lshr(packed, vector_type(shift)), vector_type((1 << bits) - 1))


def _prefetch_codes(builder: Any, address: Any, size_bytes: int) -> None:
    """Start loading the codes of a later group. A prefetch past the end of the payload is harmless."""
    options = [_INT32(0), _INT32(3), _INT32(1)]  # For a read, into every cache level, of data.
    function_type = ir.FunctionType(ir.VoidType(), [_INT8.as_pointer(), _INT32, _INT32, _INT32])
    prefetch = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    for offset in range(_PREFETCH_DISTANCE_BYTES, _PREFETCH_DISTANCE_BYTES + size_bytes, _CACHE_LINE_BYTES):
        builder.call(prefetch, [_get_pointer(builder, address, offset, _INT8), *options])


def _broadcast(builder: Any, value: Any, vector_type: Any) -> Any:
    vector = builder.insert_element(vector_type(None), value, _INT32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(_INT32, vector_type.count)(None))


@define_intrinsic
def sum_level_squares(_typing_context: Any, address: Any, bits: Any) -> Any:
    """Return the sum of the squared levels of the group whose codes are at `address`."""
    width = bits.literal_value
    lane_count = GROUP_PARAMETERS * width // 8
    max_code = (1 << width) - 1
    narrow_type, wide_type = ir.VectorType(_INT16, lane_count), ir.VectorType(_INT32, lane_count)

    def generate_sum(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        squares = narrow_type(0)  # One byte's squares sum to at most 255**2, which fits 16 bits.
        for codes in _load_codes(builder, arguments[0], 0, width, narrow_type):
            levels = builder.sub(builder.add(codes, codes), narrow_type(max_code))
            squares = builder.add(squares, builder.mul(levels, levels))
        add_lanes = cgutils.get_or_insert_function(
            builder.module, ir.FunctionType(_INT32, [wide_type]), f"llvm.vector.reduce.add.v{lane_count}i32"
        )
        return builder.call(add_lanes, [builder.zext(squares, wide_type)])

    return types.int32(types.int64, bits), generate_sum


@define_intrinsic
def add_levels(_typing_context: Any, sums_address: Any, addresses: Any, terms: Any, bits: Any) -> Any:
    """Add level x term to a group's int64 sums, for each code address and term of the two tuples."""
    width = bits.literal_value
    group_size_bytes = GROUP_PARAMETERS * width // 8
    vector_type = ir.VectorType(_INT64, _SUM_LANES)

    def generate_additions(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        code_addresses = cgutils.unpack_tuple(builder, arguments[1])
        for address in code_addresses:
            _prefetch_codes(builder, address, group_size_bytes)
        # level x term = code x (2 x term) - max_code x term, and the last product is the same in all lanes.
        bias, factors = _INT64(0), []
        for term in cgutils.unpack_tuple(builder, arguments[2]):
            bias = builder.sub(bias, builder.mul(term, _INT64((1 << width) - 1)))
            factors.append(_broadcast(builder, builder.add(term, term), vector_type))
        for lane in range(0, group_size_bytes, _SUM_LANES):
            totals = [_broadcast(builder, bias, vector_type)] * (8 // width)
            for address, factor in zip(code_addresses, factors, strict=True):
                for plane, codes in enumerate(_load_codes(builder, address, lane, width, vector_type)):
                    totals[plane] = builder.add(totals[plane], builder.mul(codes, factor))
            for plane, total in enumerate(totals):
                offset = 8 * (plane * group_size_bytes + lane)
                pointer = _get_pointer(builder, arguments[0], offset, vector_type)
                builder.store(builder.add(builder.load(pointer, align=8), total), pointer, align=8)

    return types.void(types.int64, addresses, terms, bits), generate_additions
