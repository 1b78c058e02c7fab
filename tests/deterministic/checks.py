"""The promises, checked on what clients and operators receive and on what the disks hold."""

import asyncio
import contextlib
import gzip
import itertools
import json
import zlib
from collections import defaultdict

import numpy as np
from aiohttp import web

from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.client import events
from fedlap.client.compute.payload import encode_payload
from fedlap.codec.master import create_first_master
from fedlap.codec.ring import get_word_dtype
from fedlap.codec.stripes import get_block_values
from fedlap.key_holder.state import decode_state
from fedlap.protocol import key_holder_messages as key_holder_api
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.node_messages import EXCHANGE_PATH
from fedlap.protocol.operator_messages import JOB_ACTION_PATH, JOB_PATH
from fedlap.protocol.seal_messages import FREEZE_PATH
from fedlap.transport.access import protect_route
from fedlap.transport.server import read_message
from tests.deterministic.clients import UPDATE_RMS, create_update
from tests.deterministic.environment import replace_everywhere
from tests.deterministic.hosts import get_current_host

# The largest error in one client's part of a version, relative to a whole part.
_PART_TOLERANCE = 0.2


def _decode_body(response):
    return json.loads(
        gzip.decompress(response.body) if "Content-Encoding" in response.headers else response.body
    )


