"""The commands that rewrite an issuer's directory, and the steps that they print."""

import errno

import pytest

from fedlap.operations.cluster import changes, provisioning
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import InvalidInputError
from tests.issuer.fleet import Fleet, run_command
from tests.operations.test_provisioning import read_all_files
from tests.support.certificates import install_own_certificate
from tests.support.cluster import STATED_POLICY, provision_cluster


@pytest.fixture
def issuer_directory(tmp_path):
    provision_cluster(tmp_path)
    return Fleet(tmp_path).issuer_directory


async def test_supplied_certificate_of_an_issuer_is_kept_and_trusted(fleet):
    install_own_certificate(fleet.issuer_directory)
    paths = [fleet.issuer_directory / name for name in ("certificate.pem", "key.pem", "ca.pem")]
    contents = [path.read_bytes() for path in paths]
    changes.renew_credentials(fleet.directory)
    issuers.write_bootstrap_file(fleet.directory, fleet.bootstrap_path)
    async with fleet.run_issuer():
        await fleet.enrol_device("a")
        assert (await fleet.get_status()).device_count == 1
    assert [path.read_bytes() for path in paths] == contents


def test_supplied_certificate_that_no_device_could_verify_changes_nothing(tmp_path, issuer_directory):
    install_own_certificate(issuer_directory)
    files = read_all_files(tmp_path)
    with pytest.raises(InvalidInputError, match=r"issuer\.example with .*certificate\.pem"):
        issuers.configure_issuer(tmp_path, url="https://issuer.example")
    assert read_all_files(tmp_path) == files
    (issuer_directory / "ca.pem").unlink()
    files = read_all_files(tmp_path)
    with pytest.raises(InvalidInputError, match=r"ca\.pem their root"):
        changes.rotate_key(tmp_path / "key-holders", "token", "add")
    assert read_all_files(tmp_path) == files


@pytest.mark.parametrize("party", [".", "key-holders"])
def test_rotation_step_that_fails_at_the_issuer_can_be_repeated(
    tmp_path, issuer_directory, monkeypatch, party
):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "the disk is full")

    changes.rotate_key(tmp_path / party, "token", "add")
    text = (path := issuer_directory / "issuer.toml").read_text()
    path.write_text("unknown_key = 1\n" + text)
    files = read_all_files(tmp_path)
    with pytest.raises(InvalidInputError, match="unknown_key"):
        changes.rotate_key(tmp_path / party, "token", "activate")
    assert read_all_files(tmp_path) == files
    path.write_text(text)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(provisioning, "write_issuer_files", fail_write)
        changes.rotate_key(tmp_path / party, "token", "activate")
    changes.rotate_key(tmp_path / party, "token", "activate")
    credentials = (path := issuer_directory / "credentials.toml").read_bytes()
    provisioning.refresh_issuer(tmp_path)
    assert files[path] != credentials == path.read_bytes()


@pytest.mark.parametrize(
    ("command", "needs_bootstrap_file"),
    [
        ("cluster replace coordinator-1 --address 127.0.0.2:1", True),
        ("key-holder replace key-holder-1 --address 127.0.0.2:1", False),
        ("cluster set-public-url https://127.0.0.1", True),
        ("cluster renew", False),
        ("key-holder renew", False),
        ("key-holder set-policy --min-sum-size 5", False),
    ],
)
async def test_steps_name_an_issuer_whose_files_change(tmp_path, command, needs_bootstrap_file):
    provision_cluster(tmp_path, policy=STATED_POLICY)
    is_cluster = command.startswith("cluster")
    arguments = ("--cluster", tmp_path) if is_cluster else ("--directory", tmp_path / "key-holders")
    assert "the issuer" not in (await run_command(*command.split(), *arguments)).output
    Fleet(tmp_path)
    output = (await run_command(*command.replace(":1", ":3").split(), *arguments)).output
    assert "Deploy the issuer" in output and ("issuer bootstrap" in output) == needs_bootstrap_file


def test_identity_rotation_states_how_long_devices_trust_the_old_key(tmp_path, issuer_directory):
    steps = [
        changes.rotate_key(tmp_path / "key-holders", "identity", x) for x in ("add", "activate", "retire")
    ]
    assert ["within 48 hours" in step for step in steps] == [True, False, True]
