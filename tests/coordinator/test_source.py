import numpy as np
import pytest

from fedlap.codec.stripes import get_trained_values
from fedlap.coordinator.commit.source import SourceReader
from fedlap.protocol.errors import IntegrityError
from fedlap.storage.blobs import BlobStore
from tests.support.disk_faults import make_unreadable

VALUES = np.arange(10, dtype=np.float32)


@pytest.mark.parametrize("content", [VALUES.tobytes(), (VALUES + 1).tobytes(), VALUES[:7].tobytes()])
def test_the_last_range_is_returned_only_if_all_bytes_match_the_digest(tmp_path, content):
    store = BlobStore(tmp_path)
    digest = store.write_blob(VALUES.tobytes())
    store.get_path(digest).write_bytes(content)
    with SourceReader(store, get_trained_values(VALUES.size, 256), "0" * 64, digest) as source:
        first_range = source.read_range(0, 6).master
        if content == VALUES.tobytes():
            assert [*first_range, *source.read_range(6, 10).master] == list(VALUES)
        else:
            with pytest.raises(IntegrityError):
                source.read_range(6, 10)


def test_a_read_error_is_corruption(tmp_path):
    store = BlobStore(tmp_path)
    make_unreadable(store.get_path(digest := store.write_blob(VALUES.tobytes())))
    with (
        SourceReader(store, get_trained_values(VALUES.size, 256), "0" * 64, digest) as source,
        pytest.raises(IntegrityError, match="unreadable"),
    ):
        source.read_range(0, 6)
