"""An issuer whose clock differs from the nodes' says so, and harms neither its devices nor the plans."""

import time
from types import SimpleNamespace

import pytest

from fedlap.issuer import registry, reporter
from fedlap.issuer.attestation import AttestationVerifier
from fedlap.protocol.errors import UnauthenticatedError, UnavailableError
from fedlap.runtime.revocations import receiver
from fedlap.security.tokens import TokenIssuer


def shift_clock(monkeypatch, offset_seconds, *modules):
    clocks = SimpleNamespace(time=lambda: time.time() + offset_seconds, monotonic=time.monotonic)
    for module in modules:
        monkeypatch.setattr(module, "time", clocks)


def refuse_attestation(*arguments):
    raise UnauthenticatedError("invalid attestation token: Signature has expired")


async def test_fast_clock_is_a_problem_that_ends_no_client_and_lowers_no_count(fleet, monkeypatch):
    async with fleet.run_issuer():
        await fleet.enrol_device("a")
        monkeypatch.setattr(AttestationVerifier, "verify_request", refuse_attestation)
        with monkeypatch.context() as patch:
            shift_clock(patch, 40 * 86_400, registry, reporter)
            status = await fleet.get_status()
            assert status.active_count == 1 and "ahead of" in str(status.problems)
            with pytest.raises(UnavailableError):
                await fleet.enrol_device("a")
        assert not (await fleet.get_status()).problems
        with pytest.raises(UnauthenticatedError):
            await fleet.enrol_device("a")


async def test_wrong_clocks_of_the_nodes_refuse_no_valid_attestation(fleet, monkeypatch):
    shift_clock(monkeypatch, -3600, receiver)
    async with fleet.run_issuer():
        await fleet.enrol_device("a")
        await fleet.wait_for_enrolled_count(1)


async def test_status_names_the_clocks_if_its_new_token_has_expired(fleet, monkeypatch):
    def issue_expired_token(issuer, role, subject, *arguments):
        return issue_token(issuer, role, subject, *((-60,) if role == "operator" else arguments))

    issue_token = TokenIssuer.issue_token
    async with fleet.run_issuer():
        monkeypatch.setattr(TokenIssuer, "issue_token", issue_expired_token)
        with pytest.raises(UnauthenticatedError, match="clock"):
            await fleet.get_status()
