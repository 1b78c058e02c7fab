"""A renewal cannot extend the certificate authority, so it names the rotation."""

import datetime

import pytest

from fedlap.security import certificates


@pytest.mark.parametrize("lifetime_days", [80, 110])
def test_renewal_names_each_authority_that_expires_before_its_certificates(
    tmp_path, run_command, monkeypatch, lifetime_days
):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "AUTHORITY_LIFETIME", datetime.timedelta(days=lifetime_days))
        run_command("cluster", "init", "--coordinators", "1", "--aggregators", "1")
    monkeypatch.setenv("FEDLAP_KEY_HOLDERS", str(tmp_path / "key-holders"))
    assert "`fedlap key-holder rotate certificate add`" in run_command("key-holder", "renew").output
    for group in ("key-holder", "cluster"):
        for step in ("add", "activate", "retire"):
            assert f"`fedlap {group} rotate certificate {step}`" in run_command("cluster", "renew").output
            run_command(group, "rotate", "certificate", step)
    assert "rotate" not in run_command("cluster", "renew").output
