"""The check of enrolments accepts requests that overlap a revocation or an expiry, and no other error."""

import pytest

from benchmarks.promise_check.enrolment import LIFETIME_SECONDS, check_enrolments
from benchmarks.promise_check.events import DeviceRevoked, EnrolmentEnded, TokenUsed

REVOCATION = [DeviceRevoked(10, "a", is_confirmed=False), DeviceRevoked(12, "a", is_confirmed=True)]


def use_token(start_time, status, client_id="a"):
    return TokenUsed(start_time + 1, start_time, client_id, "url", status, 0, 1)


@pytest.mark.parametrize(
    ("event", "expected_text"),
    [
        (EnrolmentEnded(2, 1, "a", "a"), None),
        (EnrolmentEnded(2, 1, "a", "b"), "got a token of b"),
        (EnrolmentEnded(2, 1, "a", None), "was refused"),
        (EnrolmentEnded(11, 9, "a", None), None),
        (EnrolmentEnded(13, 11, "a", "a"), None),
        (EnrolmentEnded(14, 13, "a", "a"), "was accepted"),
        (EnrolmentEnded(14, 13, "b", None), "was refused"),
        (use_token(5, 403), None),
        (use_token(5, 401), "was refused"),
        (use_token(13, 401), None),
        (use_token(13, 403), "was accepted"),
        (use_token(13, 401, "b"), "was refused"),
        (use_token(LIFETIME_SECONDS, 401, "b"), None),
        (use_token(LIFETIME_SECONDS + 3, 403, "b"), "was accepted"),
    ],
)
def test_answers_are_checked_against_revocations_and_expiries(event, expected_text):
    findings = list(check_enrolments([*REVOCATION, event]))
    assert [expected_text in finding for finding in findings] == ([True] if expected_text else [])
