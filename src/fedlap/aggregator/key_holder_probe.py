"""Tests the aggregator's access to the key holders, which it otherwise uses only during a masked job."""

import asyncio

from fedlap.runtime.key_holders import KeyHolderClient

_INTERVAL_SECONDS = 3.0
_TIMEOUT_SECONDS = 3.0
# Key holders may start or restart between two probes.
_MIN_REPORTED_FAILURE_COUNT = 3


class KeyHolderProbe:
    def __init__(self, client: KeyHolderClient) -> None:
        self._client = client
        self.problem: str | None = None
        """The error of one key holder, if none has answered the latest probes."""

    @property
    def grant_refusal(self) -> str | None:
        return self._client.grant_refusal

    async def run(self) -> None:
        failure_count = 0
        while True:
            reports = await self._client.get_reports(_TIMEOUT_SECONDS)
            has_failed = bool(reports) and not any(report.replica for report in reports)
            failure_count = failure_count + 1 if has_failed else 0
            self.problem = reports[0].error if failure_count >= _MIN_REPORTED_FAILURE_COUNT else None
            await asyncio.sleep(_INTERVAL_SECONDS)
