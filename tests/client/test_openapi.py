"""The published contract agrees with the message types.

`python -m tests.client.test_openapi` writes the schemas of docs/openapi.yaml from the types.
"""

import ast
import itertools
import re
import textwrap
from pathlib import Path
from typing import Any

import msgspec
import yaml

from fedlap.protocol import cdn, device_messages, operator_messages, privacy
from fedlap.protocol.budget_messages import BUDGETS_PATH, Budgets
from fedlap.protocol.device_messages import CheckIn, CheckInReply, UploadReply
from fedlap.protocol.errors import ErrorReply
from fedlap.protocol.fleet_messages import EligibleClients
from fedlap.protocol.funnel import FUNNEL_PATH, Funnel
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.manifest import Manifest

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
WIRE_TYPES = (CheckIn, CheckInReply, UploadReply, ErrorReply)
JOB_API_TYPES = (
    operator_messages.JobList,
    operator_messages.ReceivedSubmission,
    operator_messages.CommandCount,
    operator_messages.EligibilityQuery,
    operator_messages.PolicyQuery,
    Budgets,
    EligibleClients,
    Funnel,
    PolicyReply,
)


def remove_prose(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: remove_prose(item) for key, item in value.items() if key not in ("title", "description")}
    return [remove_prose(item) for item in value] if isinstance(value, list | tuple) else value


def add_field_descriptions(schemas: dict[str, Any]) -> None:
    """Copy the docstring that follows each field of a client's message types."""
    for module in (device_messages, privacy, cdn):
        for node in ast.parse(Path(module.__file__).read_text()).body:
            if isinstance(node, ast.ClassDef) and "properties" in schemas.get(node.name, ()):
                for field, following in itertools.pairwise(node.body):
                    if isinstance(field, ast.AnnAssign) and isinstance(following, ast.Expr):
                        description = " ".join(following.value.value.split())
                        schemas[node.name]["properties"][field.target.id]["description"] = description


def create_schemas() -> dict[str, Any]:
    _, schemas = msgspec.json.schema_components(
        (*WIRE_TYPES, JobDescriptor, Manifest, *JOB_API_TYPES), ref_template="#/components/schemas/{name}"
    )
    for schema in schemas.values():
        del schema["title"]
        # A job file refuses unknown keys, but a client must accept those of a later release.
        schema.pop("additionalProperties", None)
    # Aggregators read it before they decode a CheckIn, and it has no default on the wire.
    schemas["CheckIn"]["properties"]["format_version"] = {"type": "integer"}
    del schemas["ReceivedSubmission"]["properties"]["job_id"]["default"]
    schemas = msgspec.json.decode(msgspec.json.encode(schemas))
    add_field_descriptions(schemas)
    return schemas


def write_schemas() -> None:
    path, heading = DOCS_DIRECTORY / "openapi.yaml", "\n  schemas:\n"
    text = yaml.safe_dump(create_schemas(), sort_keys=False, default_flow_style=None, width=106)
    path.write_text(path.read_text().partition(heading)[0] + heading + textwrap.indent(text, "    "))


def test_openapi_matches_the_message_types_and_paths() -> None:
    text = (DOCS_DIRECTORY / "openapi.yaml").read_text()
    document = msgspec.yaml.decode(text)
    assert remove_prose(document["components"]["schemas"]) == remove_prose(create_schemas())
    constants = vars(device_messages)
    device_paths = {path for path in document["paths"] if not path.startswith("/operator/")}
    assert device_paths == {value for name, value in constants.items() if name.endswith("_PATH")}
    assert all(
        path in (*vars(operator_messages).values(), BUDGETS_PATH, FUNNEL_PATH)
        for path in document["paths"].keys() - device_paths
    )
    assert all(value in text for name, value in constants.items() if name.endswith("_HEADER"))
    for section, name in re.findall(r"#/components/(\w+)/(\w+)", text):
        assert name in document["components"][section]


def test_every_field_is_described_in_the_openapi_file_or_named_on_the_protocol_page() -> None:
    text = (DOCS_DIRECTORY / "protocol.md").read_text()
    schemas = msgspec.yaml.decode((DOCS_DIRECTORY / "openapi.yaml").read_text())["components"]["schemas"]
    fields = {
        field
        for name in msgspec.json.schema_components(WIRE_TYPES)[1]
        for field, schema in schemas[name]["properties"].items()
        if "description" not in schema
    }
    assert {field for field in fields if not re.search(f'[`".]{field}[`"]', text)} == set()


if __name__ == "__main__":
    write_schemas()
