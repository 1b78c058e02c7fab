import subprocess
import sys

SCRIPT = """
import numpy as np
from numba.core import event
from fedlap.codec.grid import Segment, round_to_revision
from fedlap.codec.patch import apply_patch, encode_patch
from fedlap.codec.warm_up import compile_kernels
from tests.support import codec_inputs as inputs
from tests.support.masking import MaskedJob

compile_kernels()
with event.install_recorder("numba:compiler_lock") as recorder:
    for create_buffer in (bytes, bytearray):
        for dtype in inputs.DTYPES:
            revisions = inputs.create_revisions(300, dtype)
            old, new = (np.frombuffer(create_buffer(bits), np.uint16) for bits in revisions)
            for source in (old, None):
                apply_patch(source, create_buffer(encode_patch(source, new, dtype)), 300, dtype)
                grid = (Segment(0, 200, 2.0**-10), Segment(200, 300, 0))
                on_grid = round_to_revision(inputs.draw_normal(300), dtype, grid)
                apply_patch(source, create_buffer(encode_patch(source, on_grid, dtype, grid)), 300, dtype)
    for epsilon in (100, 8, 1):
        job = MaskedJob(300, privacy_epsilon=epsilon)
        assert job.is_accepted(job.encode_update(inputs.draw_normal(300))[0])
print(len(recorder.buffer))
"""


def test_nothing_compiles_or_loads_after_the_warm_up(pytestconfig):
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT], cwd=pytestconfig.rootpath, stdout=subprocess.PIPE, check=True
    )
    assert int(result.stdout) == 0
