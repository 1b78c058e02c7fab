"""Checks of what each client was told, installed and trained on."""

from collections import defaultdict
from collections.abc import Iterator

from benchmarks.promise_check.evidence import Evidence, get_update_key


def check_answers(evidence: Evidence) -> Iterator[str]:
    valid_rounds = {key[:2] for key in evidence.valid_keys}
    for answer in evidence.by_kind["answer"]:
        key, status = get_update_key(answer), answer["status"]
        description = f"the update of {key[0]} for round {key[1]} was answered {status}"
        if evidence.get_implied_version(answer) >= len(evidence.digests):
            yield f"P1: {description}, which implies a version that does not exist"
        if status in ("counted", "stale", "round_closed"):
            if (status == "counted") != (key in evidence.counted_keys):
                yield f"P2: {description}, against the contributor list"
        elif status == "invalid" and key in evidence.valid_keys:
            yield f"P2: {description}, but it is valid"
        elif status == "received" and key[:2] not in valid_rounds:
            yield f"P2: {description}, but it is invalid"


def check_staleness(evidence: Evidence) -> Iterator[str]:
    """An aggregator that has shown knowledge of a version judges every later request by it."""
    moments = [
        (answer[field], field, answer)
        for answer in evidence.by_kind["answer"]
        for field in ("sent_at", "time")
    ]
    known_versions: dict[str, int] = defaultdict(int)
    for _, field, answer in sorted(moments, key=lambda moment: moment[:2]):
        version = max(known_versions[answer["incarnation"]], answer.get("known_version", 0))
        if field == "time":
            known_versions[answer["incarnation"]] = max(version, evidence.get_implied_version(answer))
        elif version >= answer["round"]:
            is_stale = version - evidence.get_base_version(answer["round"]) > 1
            if answer["status"] not in ("counted", "stale", *(() if is_stale else ("round_closed",))):
                yield (
                    f"P4: at version {version}, the update of {answer['client']} for round "
                    f"{answer['round']} was answered {answer['status']}"
                )


def check_order(evidence: Evidence) -> Iterator[str]:
    for client_id, records in evidence.by_source.items():
        verified_version = installed_version = -1
        for record in records:
            if record["kind"] == "damage":
                installed_version = -1
            elif record["kind"] == "opened":
                if record["installed"] < installed_version:
                    yield f"P3: {client_id} lost the installed version {installed_version} in a restart"
                verified_version, installed_version = record["version"], record["installed"]
            elif record["kind"] == "manifest":
                if record["version"] != verified_version + 1:
                    yield f"P3: {client_id} got manifest {record['version']} after {verified_version}"
                verified_version = record["version"]
            elif record["kind"] == "installed":
                if not installed_version < record["version"] <= verified_version:
                    yield f"P3: {client_id} installed version {record['version']} after {installed_version}"
                installed_version = record["version"]


def check_tensors(evidence: Evidence) -> Iterator[str]:
    """A round trains on its base, with at most the client's own result of the previous round over it."""
    provisional_digests = defaultdict(set)
    for record in evidence.by_kind["provisional"]:
        provisional_digests[record["source"], record["round"]].add(record["digest"])
    for record in evidence.by_kind["tensors"]:
        round_number, base_version = record["round"], evidence.get_base_version(record["round"])
        base_blocks = evidence.manifests[base_version]["blocks"] if evidence.get_digest(base_version) else ()
        for block, (digest, base_digest) in enumerate(zip(record["digests"], base_blocks, strict=False)):
            is_provisional = (
                base_version < round_number - 1
                and block == evidence.get_block(round_number - 1)
                and digest in provisional_digests[record["source"], round_number - 1]
            )
            if digest != base_digest and not is_provisional:
                yield f"P3: {record['source']} trained round {round_number} on a wrong block {block}"
    for record in evidence.by_kind["completed"]:
        if record["digests"] != evidence.manifests[-1]["blocks"]:
            yield f"P3: {record['source']} ended with another model than the final version"


def check_resyncs(evidence: Evidence) -> Iterator[str]:
    for client_id, records in evidence.by_source.items():
        stale_blocks: set[int] = set()
        unread_blocks: set[int] = set()  # The process may be killed before it acts on the answer.
        for record in records:
            if record["kind"] == "answer" and record["status"] == "stale":
                unread_blocks.add(evidence.get_block(record["round"]))
            elif record["kind"] == "started":
                unread_blocks = set()
            elif record["kind"] == "damage":
                stale_blocks, unread_blocks = set(), set()
            elif record["kind"] in ("downloaded", "training"):
                stale_blocks, unread_blocks = stale_blocks | unread_blocks, set()
                if record["kind"] == "training" and stale_blocks:
                    yield f"P4: {client_id} trained round {record['round']} after stale, without a resync"
                    stale_blocks = set()
                elif record.get("form") in ("full", "raw"):
                    stale_blocks.discard(record["block"])


def check_downloads(evidence: Evidence) -> Iterator[str]:
    for record in evidence.by_kind["revision"]:
        if record["digest"] != record["expected_digest"]:
            yield f"P3: revision {record['expected_digest']} was served with other bytes"
    for record in evidence.by_kind["private_download"]:
        if record["status"] < 400:
            yield f"privacy: a device downloaded the private blob {record['digest']}"