class Checker:
    def __init__(self, cluster):
        self.violations = []
        """(promise, message)"""
        self.announcements = {}
        """By (job, version): the digest, and the time at which a client first received it."""
        self.damaged_hosts = set()
        """Replicas whose disk was replaced, until they have recovered."""
        self.releases = {}
        self._updates_by_envelope = {}
        """By (descriptor, round): the contributions of the release."""
        self.offered_updates = defaultdict(dict)
        """By round: the updates that aggregators have reported to a seal."""
        self.descriptor_digest = None
        self.payloads = {}
        """By digest: the updates that clients have encoded."""
        self.positions = []
        """Of the replies that clients have received."""
        self._ended_job_ids = set()
        """The jobs that a coordinator has reported as finished or cancelled."""
        self._ended_predecessor_ids = {}
        """By job: _ended_job_ids at its submission."""
        self._completed_job_ids = defaultdict(set)
        """By client."""
        self._cluster = cluster
        self._manifests = {}
        self._blobs = {}
        self._client_versions = {}
        self._mask_sums = {}
        self._outcomes = []
        self._draw_secrets = {}
        self._entries, self._job_clients = defaultdict(dict), {}
        """By (aggregator, epoch) and job."""

    def report(self, promise, message):
        self.violations.append((promise, f"at {asyncio.get_running_loop().time():.3f} s: {message}"))

    def get_announced_version(self, job_id="job"):
        return max((version for job, version in self.announcements if job == job_id), default=-1)

    def list_commit_gaps(self, start_time):
        """Return the seconds between successive announcements, for those after `start_time`."""
        times = [time for _, time in self.announcements.values()]
        return [after - before for before, after in itertools.pairwise(times) if after > start_time]

    def get_contributors(self, version, job_id="job"):
        manifest = self._manifests[self.announcements[job_id, version][0]]
        return json.loads(zlib.decompress(self._blobs[manifest["change"]["contributors"]]))

    def observe_step(self, host, step):
        """Copy each version when its leader stores it, before garbage collection takes its master copy."""
        if step == "key_holder.release_recorded":
            self._copy_draw_secrets(host)
        if step == "commit.locally_durable" and host.name.startswith("coordinator"):
            self._copy_blobs(host)

    def _copy_blobs(self, host):
        blob_directory = self._cluster.get_data_directory(host) / "blobs"
        digests = list(self._list_recorded_blobs(host) - self._blobs.keys())
        for digest in digests:
            with contextlib.suppress(FileNotFoundError):
                self._blobs[digest] = data = (blob_directory / digest).read_bytes()
                if data.startswith(b"{") and b'"parent"' in data:
                    self._manifests[digest] = manifest = json.loads(data)
                    # The last version's record no longer references its master copy.
                    digests += [manifest["change"]["master"]] if manifest["version"] else []

    def _copy_draw_secrets(self, host):
        for job_id, job in decode_state(self._cluster.replicas[host].get_payload()).jobs.items():
            self._draw_secrets[job_id] = self._draw_secrets.get(job_id, {}) | job.draw_secrets

    def observe_client_event(self, client_id, event):
        if self.violations:
            return
        match event:
            case events.UploadEnded(update=update, reply=reply) if reply is not None:
                if reply.status in ("counted", "stale", "round_closed"):
                    self._outcomes.append((update, reply.status))
            case events.CheckInAnswered(reply=reply):
                self.positions.append(reply.position)
            case events.JobOpened():
                previous_id, _ = self._client_versions.get(client_id, (event.job_id, -1))
                if previous_id != event.job_id and not self._may_open_job(
                    client_id, previous_id, event.job_id
                ):
                    self.report("P3", f"{client_id} went back from job {previous_id} to {event.job_id}")
                self._client_versions[client_id] = event.job_id, event.manifest_version
            case events.JobCompleted():
                self._completed_job_ids[client_id].add(event.job_id)
            case events.ManifestVerified(manifest=manifest):
                job_id, version = self._client_versions.get(client_id, (None, -1))
                if (manifest.job_id, manifest.version) != (job_id, version + 1):
                    self.report(
                        "P3", f"{client_id} got {manifest.job_id}@{manifest.version} after {job_id}@{version}"
                    )
                    return
                self._client_versions[client_id] = manifest.job_id, manifest.version
                self.check_announcement(manifest.job_id, manifest.version, event.digest)
            case events.BlockCorrected():
                digest, _ = self.announcements[self._client_versions[client_id][0], event.version]
                if event.checksum != self._manifests[digest]["blocks"][event.block]:
                    self.report(
                        "P3", f"block {event.block} of {client_id} differs from version {event.version}"
                    )

    def record_submission(self, job_id):
        self._ended_predecessor_ids[job_id] = set(self._ended_job_ids)

    def _may_open_job(self, client_id, previous_id, job_id):
        """No client returns to a job that it has completed, or that ended before previous_id existed."""
        if job_id in self._completed_job_ids[client_id] | self._ended_predecessor_ids.get(previous_id, set()):
            return False
        job_ids = self._cluster.job_ids
        return (
            job_ids.index(job_id) > job_ids.index(previous_id) or job_id in self._cluster.concurrent_job_ids
        )

    def check_announcement(self, job_id, version, digest):
        if (job_id, version) in self.announcements:
            if digest != self.announcements[job_id, version][0]:
                self.report("P1", f"{job_id}@{version} was announced with two contents")
            return
        self.announcements[job_id, version] = digest, asyncio.get_running_loop().time()
        hosts = self._cluster.list_hosts("coordinator")
        # A leader that resigns during a write reaches no step, but its successor can commit that record.
        for host in hosts if digest not in self._manifests else ():
            self._copy_blobs(host)
        holders = [
            host for host in hosts if host in self.damaged_hosts or digest in self._list_recorded_blobs(host)
        ]
        if len(holders) <= len(hosts) // 2:
            self.report("P1", f"{job_id}@{version} was announced while only {holders} held it")
        elif version == 0:
            self.descriptor_digest = self._manifests[digest]["parent"]
        else:
            self._check_contributors(job_id, version)

    def check_status(self, status, min_version):
        """`min_version` was announced before the operator asked for `status`."""
        if status.latest_version < min_version:
            self.report("current reads", f"status shows version {status.latest_version} after {min_version}")
        for version, digest in enumerate(status.manifest_digests):
            if self.announcements.get((status.job_id, version), (digest,))[0] != digest:
                self.report("P1", f"the operator sees another content of {status.job_id}@{version}")

    def check_final_status(self, status):
        self.check_status(status, status.spec.rounds)
        if status.phase != "finished":
            self.report("progress", f"the job is {status.phase} after its last version")
        for update, outcome in (
            item
            for item in self._outcomes
            if item[0].job_id == status.job_id or item[0].job_id not in self._cluster.concurrent_job_ids
        ):
            contributions = self.get_contributors(update.round, update.job_id)["contributions"]
            if (outcome == "counted") != any(
                item["digest"] == update.payload.digest for item in contributions
            ):
                self.report("P2", f"an update of round {update.round} was wrongly answered with {outcome}")

    def list_incomplete_replicas(self):
        """Return the coordinators that lack an intact copy of a blob from which a version is rebuilt."""
        digests = set()
        for digest, _ in self.announcements.values():
            manifest = self._manifests[digest]
            change = manifest["change"]
            digests |= {
                digest,
                *((change["patch"], change["contributors"]) if change else manifest["blocks"]),
            }

        def is_intact(path):
            return path.exists() and path.read_bytes() == self._blobs[path.name]

        return [
            host
            for host in self._cluster.list_hosts("coordinator")
            if not all(
                is_intact(self._cluster.get_data_directory(host) / "blobs" / digest) for digest in digests
            )
        ]

    def _list_recorded_blobs(self, host):
        """Return the blobs that the record names, directly or through its index blobs."""
        directory, blobs = self._cluster.get_data_directory(host), set()
        paths = [directory / "record.json"]
        while paths:
            with contextlib.suppress(FileNotFoundError):
                document = json.loads(paths.pop().read_bytes())
                blobs.update(document.get("blobs", ()))
                paths += (directory / "blobs" / digest for digest in document.get("indexes", ()))
        return blobs

    def _check_contributors(self, job_id, version):
        contributors = self.get_contributors(version, job_id)
        contributions = contributors["contributions"]
        if contributors["base"] != self.announcements[job_id, max(version - 2, 0)][0]:
            self.report("P4", f"version {version} counts updates of another base than version {version - 2}")
        job = self.get_descriptor(self._manifests[self.announcements[job_id, 0][0]]["parent"])
        if len({item["client_id"] for item in contributions}) < max(len(contributions), job.min_updates):
            self.report("P2", f"version {version} counts a client twice, or fewer than {job.min_updates}")
        errors = self._measure_part_errors(job, version, contributions)
        if np.abs(errors).max() > _PART_TOLERANCE:
            self.report("P2", f"the clients' parts of version {version} are wrong by {errors.round(2)}")

    def _measure_part_errors(self, job, version, contributions):
        """Subtract the noise and the listed updates from a version's change, and project the rest."""
        trained, masking = get_block_values(job, job.get_block(version)), job.masking
        change = self._read_master(job, version) - self._read_master(job, version, is_previous=True)
        rest = trained.arrange_for_upload(change / job.server_learning_rate, trained.stripe_count)
        updates = {
            f"client-{index}": trained.arrange_for_upload(
                trained.gather(create_update(index, trained.parameter_count)), trained.stripe_count
            )
            for index in range(self._cluster.settings.client_count)
        }
        released_count = self._count_released_words(job, version, contributions)
        sums, counts, unit = np.zeros(rest.size), np.zeros(rest.size), 1.0
        for item in contributions:
            stop = min(trained.count_words(item.get("stripe_count", trained.stripe_count)), released_count)
            sums[:stop] += item.get("norm_factor", 2**16) / 2**16 * updates[item["client_id"]][:stop]
            counts[:stop] += 1
        if job.guarantee is not None:
            # Every update is scaled to its stated norm, and the divisor is fixed.
            counts[:] = job.spec.clients_per_round * job.guarantee.mean_norm
            unit = masking.clip_level * masking.scale / UPDATE_RMS
            secret, stop = self._draw_secrets[job.job_id], FIRST_VALUE_SUM + rest.size
            sums += generate_noise(job, secret, version, FIRST_VALUE_SUM, stop) * masking.scale / unit
        rest = rest * np.where(counts, counts, 1) / unit - sums
        return np.array([update @ rest / (update @ update) for update in updates.values()])

    def _count_released_words(self, job, round_number, contributions):
        """Return the number of leading values that at least min_sum_size of `contributions` hold."""
        trained = get_block_values(job, job.get_block(round_number))
        stripe_counts = sorted(item.get("stripe_count", trained.stripe_count) for item in contributions)
        min_sum_size = self._cluster.settings.policy.min_sum_size
        return trained.count_words([0, *stripe_counts][-min(min_sum_size, len(stripe_counts) + 1)])

    def get_descriptor(self, digest):
        return decode_message(self._blobs[digest], JobDescriptor)

    def _read_master(self, job, version, *, is_previous=False):
        """Return the master copy of the block that `version` changes, after or before that change."""
        manifests = [self._manifests[self.announcements[job.job_id, each][0]] for each in range(version + 1)]
        block = manifests[version]["change"]["block"]
        digest = initial_digest = manifests[0]["blocks"][block]
        for manifest in manifests[1 : version + 1 - is_previous]:
            digest = manifest["change"]["master"] if manifest["change"]["block"] == block else digest
        if digest != initial_digest:
            return np.frombuffer(self._blobs[digest], np.float32)
        bits = get_block_values(job, block).gather(np.frombuffer(self._blobs[digest], np.uint16))
        return create_first_master(job, block, digest, 0, bits)

    @contextlib.contextmanager
    def observe_replies(self):
        """See each reply as it leaves its server, also one that the network or a deposed leader drops."""
        messages = {}

        async def read_and_keep(request, *arguments, **options):
            messages[id(request)] = message = await read_message(request, *arguments, **options)
            return message

        async def encode_and_keep(*arguments):
            payload = await encode_payload(*arguments)
            self.payloads[payload.digest] = payload.data
            return payload

        def observe_route(route, *arguments, **options):
            async def handle_request(request):
                try:
                    response = await route.handler(request)
                finally:
                    message = messages.pop(id(request), None)
                self._observe_reply(route.path, message, response)
                return response

            observed_route = web.RouteDef(route.method, route.path, handle_request, route.kwargs)
            return protect_route(observed_route, *arguments, **options)

        with (
            replace_everywhere(read_message, read_and_keep),
            replace_everywhere(encode_payload, encode_and_keep),
            replace_everywhere(protect_route, observe_route),
        ):
            yield

    def _observe_reply(self, path, message, response):
        if path == FREEZE_PATH:
            for update in _decode_body(response)["contributions"]:
                self.offered_updates[message.round][update["client_id"]] = update
                self._updates_by_envelope[update["envelope_digest"]] = update
        elif path in (JOB_PATH, JOB_ACTION_PATH):
            if (status := _decode_body(response))["phase"] in ("finished", "cancelled"):
                self._ended_job_ids.add(status["job_id"])
        elif path == EXCHANGE_PATH:
            self._check_invitations(message)
        elif path == key_holder_api.RELEASE_PATH:
            release = (
                json.loads(response.body) if response.body else self._expand_selection(message.selection)
            )
            self._check_release(message.round, release)
        elif path == key_holder_api.RECORDED_RELEASE_PATH:
            if release := json.loads(response.body).get("release"):
                self._check_release(message, release)
        elif path == key_holder_api.MASK_SUM_PATH:
            body = bytes(getattr(response.body, "_value", response.body))
            if message.round not in self.releases:
                self.report("P5", f"masks of round {message.round.round} were summed without a release")
            else:
                self._check_sum_sizes(message, body)
            if self._mask_sums.setdefault(message, body) != body:
                self.report("P5", f"round {message.round.round} has two different sums of masks")

    def _check_invitations(self, request):
        """An earlier entry may still list an unassigned client that has left. The later entry wins."""
        entries, announcement = (
            self._entries[get_current_host(), request.epoch],
            request.check_ins.announcement,
        )
        for job_id in entries.keys() - request.record.view.jobs.keys() if request.record else ():
            del entries[job_id]
        for job_id, job in announcement.jobs.items() if announcement else ():
            base = self._job_clients.get((request.epoch, job_id, job.base_number), JobClients())
            self._job_clients[request.epoch, job_id, job.number] = clients = base.apply_entry(job)
            entries[job_id] = job.number, clients if job.state == "running" else JobClients()
        latest_number, client_ids = max((number for number, _ in entries.values()), default=0), []
        for number, clients in entries.values():
            client_ids += set().union(*clients.member_ids.values()) - clients.uninvited_ids
            client_ids += clients.unassigned_ids if number == latest_number else ()
        if len(set(client_ids)) < len(client_ids):
            self.report("one job", f"a client is invited to two jobs: {sorted(client_ids)}")

    def _check_sum_sizes(self, request, body):
        """The masks of a stripe with too few updates must stay secret: its words hold only the noise."""
        job, number = self.get_descriptor(request.round.descriptor_digest), request.round.round
        released_count = self._count_released_words(job, number, self.releases[request.round])
        if (start := max(FIRST_VALUE_SUM + released_count, request.start)) < request.stop:
            self._cluster.event_counts["withheld_stripe"] += 1
            # The leader that recorded the release may have stopped before its step.
            self._copy_draw_secrets(get_current_host())
            noise = generate_noise(job, self._draw_secrets[job.job_id], number, start, request.stop)
            words = np.frombuffer(body, get_word_dtype(job.masking.ring_bits))[start - request.start :]
            if ((words + noise) % 2**job.masking.ring_bits).any():
                self.report("P5", f"a stripe of round {number} was unmasked for too few updates")

    def _expand_selection(self, selection):
        updates = {
            key_holder_api.compute_selection_tag(selection.terms_digest, digest): update
            for digest, update in self._updates_by_envelope.items()
        }
        tags, size = selection.tags, key_holder_api.SELECTION_TAG_SIZE_BYTES
        return {"contributions": [updates[tags[start : start + size]] for start in range(0, len(tags), size)]}

    def _check_release(self, reference, release):
        contributions = sorted(release["contributions"], key=lambda item: item["client_id"])
        if self.releases.setdefault(reference, contributions) != contributions:
            self.report("P5", f"round {reference.round} was released with two selections")
        if len({item["client_id"] for item in contributions}) < self._cluster.settings.policy.min_sum_size:
            self.report("P5", f"round {reference.round} was released with {len(contributions)} update")
