"""How a node learns which machine serves a connection, before it sends anything else on it.

The server signs its TLS certificate with its machine key, so the operator's own certificates need no id.
"""

import functools
import weakref
from collections.abc import Mapping

import aiohttp
from aiohttp import web
from aiohttp.connector import Connection
from cryptography import x509

from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import FedlapError, UnauthenticatedError
from fedlap.security.certificates import MACHINE_USAGE, load_certificates
from fedlap.security.machines import MachineId, parse_machine_id
from fedlap.security.manifest_signatures import get_fingerprint, sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair
from fedlap.security.tokens import TokenVerifier
from fedlap.transport.access import PUBLIC
from fedlap.transport.http_client import get_origin
from fedlap.transport.long_distance import keep_congestion_window

IDENTITY_PATH = "/node/v1/machine"  # GET -> 204 with PROOF_HEADER
PROOF_HEADER = "Fedlap-Machine-Proof"
_MAX_CACHED_PROOFS = 1024


def create_identity_route(machine_key: KeyPair, certificate: x509.Certificate) -> web.RouteDef:
    headers = {PROOF_HEADER: sign_manifest(machine_key, get_fingerprint(certificate))}

    async def send_proof(request: web.Request) -> web.Response:
        keep_congestion_window(request.transport)
        return web.Response(status=204, headers=headers)

    return web.get(IDENTITY_PATH, send_proof, roles=PUBLIC)


def create_request_class(
    verifier: TokenVerifier, authorities_pem: str, node_ids: Mapping[str, str]
) -> type[aiohttp.ClientRequest]:
    """Return a request that sends nothing, not even its token, to a machine that `verifier` refuses.

    `node_ids` has the expected node for some URLs. At any other, every machine of the authorities may serve.
    """
    fingerprints = set(map(get_fingerprint, load_certificates(authorities_pem)))
    expected_ids = {get_origin(url): node_id for url, node_id in node_ids.items()}
    machine_ids: weakref.WeakKeyDictionary[object, MachineId] = weakref.WeakKeyDictionary()

    @functools.lru_cache(_MAX_CACHED_PROOFS)
    def verify_proof(proof: str, certificate_der: bytes, origin: str) -> MachineId:
        signer = verify_manifest_signature(
            proof, compute_digest(certificate_der), verify_date=False, usage=MACHINE_USAGE
        )
        machine_id = parse_machine_id(signer.node_id)
        if machine_id is None or signer.authority_fingerprint not in fingerprints:
            raise UnauthenticatedError("no trusted authority has certified its machine key")
        if machine_id.name != expected_ids.get(origin, machine_id.name):
            raise UnauthenticatedError(f"it is {machine_id.name}, not {expected_ids[origin]}")
        return machine_id

    class CheckedRequest(aiohttp.ClientRequest):
        async def send(self, conn: Connection) -> aiohttp.ClientResponse:
            if ssl_object := conn.transport and conn.transport.get_extra_info("ssl_object"):
                try:
                    if ssl_object not in machine_ids:
                        keep_congestion_window(conn.transport)
                        certificate_der, origin = ssl_object.getpeercert(True), get_origin(self.url)
                        proof = await self._fetch_proof(conn)
                        machine_ids[ssl_object] = verify_proof(proof, certificate_der, origin)
                    # A pooled connection can be older than the replacement.
                    verifier.admit_machine(machine_ids[ssl_object])
                except FedlapError as error:
                    raise aiohttp.ClientConnectionError(f"the server is refused: {error}") from error
            return await super().send(conn)

        async def _fetch_proof(self, connection: Connection) -> str:
            """Read the reply without a ClientResponse, which would return `connection` to the pool."""
            url, protocol = self.url.origin().with_path(IDENTITY_PATH), connection.protocol
            assert protocol is not None
            await aiohttp.ClientRequest("GET", url, loop=self.loop).send(connection)
            try:
                reply, _ = await protocol.read()
            except aiohttp.http.HttpProcessingError as error:
                raise UnauthenticatedError(f"its reply to GET {IDENTITY_PATH} is malformed") from error
            if reply.code != 204:
                raise UnauthenticatedError(
                    f"GET {IDENTITY_PATH} has status {reply.code}, so it is no node of this release"
                )
            return reply.headers.get(PROOF_HEADER, "")

    return CheckedRequest
