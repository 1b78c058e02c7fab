"""Limits the time for which a client is sent back to an ended job, whose blobs may be lost. No I/O."""

from collections import OrderedDict

_MAX_INSTALL_SECONDS = 3600.0
# After this time without a check-in, a client's _MAX_INSTALL_SECONDS start again.
_ABSENCE_SECONDS = 900.0


class FinalInstalls:
    def __init__(self) -> None:
        self._request_times: OrderedDict[tuple[str, str], tuple[float, float]] = OrderedDict()
        """The first and the latest request by (client id, job id), in the order of the latter."""

    def record_request(self, client_id: str, job_id: str, now: float) -> bool:
        """Return False if the client has asked for the job's final version for _MAX_INSTALL_SECONDS."""
        times = self._request_times
        while times and next(iter(times.values()))[1] < now - _ABSENCE_SECONDS:
            times.popitem(last=False)
        first_time, _ = times.pop((client_id, job_id), (now, now))
        times[client_id, job_id] = first_time, now
        return now <= first_time + _MAX_INSTALL_SECONDS
