"""The requests and bytes of a write between distant replicas."""

import asyncio
import os
import random
import secrets

import pytest
from msgspec.structs import replace

from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.replication import blob_download, network
from fedlap.replication.messages import Accept, Record
from fedlap.replication.network import HttpNetwork
from fedlap.replication.record_delta import apply_delta, create_delta
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record
from fedlap.replication.storage.blob_graph import Links
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until

PAYLOAD = ",".join(f"phone-{index:08}" for index in range(2000)).encode()


def test_delta_restores_any_record():
    generator = random.Random(0)
    fields = [b"", b"\n", b"a", *(generator.randbytes(size) for size in range(40))]

    def create_record():
        payload = b",".join(generator.choices(fields, k=generator.choice([0, 1, 30])))
        return Record(1, generator.randrange(3), ("0" * 64,), generator.choice([payload, payload, None]))

    for _ in range(500):
        base, record = create_record(), create_record()
        assert apply_delta(base, create_delta(base, record)) == record
        assert apply_delta(base, create_delta(base, base)) == base
    with pytest.raises(ConflictError):
        apply_delta(replace(base, index=9), create_delta(base, record))


def test_size_of_a_delta_does_not_show_how_much_of_a_key_a_job_id_matches():
    key, sizes = secrets.token_hex(32), set()
    base = Record(1, 1, (), encode_message({"first": 1, "key": key, "last": 1}))
    for length in range(len(key)):
        state = {"first": 1, "key": key, "job_id": key[:length].ljust(len(key), "x"), "last": 1}
        sizes.add(len(encode_message(create_delta(base, replace(base, payload=encode_message(state))))))
    assert len(sizes) == 1


@pytest.fixture
def envelopes(monkeypatch):
    """Every peer counts as distant. The list collects the envelopes with an Accept."""

    async def record_and_send(self, peer_id, envelope):
        if isinstance(envelope.request, Accept):
            sent_envelopes.append(envelope)
        return await send_envelope(self, peer_id, envelope)

    sent_envelopes, send_envelope = [], HttpNetwork._send_envelope
    monkeypatch.setattr(HttpNetwork, "_send_envelope", record_and_send)
    monkeypatch.setattr(HttpNetwork, "get_round_trip_seconds", lambda self, peer_id: 0.15)
    return sent_envelopes


async def test_small_write_needs_one_short_request_per_follower(tmp_path, envelopes):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(PAYLOAD, [])
        await wait_until(
            lambda: (
                [item.payload for item in leader._network._peer_records.values()] == [PAYLOAD] * 2
                and [item.position for item in leadership._heartbeat_replies.values()]
                == [leader._replica.record.position] * 2
            )
        )
        links = Links((), (digest := leader.blobs.write_blob(b"manifest"),))
        for _ in range(2):
            links = Links((leader.blobs.write_blob(encode_message(links)),))
        envelopes.clear()

        await leadership.write(payload := PAYLOAD + b",next", (), links.indexes)

        commits = [read_record(item.blobs.directory.parent, COMMITTED_FILE_NAME) for item in services]
        assert sum(record.payload == payload for record in commits) >= 2
        await wait_until(lambda: all(service.get_payload() == payload for service in services))
        assert len(envelopes) == 2 and all(len(encode_message(item)) < 1500 for item in envelopes)
        assert all(
            item.blobs.verify_blob(digest) and not item._replica.fetcher.fetched_count for item in services
        )


@pytest.mark.parametrize(("size_bytes", "attached_count"), [(400_000, 3), (2_000_000, 1)])
async def test_a_medium_blob_joins_a_download_that_is_needed_anyway(
    tmp_path, envelopes, size_bytes, attached_count
):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digests = [leader.blobs.write_blob(os.urandom(size)) for size in (1000, 300_000, size_bytes)]
        await leadership.write(b"state", digests)
        await wait_until(lambda: all(item.blobs.verify_blob(key) for item in services for key in digests))
    assert max(len(envelope.blobs) for envelope in envelopes) == attached_count


async def test_concurrent_blobs_share_the_ranges_in_flight(tmp_path, monkeypatch, envelopes):
    async def count_and_read(stream, max_size_bytes):
        counts.append(counts[-1] + 1)
        await asyncio.sleep(0.2)
        counts.append(counts[-1] - 1)
        return await read_limited(stream, max_size_bytes)

    counts, read_limited = [0], blob_download.read_limited
    monkeypatch.setattr(blob_download, "read_limited", count_and_read)
    monkeypatch.setattr(blob_download, "RANGE_BYTES", 1000)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.prefetch_blobs([leader.blobs.write_blob(os.urandom(20_000)) for _ in range(2)])
    assert 0 < max(counts) <= (len(services) - 1) * blob_download.PARALLEL_RANGE_COUNT


