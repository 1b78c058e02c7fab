"""Structured logs: one JSON object per line on standard error."""

import datetime
import json
import logging
import os
import queue
import threading

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
MAX_QUEUED_LINES = 10_000
_FLUSH_TIMEOUT_SECONDS = 2.0
_STANDARD_ERROR_DESCRIPTOR = 2


class JsonFormatter(logging.Formatter):
    """Emits a record's `extra` fields as keys. JSON escaping keeps untrusted text on one line."""

    def format(self, record: logging.LogRecord) -> str:
        timestamp = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        entry = {
            "time": timestamp.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
        }
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


class BackgroundHandler(logging.Handler):
    """Writes in its own thread, so that a full pipe or a stalled disk blocks no caller.

    Lines beyond MAX_QUEUED_LINES, and those whose write fails, are dropped. A later line has their count.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self.setFormatter(JsonFormatter())
        self._descriptor = descriptor
        # Unlike queue.Queue, this is reentrant, which a signal handler or a finaliser that logs requires.
        self._queue: queue.SimpleQueue[tuple[str, int] | threading.Event] = queue.SimpleQueue()
        self._dropped_count = 0
        threading.Thread(target=self._write_lines, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._queue.qsize() >= MAX_QUEUED_LINES:
            self._dropped_count += 1
            return
        try:
            self._queue.put((self.format(record), self._dropped_count))
            self._dropped_count = 0
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        """Wait until the queued lines are written, for at most _FLUSH_TIMEOUT_SECONDS."""
        self._queue.put(written := threading.Event())
        written.wait(_FLUSH_TIMEOUT_SECONDS)

    def _write_lines(self) -> None:
        lost_count = 0
        while True:
            if isinstance(item := self._queue.get(), threading.Event):
                item.set()
                continue
            lines, lost_count = [item[0]], lost_count + item[1]
            if lost_count:
                message = f"{lost_count} log lines were dropped, because the output was blocked or failed"
                fields = {"name": __name__, "levelname": "WARNING", "msg": message}
                lines.insert(0, self.format(logging.makeLogRecord(fields)))
            # Not through sys.stderr, whose lock the interpreter needs in order to exit.
            data = "".join(f"{line}\n" for line in lines).encode()
            try:
                while data:
                    data = data[os.write(self._descriptor, data) :]
                lost_count = 0
            except OSError:
                lost_count += 1


def _is_reportable(record: logging.LogRecord) -> bool:
    """Drop uvloop's traceback for a write to a TLS connection that the peer has just closed.

    The request on that connection fails and is reported by itself.
    """
    error = record.exc_info[1] if record.exc_info else None
    return not (isinstance(error, RuntimeError) and "<TCPTransport closed=True" in str(error))


def _read_log_level() -> int:
    """A misspelt level is reported, and does not keep a node from starting."""
    value = os.environ.get("FEDLAP_LOG_LEVEL", "").strip() or "info"
    level = int(value) if value.isdecimal() else logging.getLevelNamesMapping().get(value.upper())
    if level is None:
        logging.warning("FEDLAP_LOG_LEVEL is %r, not debug, info, warning or error; using info", value)
    return logging.INFO if level is None else level


def configure_logging() -> None:
    """Log at the level in FEDLAP_LOG_LEVEL (default info), unless the process already has a handler."""
    if not logging.getLogger().handlers:
        logging.basicConfig(level=logging.WARNING, handlers=[BackgroundHandler(_STANDARD_ERROR_DESCRIPTOR)])
    logging.getLogger("asyncio").addFilter(_is_reportable)
    logging.getLogger("fedlap").setLevel(_read_log_level())


def flush_logs() -> None:
    for handler in logging.getLogger().handlers:
        handler.flush()
