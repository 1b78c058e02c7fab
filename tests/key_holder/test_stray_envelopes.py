"""No mask seed stays on a key holder's disk because an earlier release or a copy wrote its file."""

from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.replication.storage import garbage
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_tasks
from tests.key_holder.service import run_key_holders
from tests.support.cluster import provision_cluster, wait_until


async def test_key_holder_deletes_an_unreferenced_batch_that_it_did_not_write(tmp_path, monkeypatch):
    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.5)
    async with run_key_holders() as former:
        await former.accept_updates(2)
        (batch,) = (data for data in former.record.blobs.values() if b"mask_seed" in data)
    provision_cluster(tmp_path)
    directory = get_node_directory(tmp_path / "key-holders", "key-holder-1")
    store = BlobStore(directory / "data" / "blobs")
    batch_digest, other_digest = store.write_blob(batch), store.write_blob(b"part of a copy")
    async with run_tasks([run_key_holder(directory)]):
        await wait_until(lambda: not store.has_blob(batch_digest))
    assert store.has_blob(other_digest)
