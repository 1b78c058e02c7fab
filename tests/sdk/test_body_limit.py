"""A native client behind a proxy that limits the size of request bodies."""

from tests.sdk import test_cluster as sdk_cluster
from tests.sdk.test_cluster import NativeClients, list_events, submit_job

cluster, library_path, pytestmark = sdk_cluster.cluster, sdk_cluster.library_path, sdk_cluster.pytestmark


async def test_uploads_are_split_after_status_413(cluster, library_path):
    job_id = await submit_job(rounds=3, clients_per_round=2)
    with NativeClients(library_path) as clients:
        for name in ("first", "second"):
            profile = cluster.create_profile("device", name)
            clients.start_client(name, {"profile": profile}, "--max-body-bytes", str(2**14))
        await clients.wait_for_exits()
    assert [summary.counted_count for summary in (await cluster.operator.get_job(job_id)).history] == [2] * 3
    assert list_events("first", "body_refused") and list_events("second", "body_refused")
