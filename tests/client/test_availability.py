"""PolledAvailability with the values that platform functions return."""

import asyncio

import pytest

from fedlap.client.availability import PolledAvailability


@pytest.mark.parametrize(("value", "expected"), [(None, False), ("", False), ("wifi", True), (87, True)])
async def test_the_truth_value_of_the_result_decides(value, expected):
    async with asyncio.timeout(1):
        await PolledAvailability(lambda: value).wait_until(expected)
