"""Writes tests/aggregation/vdaf_vectors.json from the test vectors of draft-irtf-cfrg-vdaf.

python -m journal.experiments.extract_vdaf_vectors DRAFT_REPOSITORY/test_vec/vdaf OUTPUT_FILE
It needs pycryptodomex, and no code of fedlap: it only adds the shares of each file's first report.
"""

import json
import sys
from pathlib import Path

from Cryptodome.Hash import TurboSHAKE128

MODULUS = 2**64 - 2**32 + 1
NAMES = (
    "Prio3Sum_0",
    "Prio3Sum_1",
    "Prio3Sum_2",
    "Prio3SumVecWithMultiproof_0",
    "Prio3SumVecWithMultiproof_1",
)
SOURCE = (
    "Derived from test_vec/vdaf of https://github.com/cfrg/draft-irtf-cfrg-vdaf, commit e1d1e1c3, by the "
    "draft's authors. Elements are little-endian uint64. See journal/experiments/extract_vdaf_vectors.py."
)


def parse_elements(data, start, count):
    return [int.from_bytes(data[8 * index :][:8], "little") for index in range(start, start + count)]


def encode_elements(elements):
    return b"".join((element % MODULUS).to_bytes(8, "little") for element in elements).hex()


def extract_case(vector):
    report, is_sum = vector["reports"][0], "length" not in vector
    algorithm_id, proof_count, width = (2, 1, 1) if is_sum else (2**32 - 1, 3, vector["chunk_length"])
    bit_count = vector["max_measurement"].bit_length() * vector.get("length", 1)
    call_count, arity = -(-bit_count // width), 1 if is_sum else 2 * width
    row_count = 1 << call_count.bit_length()

    def expand_seed(seed, usage, binder, count):
        tag = bytes((18, 0)) + algorithm_id.to_bytes(4) + usage.to_bytes(2) + bytes.fromhex(vector["ctx"])
        message = len(tag).to_bytes(2, "little") + tag + b"\x20" + bytes.fromhex(seed)[:32] + binder
        return parse_elements(TurboSHAKE128.new(domain=1, data=message).read(8 * count), 0, count)

    leader_share, *helper_seeds = report["input_shares"]
    proof_size = arity + 2 * row_count - 1
    shares = [parse_elements(bytes.fromhex(leader_share), 0, bit_count + proof_size)]
    for index, seed in enumerate(helper_seeds, 1):
        proof_share = expand_seed(seed, 2, bytes([proof_count, index]), proof_size)
        shares.append(expand_seed(seed, 1, bytes([index]), bit_count) + proof_share)
    elements = list(map(sum, zip(*shares, strict=True)))
    bits, proof = elements[:bit_count] + [0] * (-bit_count % width), elements[bit_count:]
    wires = proof[:arity]
    if is_sum:
        wires += bits
    else:
        bases = expand_seed(report["verifier_messages"][0], 3, bytes([proof_count]), call_count)
        for index, bit in enumerate(bits):
            wires += [bit * pow(bases[index // width], index % width + 1, MODULUS), bit - 1]
    binder = bytes([proof_count]) + bytes.fromhex(report["nonce"])
    verifiers = [parse_elements(bytes.fromhex(share), 1, arity + 1) for share in report["verifier_shares"][0]]
    return {
        "arity": arity,
        "wires": encode_elements(wires + [0] * (arity * row_count - len(wires))),
        "gadget_polynomial": encode_elements(proof[arity:]),
        "point": encode_elements(expand_seed(vector["verify_key"], 5, binder, 1 + bit_count * is_sum)[-1:]),
        "evaluations": encode_elements(map(sum, zip(*verifiers, strict=True))),
    }


if __name__ == "__main__":
    cases = {name: extract_case(json.loads(Path(sys.argv[1], f"{name}.json").read_text())) for name in NAMES}
    Path(sys.argv[2]).write_text(json.dumps({"source": SOURCE, "cases": cases}, indent=1) + "\n")
