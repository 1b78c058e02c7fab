"""A process does not wait for its log."""

import json
import re
import selectors
import subprocess
import sys

LINE_COUNT = 30_000
PROGRAM = f"""
import logging, sys
from fedlap.runtime.node import run_until_signalled

async def write_lines():
    logger = logging.getLogger("fedlap.test")
    for number in range({LINE_COUNT}):
        logger.info("%d", number)
    print("written", flush=True)
    if sys.stdin.readline():
        logger.info("last")

run_until_signalled(write_lines())
"""


def start_program():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **pipes)


def test_process_runs_and_exits_while_nobody_reads_its_log():
    with start_program() as process:
        process.stdin.close()
        try:
            assert process.wait(120) == 0
        finally:
            process.kill()


def test_log_keeps_its_order_counts_dropped_lines_and_ends_with_the_last_one():
    with start_program() as process, selectors.DefaultSelector() as selector:
        selector.register(process.stdout, selectors.EVENT_READ)
        assert selector.select(120)
        lines = [process.stderr.readline() for _ in range(10_000)]
        process.stdin.write("continue\n")
        process.stdin.close()
        messages = [json.loads(line)["message"] for line in [*lines, *process.stderr]]
    numbers = [int(message) for message in messages if message.isdecimal()]
    dropped_count = sum(map(int, re.findall(r"(\d+) log lines were dropped", "\n".join(messages))))
    assert numbers == sorted(numbers) and messages[-1] == "last"
    assert dropped_count > 0 and len(numbers) + dropped_count == LINE_COUNT
