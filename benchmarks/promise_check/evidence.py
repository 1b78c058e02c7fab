"""The records of one run, indexed for the checks."""

import json
from collections import defaultdict

from benchmarks.promise_check.formats import hash_bytes, is_within_limits, parse_update


class Evidence:
    """Raises KeyError if the final history lacks a manifest, the descriptor or a contributor list."""

    def __init__(self, records: list[dict]) -> None:
        self.by_kind: dict[str, list[dict]] = defaultdict(list)
        self.by_source: dict[str, list[dict]] = defaultdict(list)
        for record in records:
            self.by_kind[record["kind"]].append(record)
            self.by_source[record["source"]].append(record)
        self.blobs = {hash_bytes(record["data"]): record["data"] for record in self.by_kind["blob"]}
        self.digests = self.by_kind["history"][-1]["manifest_digests"]
        self.manifests = [json.loads(self.blobs[digest]) for digest in self.digests]
        self.descriptor = json.loads(self.blobs[self.manifests[0]["parent"]])
        self.contributor_lists = {
            manifest["version"]: json.loads(self.blobs[manifest["change"]["contributors"]])
            for manifest in self.manifests[1:]
        }
        self.payloads = {get_update_key(record): record["data"] for record in self.by_kind["update"]}
        self.counted_keys = {
            (entry["client_id"], round_number, entry["digest"])
            for round_number, contributors in self.contributor_lists.items()
            for entry in contributors["contributions"]
        }
        self.valid_keys = set(filter(self._is_valid, self.payloads))

    def get_block(self, round_number: int) -> int:
        return self.descriptor["schedule"][round_number - 1]

    def get_base_version(self, round_number: int) -> int:
        return max(round_number - (2 if self.descriptor["spec"]["overlap"] else 1), 0)

    def get_digest(self, version: int) -> str | None:
        return self.digests[version] if 0 <= version < len(self.digests) else None

    def get_implied_version(self, answer: dict) -> int:
        """Return the version that must be committed for `answer` to be true, or -1."""
        if answer["status"] == "stale":
            return max(self.get_base_version(answer["round"]) + 2, answer["round"])
        return answer["round"] if answer["status"] in ("counted", "round_closed") else -1

    def _is_valid(self, key: tuple[str, int, str]) -> bool:
        update = parse_update(self.payloads[key])
        base_digest = self.get_digest(self.get_base_version(key[1]))
        return update.base_digest == base_digest and is_within_limits(update, self.descriptor)


def get_update_key(record: dict) -> tuple[str, int, str]:
    return record["client"], record["round"], record["digest"]
