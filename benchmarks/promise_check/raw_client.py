"""A client on raw HTTP that duplicates, delays, interrupts, corrupts and replays its uploads."""

import asyncio
import json
import math
import random
import secrets
import threading
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.promise_check.enrolment import BOOTSTRAP_FILE_NAME, LIFETIME_SECONDS, enrol_device
from benchmarks.promise_check.http_requests import CheckError, Requester, Upload, record_errors
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client.compute.payload import MemoryPayload
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.statistics import ClientStatistics
from fedlap.simulation.audit.sampling import get_upload_order
from fedlap.simulation.fleet import misbehaviour
from fedlap.simulation.fleet.evidence import PayloadArchive, describe_update
from fedlap.simulation.history import JobOpened, ManifestAccepted, PresenceChanged
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.scenario import SYNTHETIC_UPDATE_RMS
from fedlap.transport.config import load_access_profile

_BEHAVIOURS = ("honest", "duplicate", "two_payloads", "interrupt", "unread_reply", "delay", "invalid", "skip")
_EXTREME_SECONDS = (5e-324, 1e-9, 1e7)
# A replaced client can rejoin the cohort between two requests, so a contradiction must repeat.
_CONTRADICTION_COUNT = 3


class _Task(NamedTuple):
    assignment: dict
    descriptor: JobDescriptor
    scheme: MaskedScheme