async def test_record_is_sent_whole_if_the_follower_has_another_base(tmp_path):
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        leader._network._peer_records = dict.fromkeys(leader._network.urls, Record(1, 1, (), PAYLOAD))
        await leadership.write(PAYLOAD, [])
        await wait_until(lambda: all(service.get_payload() == PAYLOAD for service in services))


@pytest.mark.parametrize("failing_index", [None, 0, 5])
@pytest.mark.parametrize("size_bytes", [20_000, 20_001])
async def test_large_blob_arrives_in_ranges_and_resumes_after_a_failed_one(
    tmp_path, monkeypatch, envelopes, size_bytes, failing_index
):
    async def read_or_fail(stream, max_size_bytes):
        range_sizes.append(max_size_bytes)
        if len(range_sizes) - 1 == failing_index:
            raise UnavailableError("the connection was reset")
        return await read_limited(stream, max_size_bytes)

    range_sizes, read_limited = [], blob_download.read_limited
    monkeypatch.setattr(blob_download, "read_limited", read_or_fail)
    monkeypatch.setattr(network, "MAX_ATTACHED_BYTES", 1000)
    monkeypatch.setattr(blob_download, "RANGE_BYTES", 1000)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"state", [digest := leader.blobs.write_blob(os.urandom(size_bytes))])
        await wait_until(lambda: all(service.blobs.verify_blob(digest) for service in services))
    assert len(range_sizes) > (19 if failing_index is None else failing_index)


async def test_prefetched_blobs_arrive_in_ranges_while_another_write_announces_its_own(
    tmp_path, monkeypatch, envelopes
):
    async def record_and_download(http, url, writer, size_bytes, slots):
        if url.endswith(min(digests)):
            await is_written.wait()
        await download_rest(http, url, writer, size_bytes, slots)
        sizes.add(size_bytes)

    sizes, is_written, download_rest = set(), asyncio.Event(), network.download_rest
    monkeypatch.setattr(network, "download_rest", record_and_download)
    monkeypatch.setattr(network, "MAX_ATTACHED_BYTES", 0)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digests = [leader.blobs.write_blob(os.urandom(size_bytes)) for size_bytes in (2000, 3000)]
        prefetch = asyncio.create_task(leadership.prefetch_blobs(digests))
        await wait_until(lambda: sum(bool(item._replica._prefetched_blobs) for item in services) == 2)
        await leadership.write(b"state", [leader.blobs.write_blob(os.urandom(1000))])
        is_written.set()
        await prefetch
    assert sizes == {1000, 2000, 3000}


@pytest.mark.parametrize("is_first_stalled", [False, True])
async def test_large_blob_crosses_to_a_site_once(tmp_path, monkeypatch, is_first_stalled):
    """The leader is distant from both followers, which share a site."""

    async def record_and_download(self, peer_id, digest):
        if is_first_stalled and self is first._network:
            await asyncio.Event().wait()
        source_ids.append(peer_id)
        await download_from(self, peer_id, digest)

    def get_round_trip_seconds(self, peer_id):
        return 0.15 if self is leader._network or peer_id == leader_id else 0.001

    source_ids, download_from = [], HttpNetwork._download_from
    monkeypatch.setattr(network, "MAX_ATTACHED_BYTES", 0)
    monkeypatch.setattr(network, "NEAR_COPY_TIMEOUT_SECONDS", 0.2 if is_first_stalled else 60.0)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"first", [])
        await wait_until(lambda: all(item._replica.is_voter and item.get_payload() for item in services))
        leader_id, (first, second) = (
            leader.get_status().node_id,
            (item for item in services if item is not leader),
        )
        monkeypatch.setattr(HttpNetwork, "get_round_trip_seconds", get_round_trip_seconds)
        monkeypatch.setattr(HttpNetwork, "_download_from", record_and_download)

        await leadership.write(b"second", [leader.blobs.write_blob(b"master")])

        await wait_until(lambda: second.get_payload() == b"second")
        assert source_ids == [leader_id, *([] if is_first_stalled else [first.get_status().node_id])]
