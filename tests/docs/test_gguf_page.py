"""The procedure at the top of docs/gguf.md."""

import re
from pathlib import Path


def test_delta_export_has_the_options_that_decide_the_acceptance_of_the_gguf_export():
    text = (Path(__file__).parents[2] / "docs" / "gguf.md").read_text()
    commands = re.findall(r"^fedlap job export .*", text, re.MULTILINE)
    gguf_options, delta_options = (re.findall(r"--(?:data|type) \S+", command) for command in commands)

    assert gguf_options and delta_options == gguf_options