class RawClient:
    def __init__(self, profile_path: Path, record_directory: Path, has_extreme_reports: bool) -> None:
        self._requester = Requester(profile_path)
        self._credential = load_access_profile(profile_path).privacy.credential
        self._issued_credential = (self._credential, 0.0)
        """The latest one from the issuer, and the time of its request."""
        self._expiry_times: dict[str, float] = {}
        """Of an update's credential, by the update's digest."""
        self._cluster_directory, self._record_directory = profile_path.parent, record_directory
        self._writer = HistoryWriter(record_directory, "raw")
        self._archive = PayloadArchive(record_directory)
        self._has_extreme_reports = has_extreme_reports
        self._random = random.Random()
        self._job_id: str | None = None
        self._is_finished = False
        self._position = (0, 0)
        self._manifests: list[dict] = []
        self._descriptor: JobDescriptor | None = None
        self._aggregator_urls: list[str] = []
        self._updates: list[Upload] = []
        self._rounds: set[int] = set()

    def start_threads(self) -> None:
        # It keeps no privacy ledger, like a client with a new disk, so only the key holders limit it.
        client_id = self._requester.client_id
        self._writer.flush_records(
            PresenceChanged(time.time(), client_id, True, "fault", is_disk_replaced=True)
        )
        self._start_thread(self._follow_job)
        self._start_thread(self._replay_requests)
        if (self._cluster_directory / BOOTSTRAP_FILE_NAME).exists():
            self._start_thread(asyncio.run, self._renew_credential())

    async def _renew_credential(self) -> None:
        """No renewal may give the client a new budget, or a second update in a round."""
        while True:
            start_time, client_id = time.time(), self._requester.client_id
            if profile := await enrol_device(self._cluster_directory, self._record_directory, client_id):
                self._issued_credential = profile.privacy.credential, start_time
            await asyncio.sleep(1.0)

    def _choose_credential(self) -> tuple[str, float]:
        """Return the enrolment's credential or a recent one of the issuer, and its earliest expiry."""
        credential, issue_time = self._issued_credential
        if time.time() < issue_time + LIFETIME_SECONDS / 4 and self._random.random() < 0.7:
            return credential, issue_time + LIFETIME_SECONDS - 1
        return self._credential, math.inf

    def _start_thread(self, function, *arguments) -> None:
        def run_function() -> None:
            with record_errors(self._record_directory):
                function(*arguments)

        threading.Thread(target=run_function, daemon=True).start()

    def _follow_job(self) -> None:
        """Accept the reply of any aggregator, also of one that is behind, unless it names an earlier job."""
        url, reply = "", {}
        while True:
            if not url or self._random.random() < 0.1:
                url = self._random.choice([*self._requester.coordinator_urls, *self._aggregator_urls])
            request = json.dumps(self._create_check_in(reply) | {"format_version": 7})
            status, body = self._requester.send_request("POST", url + "/v1/check-in", request)
            if status != 200:
                is_refusal_expected = status in (0, 503) or (status == 400 and self._has_extreme_reports)
                if not is_refusal_expected:
                    raise CheckError(f"check-in: {status} {body[:200]!r}")
                url = json.loads(body).get("leader_url") if status == 503 else ""
                time.sleep(0.1)
                continue
            reply = json.loads(body)
            self._aggregator_urls = [
                aggregator["url"] for aggregator in reply.get("aggregators", ())
            ] or self._aggregator_urls
            position = (reply["position"]["epoch"], reply["position"]["sequence"])
            if "job" in reply and (reply["job"]["job_id"] == self._job_id or position > self._position):
                self._apply_reply(reply)
            self._position = max(self._position, position)
            is_finished = reply.get("job", {}).get("is_finished")
            time.sleep(0.2 if is_finished else min(reply.get("retry_after_seconds", 0.0), 1.0))

    def _create_check_in(self, reply: dict) -> dict:
        request = {
            "job_id": self._job_id,
            "manifest_version": len(self._manifests) - 1,
            "pending_bytes": 0,
            # With True, a finished job stays in the replies for an hour, and no other job is offered.
            "is_invited": not self._is_finished,
            "state_tag": reply.get("state_tag", ""),
            "wait_seconds": 1.0,
        }
        if self._has_extreme_reports:
            last_round = max(self._rounds, default=1)
            request |= {
                "pace": {"round": last_round, "train_seconds": self._random.choice(_EXTREME_SECONDS)},
                "upload_bytes_per_second": self._random.choice((1, 1e12)),
                "download_bytes_per_second": self._random.choice((1, 1e12)),
                "contributed_rounds": self._random.choice((0, 2**53)),
            }
        return request

    def _apply_reply(self, reply: dict) -> None:
        job = reply["job"]
        self._is_finished = job.get("is_finished", False)
        if job["job_id"] != self._job_id:
            self._job_id, self._manifests, self._descriptor, self._rounds = job["job_id"], [], None, set()
            self._writer.flush_records(JobOpened(time.time(), self._requester.client_id, self._job_id))
        for text in job.get("manifests", ()):
            self._manifests.append(manifest := json.loads(text))
            digest = compute_digest(text.encode())
            self._writer.flush_records(
                ManifestAccepted(time.time(), self._requester.client_id, manifest["version"], digest)
            )
        if self._descriptor is None:
            status, body = self._download_path(f"/v1/blobs/{job['descriptor_digest']}")
            if status == 200:
                self._descriptor = decode_message(body, JobDescriptor)
                self._scheme = MaskedScheme(self._descriptor, job["descriptor_digest"])
        for assignment in reply.get("assignments", ()):
            if self._descriptor and assignment["round"] not in self._rounds:
                self._rounds.add(assignment["round"])
                self._start_thread(self._deliver_round, _Task(assignment, self._descriptor, self._scheme))

    def _download_path(self, path: str) -> tuple[int, bytes]:
        if not self._aggregator_urls:
            return 0, b""
        return self._requester.send_request("GET", self._random.choice(self._aggregator_urls) + path)

    def _create_update(self, task: _Task, is_defective: bool = False) -> Upload:
        assignment, job, scheme = task
        number, (credential, expiry_time) = assignment["round"], self._choose_credential()
        terms = UpdateTerms(round=number, base_digest=assignment["base_digest"])
        metadata = UpdateMetadata(
            terms=terms,
            width=self._random.choice(scheme.widths),
            step_count=(step_count := job.spec.local_steps - self._random.randrange(2)),
            allowed_step_count=step_count,
            weight=1,
            credential=credential,
            statistics=ClientStatistics(train_loss=1e308 if self._has_extreme_reports else 1.0),
        )
        order = get_upload_order(job.count_parameters(number), job.stripe_count)
        delta = np.random.default_rng().normal(0, SYNTHETIC_UPDATE_RMS, order.value_count).astype(np.float32)
        data = self._archive.encode_update(order, scheme, metadata, secrets.token_bytes(32), delta)
        payload = MemoryPayload(data, hash_update(data).digest)
        record = describe_update(
            self._requester.client_id, metadata, payload, self._archive.pop_encoding(payload)
        )
        if is_defective:
            defect = self._random.choice(misbehaviour.DEFECTS)
            defective = asyncio.run(misbehaviour.create_defective_payload(payload, defect))
            data = defective.prefix + data[len(defective.prefix) : defective.size_bytes]
            record = replace(record, digest=defective.digest, defect=defect)
        self._writer.flush_records(record)
        self._expiry_times[record.digest] = expiry_time
        self._updates.append(upload := Upload(number, assignment["ticket"], record.digest, bytes(data)))
        return upload

    def _send_update(self, update: Upload, extent=slice(0, None), url=None, is_reply_read=True) -> dict:
        """Raise CheckError if the aggregator refuses a ticket that its check-in replies assign."""
        url = url or self._random.choice(self._aggregator_urls)
        for _ in range(_CONTRADICTION_COUNT):
            reply = self._requester.send_upload(self._writer, url, update, extent, is_reply_read)
            if reply.get("status") != "replaced" or update.ticket not in self._list_tickets(url):
                return reply
        raise CheckError(f"{url} assigns the ticket {update.ticket}, and refuses it with 'not in the cohort'")

    def _list_tickets(self, url: str) -> list[str]:
        position = {"job_id": self._job_id, "manifest_version": len(self._manifests) - 1}
        request = json.dumps(position | {"pending_bytes": 0, "is_invited": True, "format_version": 7})
        status, body = self._requester.send_request("POST", url + "/v1/check-in", request)
        if status not in (0, 200, 503):
            raise CheckError(f"check-in: {status} {body[:200]!r}")
        return [item["ticket"] for item in json.loads(body).get("assignments", ())] if status == 200 else []

    def _deliver_round(self, task: _Task) -> None:
        behaviour = self._random.choice(_BEHAVIOURS)
        if behaviour == "skip":
            return
        if behaviour == "invalid":
            self._send_update(self._create_update(task, is_defective=True))
        time.sleep(self._random.uniform(0, 2.0 if behaviour == "delay" else 0.1))
        update = self._create_update(task)
        if behaviour in ("duplicate", "two_payloads"):
            for url in self._aggregator_urls:
                payload = update if behaviour == "duplicate" else self._create_update(task)
                self._start_thread(self._send_update, payload, slice(0, None), url)
        elif behaviour == "interrupt":
            url = self._random.choice(self._aggregator_urls)
            self._send_update(update, slice(0, self._random.randrange(len(update.data))), url, False)
            offset = self._send_update(update, None, url).get("offset", 0)
            self._send_update(update, slice(offset, None), url)
        else:
            reply = self._send_update(update, is_reply_read=behaviour != "unread_reply")
            # A credential whose update failed the norm check has no second try in that round.
            # RefusalChecker verifies each "budget" answer.
            expected_reasons = ("budget", "repeated") if behaviour == "invalid" else ("budget",)
            if time.time() > self._expiry_times[update.digest]:
                expected_reasons += ("envelope",)
            if reply.get("status") == "invalid" and reply["reason"] not in expected_reasons:
                raise CheckError(f"the valid update {update.digest} was answered {reply}")

    def _replay_requests(self) -> None:
        """Send recent and old updates again at any time, and download old revisions and private blobs."""
        while True:
            time.sleep(self._random.expovariate(5))
            if not self._updates:
                continue
            recent_updates = self._updates[-self._random.choice((2, 4, 1000)) :]
            self._start_thread(self._send_update, self._random.choice(recent_updates))
            if self._random.random() < 0.1 and (manifests := self._manifests):
                self._start_thread(self._download_version, self._random.choice(manifests))

    def _download_version(self, manifest: dict) -> None:
        digest = self._random.choice(manifest["blocks"])
        status, body = self._download_path(f"/v1/revisions/{digest}/raw")
        if status == 200 and compute_digest(body) != digest:
            raise CheckError(f"revision {digest} was served with other bytes")
        if manifest["change"]:
            digest = manifest["change"][self._random.choice(("master", "contributors"))]
            if 0 < self._download_path(f"/v1/blobs/{digest}")[0] < 400:
                raise CheckError(f"a client downloaded the private blob {digest}")
