"""A client on raw HTTP that duplicates, delays, interrupts, corrupts and replays its uploads."""

import json
import math
import random
import threading
import time
import traceback
from pathlib import Path

import numpy as np

from benchmarks.promise_check.formats import create_update, hash_bytes
from benchmarks.promise_check.http_requests import Requester
from benchmarks.promise_check.records import Recorder

_BEHAVIOURS = ("plain", "duplicate", "two_payloads", "interrupt", "unread_reply", "delay", "invalid", "skip")
_EXTREME_SECONDS = (5e-324, 1e-9, 1e7)


class RawClient:
    def __init__(self, profile_path: Path, record_directory: Path, has_extreme_reports: bool) -> None:
        self._requester = Requester(profile_path)
        self._recorder = Recorder(record_directory, profile_path.stem)
        self._has_extreme_reports = has_extreme_reports
        self._random = random.Random()
        self._manifests: list[dict] = []
        self._descriptor: dict | None = None
        self._aggregator_urls: list[str] = []
        self._updates: list[dict] = []
        self._rounds: set[int] = set()

    def start_threads(self) -> None:
        self._recorder.write_record("opened", version=-1, installed=-1)
        self._start_thread(self._follow_job)
        self._start_thread(self._replay_requests)

    def _start_thread(self, function, *arguments) -> None:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                self._recorder.write_record("failure", detail=traceback.format_exc())

        threading.Thread(target=run_function, daemon=True).start()

    def _follow_job(self) -> None:
        """Accept the reply of any coordinator, a deposed leader's too."""
        url, reply = "", {}
        while not reply.get("job", {}).get("is_finished"):
            if not url or self._random.random() < 0.1:
                url = self._random.choice(self._requester.coordinator_urls)
            request = json.dumps(self._create_check_in(reply))
            status, body = self._requester.send_request("POST", url + "/v1/check-in", request)
            if status != 200:
                is_refusal_expected = status in (0, 503) or (status == 400 and self._has_extreme_reports)
                if not is_refusal_expected:
                    self._recorder.write_record("failure", detail=f"check-in: {status} {body[:200]!r}")
                url = json.loads(body).get("leader_url") if status == 503 else ""
                time.sleep(0.1)
                continue
            reply = json.loads(body)
            self._aggregator_urls = [
                aggregator["url"] for aggregator in reply.get("aggregators", ())
            ] or self._aggregator_urls
            if "job" in reply:
                self._apply_reply(reply)
            time.sleep(min(reply.get("retry_after_seconds", 0.0), 1.0))

    def _create_check_in(self, reply: dict) -> dict:
        request = {
            "job_id": self._manifests[0]["job_id"] if self._manifests else None,
            "manifest_version": len(self._manifests) - 1,
            "pending_bytes": 0,
            "is_invited": True,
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
                "losses": [{"round": last_round, "train_loss": 1e308, "is_diverged": True}],
            }
        return request

    def _apply_reply(self, reply: dict) -> None:
        job = reply["job"]
        self._recorder.write_record(
            "announcement", version=job["latest_version"], digest=job["latest_digest"]
        )
        for text in job.get("manifests", ()):
            self._manifests.append(manifest := json.loads(text))
            self._recorder.write_record(
                "manifest", version=manifest["version"], digest=hash_bytes(text.encode())
            )
        if self._descriptor is None:
            status, body = self._download_path(f"/v1/blobs/{job['descriptor_digest']}")
            self._descriptor = json.loads(body) if status == 200 else None
        for assignment in reply.get("assignments", ()):
            if self._descriptor and assignment["round"] not in self._rounds:
                self._rounds.add(assignment["round"])
                self._start_thread(self._deliver_round, assignment)

    def _download_path(self, path: str) -> tuple[int, bytes]:
        if not self._aggregator_urls:
            return 0, b""
        return self._requester.send_request("GET", self._random.choice(self._aggregator_urls) + path)

    def _create_update(self, assignment: dict, **overrides) -> dict:
        settings = {
            "count": self._descriptor["layout"]["blocks"][assignment["block"]]["parameter_count"],
            "bits": self._random.choice((2, 4, 8, 16)),
            "base_digest": assignment["base_digest"],
            "weight": self._random.randint(1, self._descriptor["max_update_weight"]),
            "magnitude": self._descriptor["max_update_rms"] / 2,
        }
        data = create_update(np.random.default_rng(), **settings | overrides)
        update = {
            "client": self._recorder.source,
            "round": assignment["round"],
            "ticket": assignment["ticket"],
            "digest": hash_bytes(data),
            "data": data,
        }
        self._recorder.write_record("update", **update)
        self._updates.append(update)
        return update

    def _send_update(self, update: dict, extent=slice(0, None), url=None, is_reply_read=True) -> dict:
        url = url or self._random.choice(self._aggregator_urls)
        return self._requester.send_upload(self._recorder, url, update, extent, is_reply_read)

    def _deliver_round(self, assignment: dict) -> None:
        behaviour = self._random.choice(_BEHAVIOURS)
        if behaviour == "skip":
            return
        if behaviour == "invalid":
            # The newest manifest's parent is a real digest, and is the round's base only by chance.
            defects = ({"base_digest": self._manifests[-1]["parent"]}, {"weight": 2**40}, {"weight": -1})
            defect = self._random.choice((*defects, {"magnitude": math.nan}, {"magnitude": 10.0}))
            self._send_update(self._create_update(assignment, **defect))
        time.sleep(self._random.uniform(0, 2.0 if behaviour == "delay" else 0.1))
        update = self._create_update(assignment)
        if behaviour in ("duplicate", "two_payloads"):
            for url in self._aggregator_urls:
                payload = update if behaviour == "duplicate" else self._create_update(assignment)
                self._start_thread(self._send_update, payload, slice(0, None), url)
        elif behaviour == "interrupt":
            url = self._random.choice(self._aggregator_urls)
            self._send_update(update, slice(0, self._random.randrange(len(update["data"]))), url, False)
            offset = self._send_update(update, None, url).get("offset", 0)
            self._send_update(update, slice(offset, None), url)
        else:
            self._send_update(update, is_reply_read=behaviour != "unread_reply")

    def _replay_requests(self) -> None:
        """Send recent and old updates again at any time, and download old revisions and private blobs."""
        while True:
            time.sleep(self._random.expovariate(5))
            if not self._updates:
                continue
            recent_updates = self._updates[-self._random.choice((2, 4, 1000)) :]
            self._start_thread(self._send_update, self._random.choice(recent_updates))
            if self._random.random() < 0.1:
                self._start_thread(self._download_version, self._random.choice(self._manifests))

    def _download_version(self, manifest: dict) -> None:
        digest = self._random.choice(manifest["blocks"])
        status, body = self._download_path(f"/v1/revisions/{digest}/raw")
        if status == 200:
            self._recorder.write_record("revision", expected_digest=digest, digest=hash_bytes(body))
        if manifest["change"]:
            digest = manifest["change"][self._random.choice(("master", "contributors"))]
            if status := self._download_path(f"/v1/blobs/{digest}")[0]:
                self._recorder.write_record("private_download", digest=digest, status=status)
