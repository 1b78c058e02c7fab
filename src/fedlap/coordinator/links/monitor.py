"""Probes the links when a round is slow, and removes the node at fault.

Slow progress does not say which end of a link is at fault, so it only starts a probe, in which every link
carries its share of a round's traffic. An aggregator at fault is evicted until it passes a probe. A leader
at fault, of the coordinators or of the key holders, hands over. See journal/link-verdict.md.
"""

import asyncio
import time
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from fedlap.coordinator.aggregators.load import BUSY_SHARE_RANGE
from fedlap.coordinator.aggregators.pool import AggregatorPool, LiveAggregator
from fedlap.coordinator.links.prober import Prober
from fedlap.coordinator.links.verdict import (
    LEADER_ID,
    MAX_UPLOAD_SAMPLE_BYTES,
    Link,
    Probe,
    choose_evictions,
    count_optional_evictions,
    divide_remote_sample,
)
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.node_messages import JobProgress
from fedlap.protocol.operator_messages import Resignation
from fedlap.protocol.probe_messages import ProbeRequest
from fedlap.protocol.seal_messages import SealLabel
from fedlap.replication.service import Leadership
from fedlap.runtime.key_holders import select_leader_id
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit

# A link passes if it moves this share of a seal's bytes, and of a round's uploads, in one stall timeout.
_SEAL_SHARE = 1 / 2
_UPLOAD_SHARE = 1 / 8
_CHECK_SAMPLE_BYTES_PER_UPDATE = 512
_CONNECTION_TIMEOUT_SECONDS = 1.0
_SILENCE_SHARE = 1 / 3
# A padded probe fails a link only after about 16 round trips, of up to 0.5 s between sites.
_PADDED_PROBE_TIMEOUT_SECONDS = 10.0
# A probe starts if an aggregator has not answered a new leader within this share of the stall timeout.
_FIRST_ANSWER_SHARE = 1 / 4
# It includes those that have registered within this many stall timeouts. A slow link delays registrations.
_RECENT_REGISTRATION_TIMEOUTS = 2
_POLL_SECONDS = 0.25
_SLOW_REPLICATION_TIMEOUTS = 2
# An aggregator's nth eviction or failed readmission in a row lasts 2^(n-1) - 1 stall timeouts, up to this.
_MAX_READMISSION_TIMEOUTS = 63
_SEAL_FAILURE_TIMEOUTS = 7
# Its own traffic can make a congested leader this much slower than an idle follower with an equal link.
_CONGESTED_LEADER_SLOWDOWN = 16


_RoundKey = tuple[str, int]
"""A job id and a round."""


