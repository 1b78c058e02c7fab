"""Validation of HTTP exchanges against docs/openapi.yaml."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from jsonschema import Draft202012Validator

DOCUMENT = msgspec.yaml.decode((Path(__file__).parents[2] / "docs" / "openapi.yaml").read_text())


@dataclass(frozen=True)
class Exchange:
    method: str
    path: str
    request_headers: dict[str, Any]
    request_json: Any
    status: int
    response_headers: dict[str, str]
    """By lowercase name."""
    response_json: Any


def validate_schema(value: Any, schema: dict[str, Any]) -> None:
    Draft202012Validator({**schema, "components": DOCUMENT["components"]}).validate(value)


def resolve_reference(item: dict[str, Any]) -> dict[str, Any]:
    if "$ref" not in item:
        return item
    *_, section, name = item["$ref"].split("/")
    return DOCUMENT["components"][section][name]


def match_path(path: str) -> tuple[dict[str, Any], dict[str, str]]:
    """Return the path's item and the values of its parameters."""
    for template, path_item in DOCUMENT["paths"].items():
        if match := re.fullmatch(re.sub(r"{(\w+)}", r"(?P<\1>[^/]+)", template), path):
            return path_item, match.groupdict()
    raise AssertionError(f"{path} is not documented")


def validate_request(exchange: Exchange) -> None:
    path_item, path_values = match_path(exchange.path)
    operation = path_item[exchange.method.lower()]
    for item in (*path_item.get("parameters", ()), *operation.get("parameters", ())):
        parameter = resolve_reference(item)
        values = path_values if parameter["in"] == "path" else exchange.request_headers
        if parameter.get("required") or parameter["name"] in values:
            validate_schema(values[parameter["name"]], parameter["schema"])
    if "requestBody" in operation:
        media_type = operation["requestBody"]["content"][exchange.request_headers["Content-Type"]]
        validate_schema(exchange.request_json, media_type.get("schema", {}))


def validate_response(exchange: Exchange) -> str:
    """Validate the status, content type and body. Return the operation's id."""
    operation = match_path(exchange.path)[0][exchange.method.lower()]
    responses = operation["responses"]
    response = resolve_reference(responses.get(str(exchange.status), responses["default"]))
    assert exchange.status >= 400 or str(exchange.status) in responses
    if "content" in response:
        media_type = response["content"][exchange.response_headers["content-type"].partition(";")[0]]
        validate_schema(exchange.response_json, media_type.get("schema", {}))
    return operation["operationId"]
