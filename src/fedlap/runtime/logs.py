"""Structured logs: one JSON object per line on standard error."""

import datetime
import json
import logging
import os

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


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


def _is_reportable(record: logging.LogRecord) -> bool:
    """Drop uvloop's traceback for a write to a TLS connection that the peer has just closed.

    The request on that connection fails and is reported by itself.
    """
    error = record.exc_info[1] if record.exc_info else None
    return not (isinstance(error, RuntimeError) and "<TCPTransport closed=True" in str(error))


def configure_logging() -> None:
    """Log at the level in FEDLAP_LOG_LEVEL (default info), unless the process already has a handler."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler])
    logging.getLogger("asyncio").addFilter(_is_reportable)
    logging.getLogger("fedlap").setLevel(os.environ.get("FEDLAP_LOG_LEVEL", "info").upper())
