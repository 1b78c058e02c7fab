"""The least timeout of an exchange, from the durations of those with other aggregators. No I/O.

If the leader's own link is congested, all exchanges are slow. Cancelling them would add TLS handshakes to
that link, and would end every seal with the loss of an aggregator.
"""

# A new connection needs three round trips, and a congested link loses some of their packets.
_TIMEOUT_FACTOR = 8
_MAX_TIMEOUT_SECONDS = 60.0
# Per exchange, so the peak of one seal outlasts a slow link's next pause, and a fast link forgets a stall.
_PEAK_DECAY_FACTOR = 0.95
# A new connection and its request take 4, and TCP's slow start about 12 for 50 MB.
_ROUND_TRIPS_PER_TRANSFER = 20
# A longer exchange shows a slow link or a new connection, and not the distance of up to 0.5 s.
_MAX_ROUND_TRIP_SECONDS = 0.6


class ExchangeLatencies:
    def __init__(self) -> None:
        self._peak_seconds: dict[str, float] = {}
        self.latest_seconds: dict[str, float] = {}
        """By aggregator that answers, the duration of its latest exchange."""
        self._fastest_id: str | None = None
        """The one of `latest_seconds` with the lowest peak."""
        self._round_trip_seconds: dict[str, float] = {}
        """By other site: its shortest exchange, which no congestion or load prolongs."""

    @property
    def distance_timeout_seconds(self) -> float:
        """The shortest stall timeout that a healthy link to the farthest site meets."""
        return _ROUND_TRIPS_PER_TRANSFER * max(self._round_trip_seconds.values(), default=0.0)

    def record_round_trip(self, site: str, duration_seconds: float) -> None:
        if duration_seconds < self._round_trip_seconds.get(site, _MAX_ROUND_TRIP_SECONDS):
            self._round_trip_seconds[site] = duration_seconds

    def record_reply(self, node_id: str, duration_seconds: float) -> None:
        previous_seconds = _PEAK_DECAY_FACTOR * self._peak_seconds.get(node_id, 0.0)
        self._peak_seconds[node_id] = max(duration_seconds, previous_seconds)
        self.latest_seconds[node_id] = duration_seconds
        if self._fastest_id is None or self._fastest_id == node_id:
            self._fastest_id = self._find_fastest_id()
        elif self._peak_seconds[node_id] < self._peak_seconds[self._fastest_id]:
            self._fastest_id = node_id

    def record_failure(self, node_id: str) -> None:
        self.latest_seconds.pop(node_id, None)
        self._fastest_id = self._find_fastest_id()

    def compute_min_timeout(self, node_id: str = "") -> float:
        """Follow the fastest aggregator besides `node_id` that answers, else the peak of `node_id` itself."""
        other_id = self._find_fastest_id(node_id) if node_id == self._fastest_id else self._fastest_id
        return min(_TIMEOUT_FACTOR * self._peak_seconds.get(other_id or node_id, 0.0), _MAX_TIMEOUT_SECONDS)

    def _find_fastest_id(self, excluded_id: str = "") -> str | None:
        node_ids = (key for key in self.latest_seconds if key != excluded_id)
        return min(node_ids, key=self._peak_seconds.__getitem__, default=None)
