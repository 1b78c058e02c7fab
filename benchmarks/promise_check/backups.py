"""Runs the backup and restore commands, and records their results."""

import subprocess
import sys
import time
from pathlib import Path

from benchmarks.promise_check.events import BackupCreated, BackupRestored, write_event
from benchmarks.promise_check.server import list_intact_chains

_COMMAND = (sys.executable, "-m", "fedlap", "cluster")


def create_backup(node_directory: Path, backup_directory: Path, record_directory: Path) -> bool:
    """Return False if the command refused, as it must on a node that knows no committed state."""
    if subprocess.run(
        [*_COMMAND, "backup", node_directory, backup_directory], stdout=subprocess.DEVNULL
    ).returncode:
        return False
    write_event(record_directory, BackupCreated(time.time(), list_intact_chains(backup_directory)))
    return True


def restore_backup(backup_directory: Path, node_directory: Path, record_directory: Path) -> None:
    subprocess.run([*_COMMAND, "restore", backup_directory, node_directory], check=True)
    write_event(record_directory, BackupRestored(time.time(), list_intact_chains(backup_directory)))
