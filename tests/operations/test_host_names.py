"""An address is refused with its cause, or else connects. Every name resolves to loopback here."""

import socket

import pytest
from aiohttp import web

from fedlap.operations.cluster import changes
from fedlap.operations.cluster.addresses import parse_public_url
from fedlap.operations.cluster.provisioning import get_node_directory, load_topology
from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.config import update_node_settings
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from tests.support.cluster import reserve_base_port


@pytest.mark.parametrize(
    ("text", "expected_host"),
    [
        ("LocalHost.", "localhost"),
        (" Node-1.Example.TEST. ,", "node-1.example.test"),
        ("compose_node_1", "compose_node_1"),
        ("Bücher.test", "xn--bcher-kva.test"),
        ("XN--BCHER-KVA.test", "xn--bcher-kva.test"),
        ("straße\u3002test", "xn--strae-oqa.test"),
        ("3com.test", "3com.test"),
        ("a" * 63 + ".test", "a" * 63 + ".test"),
        ("127.0.0.1.", "127.0.0.1"),
        ("[::FFFF:127.0.0.1]", "127.0.0.1"),
        pytest.param(
            "[0:0:0:0:0:0:0:0001]",
            "::1",
            marks=pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6"),
        ),
    ],
)
async def test_accepted_host_connects(tmp_path, monkeypatch, text, expected_host):
    async def reply_empty(request):
        return web.Response()

    loopback_host, resolve_host = "::1" if ":" in expected_host else "127.0.0.1", socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *args, **kw: resolve_host(loopback_host, *args, **kw)
    )
    changes.create_cluster(tmp_path, text, "1", reserve_base_port(), key_holders="0")
    assert [peer.host for peer in load_topology(tmp_path).peers] == [expected_host] * 2
    update_node_settings(get_node_directory(tmp_path, "aggregator-1"), listen_host=loopback_host)
    async with (
        open_node(get_node_directory(tmp_path, "coordinator-1")) as caller,
        open_node(get_node_directory(tmp_path, "aggregator-1")) as server,
        serve_routes(server, [web.get("/node/check", reply_empty)], lambda: True),
    ):
        await caller.http.request_json("GET", server.config.url + "/node/check", timeout_seconds=60)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        *((text, "nobody can connect") for text in ("0.0.0.0", "[::]:80", "[::ffff:0.0.0.0]", "224.0.0.1")),
        *((text, "zone") for text in ("[fe80::1]", "[fe80::1%eth0]", "[2001:db8::1%25eth0]:7400")),
        *((text, "is not HOST") for text in ("2001:db8::1", "a.test:", "a.test:https", "[192.0.2.1]")),
        *((text, "omit the scheme") for text in ("https://a.test", "a.test/", "192.0.2.0/24")),
        *((text, "is invalid") for text in ("a..test", ".test", "-a.test", "*.test", "me@a.test", "a" * 64)),
        *((text, "is invalid") for text in ("127.1", "0x7f.0.0.1", "7400", "192.0.2.256", "a.test;b.test")),
        ("192.000.002.010", "Leading zeros"),
        ("localhost:7430,[::1]:7430", "share port 7430"),
        ("a.test:0", "out of range"),
        ("A.test:7430,a.test.:07430", "share port 7430"),
        ("[2001:DB8:0::1]:7430,[2001:db8::1]:7430", "share port 7430"),
    ],
)
def test_unusable_address_is_refused(tmp_path, text, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        changes.create_cluster(tmp_path, "1", text)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("text", "expected_url"),
    [
        (" HTTPS://FL.Example.test.:0443/Fleet/ ", "https://fl.example.test:443/Fleet/{node}"),
        ("https://{node}.Bücher.test/", "https://{node}.xn--bcher-kva.test"),
        ("https://[2001:DB8::1]/{node}/api", "https://[2001:db8::1]/{node}/api"),
        *(
            (text, None)
            for text in ("fl.test", "https://0.0.0.0", "https://a.test:70000", "https://me@a.test")
        ),
        *((text, None) for text in ("https://a.test/{Node}", "https://a.test/?a", "https://ü{node}.test")),
    ],
)
def test_public_url_is_canonical_or_refused(text, expected_url):
    if expected_url is None:
        with pytest.raises(InvalidInputError, match="URL"):
            parse_public_url(text)
    else:
        assert parse_public_url(text) == expected_url


def test_renewal_refuses_an_edited_url_that_nobody_can_reach(tmp_path):
    changes.create_cluster(tmp_path, "1", "1")
    update_node_settings(get_node_directory(tmp_path, "aggregator-1"), url="https://0.0.0.0:7430")
    with pytest.raises(InvalidInputError, match=r"node\.toml of aggregator-1"):
        changes.renew_credentials(tmp_path)
    changes.replace_node(tmp_path, "aggregator-1", "localhost")
    changes.renew_credentials(tmp_path)
