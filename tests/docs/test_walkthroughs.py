"""The two walkthroughs run as written, with loopback addresses, a tiny model and six phones."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from tests.support.attestation import CertifiedKey
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.cluster import reserve_port
from tests.support.gguf_files import write_gguf

PAGES = [Path(__file__).parents[2] / "docs" / name for name in ("first-model.md", "next-month.md")]
PHONE_COUNT = 6
REPLIES = {"2027-01": "It is on its way.", "2027-02": "Ask me by 9:30, OK?"}
ENGINE_SHAPES = {"hidden_size": 64, "intermediate_size": 128, "head_dim": 64}


def create_variables():
    """Return the values for the first page's `bash` block."""

    def reserve_addresses():
        return ",".join(f"{site}=127.0.0.1:{reserve_port(18)}" for site in ("eu", "us", "asia"))

    return {
        **{name: reserve_addresses() for name in ("coordinators", "aggregators", "key_holders")},
        **{name: f"127.0.0.1:{reserve_port()}" for name in ("operator_issuer", "key_holder_issuer")},
        "epsilon": "100",
        "job_epsilon": "40",
        "evaluation_epsilon": "70",
        "min_sum_size": "4",
        "clients_per_round": str(PHONE_COUNT),
        "rounds": "6",
        "round_seconds": "3",
    }


def write_monthly_chats(path, phone_index, months):
    records = (
        {"created_at": f"{month}-15T12:00:00Z", "messages": create_messages(question, REPLIES[month])}
        for month in months
        for question in (f"Where is order {phone_index}{index}?" for index in range(60))
    )
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


def create_phones(directory, model_path):
    root = CertifiedKey()
    (directory / "device-roots.pem").write_text(root.certificate)
    for index in range(PHONE_COUNT):
        (phone := directory / f"phone-{index}").mkdir()
        device = CertifiedKey(phone.name, root, is_authority=False)
        key = device.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        (phone / "key.pem").write_bytes(key)
        (phone / "chain.pem").write_text(device.chain)
        (phone / "fleet.toml").symlink_to(directory / "fleet.toml")
        shutil.copy(model_path, phone)
        write_monthly_chats(phone / "chats.jsonl", index, REPLIES)


def create_script():
    blocks = [
        block for page in PAGES for block in re.findall(r"```sh\n(.*?)```", page.read_text(), re.DOTALL)
    ]
    return "".join(
        f"for phone in phone-*; do (cd $phone\n{block}) done\n"
        if block.startswith("fedlap client")
        else block
        for block in blocks
    )


@pytest.mark.timeout(900)
def test_both_walkthroughs_ship_models_that_fit_their_months(tmp_path):
    variables = create_variables()
    (example_block,) = re.findall(r"```bash\n(.*?)```", PAGES[0].read_text(), re.DOTALL)
    assert set(re.findall(r"(?:^|\s)(\w+)=", example_block)) == set(variables)
    checkpoint = create_checkpoint(tmp_path / "source", layer_count=2, settings=ENGINE_SHAPES)
    create_phones(tmp_path, write_gguf(checkpoint, tmp_path / "assistant.gguf", "F16"))
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | variables | {"PATH": search_path, "OMP_NUM_THREADS": "1"}

    shell = subprocess.Popen(
        ["bash", "-exc", create_script()], cwd=tmp_path, env=environment, process_group=0
    )
    try:
        assert shell.wait() == 0
    finally:
        os.killpg(shell.pid, signal.SIGKILL)  # The nodes and clients that the pages started.

    for month, models in {"2027-01": ("assistant", "january"), "2027-02": ("january", "february")}.items():
        write_monthly_chats(tmp_path / "test.jsonl", PHONE_COUNT, [month])
        command = ["fedlap", "eval", *(f"{name}.gguf" for name in models), "--data", "test.jsonl", "--json"]
        output = subprocess.check_output([*command, "--samples", "0"], cwd=tmp_path, env=environment)
        earlier_loss, later_loss = (item["loss"] for item in json.loads(output).values())
        assert later_loss < earlier_loss