class LinkMonitor:
    def __init__(self, node: NodeContext, leadership: Leadership, pool: AggregatorPool) -> None:
        self._key_holders = node.key_holders
        self._site = node.config.site
        self._leadership = leadership
        self._pool = pool
        self._prober = Prober(node, leadership, pool)
        self._requested = ChangeSignal()
        self._is_probe_requested = False
        self._seal_failures: dict[Link, str] = {}
        """Links that keep failing the seal. A hung disk does that, and passes every probe."""
        self._failing_since: dict[tuple[str, _RoundKey], float] = {}
        self._readmissions: dict[str, tuple[float, int]] = {}
        """By aggregator: the time of its next probe, and the stall timeouts until the one after it."""

    async def run(self) -> None:
        await run_until_first_exit(
            self._watch_aggregators(),
            self._watch_key_holders(),
            self._watch_silence(),
            self._watch_replication(),
            self._readmit_aggregators(),
        )

    def request_probe(self) -> None:
        self._is_probe_requested = True
        self._requested.notify()

    def report_seal_failure(self, node_id: str, label: SealLabel, start_time: float, message: str) -> None:
        """Only an aggregator that has answered the leader throughout is at fault without a failed link."""
        aggregator, timeout_seconds = self._pool.live.get(node_id), self._pool.timeout_seconds
        round_key = label.job_id, label.round
        failing_since = self._failing_since.get((node_id, round_key), start_time)
        open_keys = {key for item in self._pool.connected.values() for key in item.arrivals} | {round_key}
        self._failing_since = {key: item for key, item in self._failing_since.items() if key[1] in open_keys}
        if aggregator is None or not aggregator.has_answered_since(failing_since, timeout_seconds / 2):
            self._failing_since.pop((node_id, round_key), None)
        else:
            self._failing_since[node_id, round_key] = failing_since
            if time.monotonic() - failing_since > timeout_seconds:
                self._seal_failures = {(LEADER_ID, node_id): message}
        self.request_probe()

    async def _watch_aggregators(self) -> None:
        pool = self._pool
        lagging: set[tuple[str, _RoundKey]] = set()
        probed: set[tuple[str, _RoundKey]] = set()
        await self._probe_unheard_aggregators()
        while True:
            await self._requested.wait_until(lambda: self._is_probe_requested, pool.timeout_seconds / 2)
            members = pool.live
            previous, lagging = lagging, _find_lagging_rounds(members)
            probed &= lagging
            if not (self._is_probe_requested or (lagging & previous) - probed):
                continue
            probed, seal_failures, is_seal_blocked = (
                set(lagging),
                self._seal_failures,
                self._is_probe_requested,
            )
            self._is_probe_requested, self._seal_failures = False, {}
            if members and (probe := await self._probe_aggregators(members, members)).healthy_links:
                failed_links = probe.find_faulty_links()
                # An immediate probe would readmit an aggregator that has just passed one.
                min_timeouts = 0 if failed_links else _SEAL_FAILURE_TIMEOUTS
                failed_links = failed_links or {
                    link: error for link, error in seal_failures.items() if probe.loaded_ids.isdisjoint(link)
                }
                is_optional = not (is_seal_blocked or self._is_probe_requested)
                self._evict_aggregators(failed_links, members, min_timeouts, is_optional)

    async def _probe_unheard_aggregators(self) -> None:
        """Every round waits for the first answers, so the probe of a slow link must overlap with them."""
        pool, start_time = self._pool, time.monotonic()
        while time.monotonic() < start_time + _FIRST_ANSWER_SHARE * pool.timeout_seconds:
            if await self._requested.wait_until(lambda: self._is_probe_requested, _POLL_SECONDS):
                return
        members = pool.live
        unheard = pool.list_unheard_addresses(_RECENT_REGISTRATION_TIMEOUTS * pool.timeout_seconds)
        if not (members and unheard):
            return
        probe = await self._probe_aggregators(members, _get_addresses(members, unheard), unheard)
        # One without an answer or a registration since the takeover is down, which needs no eviction.
        silent_ids = {
            item.node_id
            for item in unheard
            if item.node_id not in pool.connected
            and pool.registry.get_address(item.node_id, time.monotonic() - start_time) is None
        }
        links = {key: error for key, error in probe.find_faulty_links().items() if silent_ids.isdisjoint(key)}
        self._evict_aggregators(links, members, unheard=[x for x in unheard if x.node_id not in silent_ids])

    async def _watch_key_holders(self) -> None:
        pool, key_holders = self._pool, self._key_holders
        refusal_count = key_holders.refusal_count
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            members, timeout_seconds = pool.live, pool.timeout_seconds
            wait_seconds = [item.check_delay_seconds for item in members.values()]
            is_slow = max([key_holders.get_wait_seconds(), *wait_seconds]) > timeout_seconds / 2
            if is_slow or key_holders.refusal_count != refusal_count:
                await self._probe_key_holders(members, timeout_seconds)
                refusal_count = key_holders.refusal_count
                await asyncio.sleep(timeout_seconds)

    async def _watch_silence(self) -> None:
        """A leader that no aggregator answers may be the one that is cut off."""
        pool = self._pool
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            # The only live aggregator may be overloaded, and long rounds leave time to tell that from a cut.
            timeout_seconds = max(_SILENCE_SHARE * pool.timeout_seconds, _CONNECTION_TIMEOUT_SECONDS)
            if time.monotonic() > pool.answered_at + timeout_seconds:
                for registration in await self._prober.fetch_registrations(_CONNECTION_TIMEOUT_SECONDS):
                    if pool.registry.get_address(registration.address.node_id) is None:
                        pool.registry.register_aggregator(registration)
                if urls := {item.node_id: item.url for item in pool.registry.list_addresses()}:
                    probe = await self._run_probe(ProbeRequest(urls, 0, timeout_seconds), {}, {})
                    # Padding costs a round trip, so only a silence despite healthy links gets it.
                    if probe.healthy_links and time.monotonic() > pool.answered_at + timeout_seconds:
                        request = ProbeRequest(urls, 0, _PADDED_PROBE_TIMEOUT_SECONDS, is_padded=True)
                        await self._run_probe(request, {}, {})

    async def _watch_replication(self) -> None:
        """While followers copy a commit's blobs, no seal request would reveal a slow link of the leader."""
        pool, loop = self._pool, asyncio.get_running_loop()
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            start_time, members = self._leadership.replicating_since, pool.live
            max_seconds = _SLOW_REPLICATION_TIMEOUTS * pool.timeout_seconds
            if members and start_time is not None and loop.time() > start_time + max_seconds:
                size_bytes = int(self._compute_seal_sample_size(members) / len(members))
                await self._run_probe(
                    ProbeRequest(_get_urls(members), size_bytes, pool.timeout_seconds), {}, {}
                )
                await asyncio.sleep(max_seconds)

    async def _readmit_aggregators(self) -> None:
        pool = self._pool
        while True:
            await asyncio.sleep(_POLL_SECONDS / 2)
            for node_id in list(pool.evictions):
                if (aggregator := pool.connected.get(node_id)) is None:
                    continue
                if not pool.live.keys() - pool.draining_or_full_ids:
                    pool.readmit_aggregator(node_id)
                elif aggregator.answered_at > self._readmissions[node_id][0]:
                    if await self._are_links_working(node_id, aggregator):
                        pool.readmit_aggregator(node_id)
                    else:
                        self._schedule_readmission(node_id)

    async def _are_links_working(self, node_id: str, aggregator: LiveAggregator) -> bool:
        members, timeout_seconds = {**self._pool.live, node_id: aggregator}, self._pool.timeout_seconds
        probe = await self._probe_aggregators(members, [node_id])
        if any(node_id in link for link in probe.failed_links):
            return False
        if not self._key_holders.is_configured:
            return True
        request = ProbeRequest(None, 0, timeout_seconds)
        probe = await self._prober.probe_links(request, dict.fromkeys(members, request), _get_urls(members))
        leader_id = await self._key_holders.find_leader_id(timeout_seconds / 4)
        return leader_id is None or (node_id, leader_id) not in probe.find_faulty_links(leader_id)

    async def _probe_aggregators(
        self,
        members: Mapping[str, LiveAggregator],
        subject_ids: Collection[str],
        unheard: Collection[AggregatorAddress] = (),
    ) -> Probe:
        """Measure the links of `members` and `unheard` that have one of `subject_ids` at an end."""
        statuses, addresses = [member.status for member in members.values()], _get_addresses(members, unheard)
        urls = {node_id: address.url for node_id, address in addresses.items()}
        spool_bytes = max(
            sum(job.spool_bytes for job in self._list_timed_jobs(item)) for item in members.values()
        )
        upload_bytes = min(_UPLOAD_SHARE * spool_bytes, MAX_UPLOAD_SAMPLE_BYTES)
        size_bytes = int(max(self._compute_seal_sample_size(members), upload_bytes) / len(urls))
        # The eviction of a busy aggregator would overload the others, so it gets twice the time.
        is_busy = any(item.busy_share >= BUSY_SHARE_RANGE[0] for item in statuses)
        sites = {LEADER_ID: self._site} | {key: address.site for key, address in addresses.items()}

        def create_request(source_id: str) -> ProbeRequest:
            target_ids = (urls.keys() if source_id in subject_ids else set(subject_ids)) - {source_id}
            target_urls = {node_id: urls[node_id] for node_id in sorted(target_ids)}
            remote_sizes = divide_remote_sample(sites, source_id, self._compute_seal_sample_size(members))
            remote_sizes = {node_id: min(size, size_bytes) for node_id, size in remote_sizes.items()}
            return ProbeRequest(
                target_urls, size_bytes, self._pool.timeout_seconds * (1 + is_busy), remote_sizes
            )

        requests = {node_id: create_request(node_id) for node_id in urls}
        # One failed link to an evicted aggregator says nothing about the leader.
        run_probe = self._run_probe if len(subject_ids) == len(urls) else self._prober.probe_links
        return await run_probe(create_request(LEADER_ID), requests, urls)

    async def _probe_key_holders(self, members: Mapping[str, LiveAggregator], timeout_seconds: float) -> None:
        own_request = ProbeRequest(None, int(self._compute_seal_sample_size(members)), timeout_seconds)
        requests = {
            node_id: ProbeRequest(None, _CHECK_SAMPLE_BYTES_PER_UPDATE * member.update_count, timeout_seconds)
            for node_id, member in members.items()
        }
        reports, probe = await asyncio.gather(
            self._key_holders.get_reports(timeout_seconds),
            self._run_probe(own_request, requests, _get_urls(members)),
        )
        leaderless_ids = {
            item.replica.node_id for item in reports if item.replica and not item.replica.leader_id
        }
        if (leader_id := select_leader_id(reports)) is None:
            await self._resign_if_in_minority(own_request, probe)
        elif follower_id := probe.find_better_replica(leader_id, leaderless_ids):
            await self._key_holders.request_handover(leader_id, follower_id, timeout_seconds)
        else:
            self._evict_aggregators(probe.find_faulty_links(leader_id), members)

    async def _resign_if_in_minority(self, own_request: ProbeRequest, probe: Probe) -> None:
        """Hand over to a follower that reaches a majority of the key holders, if this node does not."""
        holder_count = len(self._key_holders.urls)
        majority_count = holder_count // 2 + 1
        failed_count = sum(source_id == LEADER_ID for source_id, _ in probe.failed_links)
        if holder_count - failed_count < majority_count and (
            follower := await self._prober.find_better_follower(own_request, probe, majority_count)
        ):
            follower_id, follower_seconds = follower
            message = f"it reached no majority of the key holders, unlike {follower_id}"
            cause = Resignation("no_key_holder_reachable", message)
            timeout_seconds = self._leadership.extend_link_timeout(
                cause.code, own_request.timeout_seconds, _CONGESTED_LEADER_SLOWDOWN * follower_seconds
            )
            # Key holders that have returned since this node's probe may have no leader yet.
            reports = await self._key_holders.get_reports(timeout_seconds)
            if select_leader_id(reports) is None and sum(bool(x.replica) for x in reports) < majority_count:
                await self._leadership.resign(cause, follower_id)

    async def _run_probe(
        self, own_request: ProbeRequest, requests: Mapping[str, ProbeRequest], urls: Mapping[str, str]
    ) -> Probe:
        """Resign if the leader is at fault. No other node is at fault for a probe that the leader failed."""
        probe = await self._prober.probe_links(own_request, requests, urls)
        if not probe.has_leader_failed():
            return probe
        if follower := await self._prober.find_better_follower(own_request, probe):
            follower_id, follower_seconds = follower
            cause = self._explain_resignation(own_request, follower_id)
            timeout_seconds = self._leadership.extend_link_timeout(
                cause.code, own_request.timeout_seconds, _CONGESTED_LEADER_SLOWDOWN * follower_seconds
            )
            # The peers may also have returned from an outage between the two probes.
            probe = await self._prober.probe_links(
                replace(own_request, timeout_seconds=timeout_seconds), {}, {}
            )
            if probe.has_leader_failed():
                await self._leadership.resign(cause, follower_id)
        else:
            # On a congested link, continuous probes would take the bandwidth of the seal.
            await asyncio.sleep(self._pool.latencies.compute_min_timeout())
        return Probe({}, own_request.timeout_seconds)

    def _list_timed_jobs(self, member: LiveAggregator) -> list[JobProgress]:
        """A probe must fit the stall timeout, so only the jobs that set it determine the probe's size."""
        return [job for job_id, job in member.status.jobs.items() if job_id in self._pool.timed_job_ids]

    def _compute_seal_sample_size(self, members: Mapping[str, LiveAggregator]) -> float:
        jobs = (job for member in members.values() for job in self._list_timed_jobs(member))
        return _SEAL_SHARE * max((item.sum_size_bytes for job in jobs for item in job.rounds), default=0)

    def _explain_resignation(self, own_request: ProbeRequest, follower_id: str) -> Resignation:
        is_key_holders = own_request.aggregator_urls is None
        if is_key_holders and self._key_holders.grant_refusal:
            return Resignation("grant_refused", f"the key holders refused its grant, unlike {follower_id}'s")
        group = "key holders" if is_key_holders else "aggregators"
        return Resignation(
            "no_key_holder_reachable" if is_key_holders else "no_aggregator_reachable",
            f"its links to all {group} were down or slow, unlike those of {follower_id}",
        )

    def _evict_aggregators(
        self,
        failed_links: Mapping[Link, str],
        members: Mapping[str, LiveAggregator],
        min_timeouts: int = 0,
        is_optional: bool = False,
        unheard: Collection[AggregatorAddress] = (),
    ) -> None:
        # A member that was lost meanwhile still counts, or one on a congested link would never be evicted.
        pool, addresses = self._pool, _get_addresses(members, unheard)
        update_counts = {
            key: members[key].update_count if key in members else 0
            for key in addresses
            if key not in pool.evictions
        }
        links = {
            link: error for link, error in failed_links.items() if pool.evictions.keys().isdisjoint(link)
        }
        evictions = list(choose_evictions(links, update_counts, pool.draining_or_full_ids).items())
        max_count = count_optional_evictions(len(update_counts), len(pool.evictions)) if is_optional else None
        for node_id, reason in evictions[:max_count]:
            self._schedule_readmission(node_id, min_timeouts)
            pool.evict_aggregator(addresses[node_id], reason)
            # What failed during the probe had the cause that is now removed.
            self._is_probe_requested, self._seal_failures = False, {}

    def _schedule_readmission(self, node_id: str, min_timeouts: int = 0) -> None:
        now, timeout_seconds = time.monotonic(), self._pool.timeout_seconds
        previous_time, timeouts = self._readmissions.get(node_id, (now, 0))
        if now > previous_time + _MAX_READMISSION_TIMEOUTS * timeout_seconds:
            timeouts = 0
        timeouts = min(max(timeouts, min_timeouts), _MAX_READMISSION_TIMEOUTS)
        self._readmissions[node_id] = now + timeouts * timeout_seconds, 2 * timeouts + 1


def _get_urls(members: Mapping[str, LiveAggregator]) -> dict[str, str]:
    return {node_id: member.address.url for node_id, member in members.items()}


def _get_addresses(
    members: Mapping[str, LiveAggregator], unheard: Collection[AggregatorAddress]
) -> dict[str, AggregatorAddress]:
    return {key: member.address for key, member in members.items()} | {item.node_id: item for item in unheard}


def _find_lagging_rounds(aggregators: Mapping[str, LiveAggregator]) -> set[tuple[str, _RoundKey]]:
    """Return (node id, round) where most uploads are still arriving, while another node has nearly all."""
    lagging, finished_rounds = set(), set()
    for node_id, aggregator in aggregators.items():
        rounds = zip(aggregator.status.rounds, aggregator.arrivals.items(), strict=True)
        for progress, (round_key, client_ids) in rounds:
            delivered_count = len(client_ids)
            if progress.active_upload_count > delivered_count:
                lagging.add((node_id, round_key))
            elif delivered_count > 3 * progress.active_upload_count:
                finished_rounds.add(round_key)
    return {entry for entry in lagging if entry[1] in finished_rounds}
