"""HTTPS client that sends a bearer token and raises the server's errors."""

import asyncio
import contextlib
import functools
import ssl
import urllib.request
from collections.abc import AsyncIterator, Callable
from typing import Any, Self, overload

import aiohttp
import yarl

from fedlap.protocol import errors
from fedlap.protocol.device_messages import IDLE_CHECK_IN_ALPN
from fedlap.protocol.encoding import MessageT, decode_message, encode_message
from fedlap.protocol.errors import ErrorReply, FedlapError, InvalidInputError, UnavailableError
from fedlap.storage.blobs import BlobStore, BlobWriter
from fedlap.transport.proxy import ProxySettings
from fedlap.transport.resolver import SHARED_RESOLVER
from fedlap.transport.streams import copy_to_blob, read_limited

# Below the servers' idle timeout, so that a pooled connection is not reused while it is being closed.
_KEEPALIVE_SECONDS = 60.0
NODE_KEEPALIVE_SECONDS = 230.0
"""A commit then finds the previous one's connections. Some firewalls drop an idle one after 240 s."""
_STREAM_TIMEOUT = aiohttp.ClientTimeout(connect=60.0, sock_connect=10.0, sock_read=60.0)
_RECONNECTION_TIMEOUT = aiohttp.ClientTimeout(total=5.0)
_MAX_TIMEOUT_FACTOR = 8
_MAX_ERROR_SIZE_BYTES = 64 * 2**10
_MAX_REPLY_SIZE_BYTES = 64 * 2**20
JSON_HEADERS = {"Content-Type": "application/json", "Accept-Encoding": "gzip"}
_ERROR_TYPES = (
    errors.InvalidInputError,
    errors.IntegrityError,
    errors.UnauthenticatedError,
    errors.ForbiddenError,
    errors.NotFoundError,
    errors.ConflictError,
    errors.FencedError,
    errors.RepairPendingError,
)
_idle_contexts: dict[ssl.SSLContext, ssl.SSLContext] = {}
"""The twin of each result of create_client_context that offers IDLE_CHECK_IN_ALPN."""


@functools.cache
def create_client_context(ca_pem: str) -> ssl.SSLContext:
    """Return a shared TLS context that trusts the authorities in `ca_pem`, or else the system's."""
    context = _create_context(ca_pem)
    _idle_contexts[context] = _create_context(ca_pem)
    _idle_contexts[context].set_alpn_protocols(["http/1.1", IDLE_CHECK_IN_ALPN])
    return context


def _create_context(ca_pem: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if not ca_pem:
        context.load_default_certs()
        return context
    # A default context may offer P-384, which triples a server's CPU time per new connection.
    context.set_ecdh_curve("prime256v1")
    try:
        # `ssl` refuses other characters even in the comments between certificates.
        context.load_verify_locations(cadata=ca_pem.encode("ascii", "ignore").decode())
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise InvalidInputError("ca_certificate holds no certificate in PEM format") from error
    return context


@functools.cache
def _add_system_authorities(context: ssl.SSLContext) -> ssl.SSLContext:
    extended_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    extended_context.load_default_certs()
    for certificate in context.get_ca_certs(binary_form=True):
        extended_context.load_verify_locations(cadata=certificate)
    return extended_context


def get_origin(url: str | yarl.URL) -> str:
    """Return the scheme, host and port of `url` in canonical form."""
    return str(yarl.URL(url).origin())


class HttpClient:
    """Connection errors, timeouts and server failures (5xx) all raise UnavailableError.

    `token` can be a function, which is called with the origin of every request.
    With `uses_proxy`, requests follow HTTPS_PROXY and NO_PROXY.
    With `reconnection_path`, a request that is abandoned without a reply is followed by a GET of that path.
    It leaves an open connection, whose four round trips might exceed the timeout of every retry.
    """

    def __init__(
        self,
        ssl_context: ssl.SSLContext,
        token: str | Callable[[str], str],
        *,
        local_address: str | None = None,
        socket_factory: aiohttp.SocketFactoryType | None = None,
        request_class: type[aiohttp.ClientRequest] = aiohttp.ClientRequest,
        uses_proxy: bool = True,
        keepalive_seconds: float = _KEEPALIVE_SECONDS,
        reconnection_path: str | None = None,
    ) -> None:
        self._reconnection_path = reconnection_path
        self._reconnections: dict[str, asyncio.Task[None]] = {}
        self._ssl_context = ssl_context
        self._token = token
        self._local_address = local_address
        self._socket_factory = socket_factory
        self._request_class = request_class
        self._uses_proxy = uses_proxy
        self._keepalive_seconds = keepalive_seconds
        self._proxy_settings = ProxySettings(urllib.request.getproxies_environment() if uses_proxy else {})
        self._bulk_client: HttpClient | None = None
        self._session: aiohttp.ClientSession | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close_connections()

    def clone(self) -> "HttpClient":
        """Return a client with the same identity and none of this one's connections."""
        return HttpClient(
            self._ssl_context,
            self._token,
            local_address=self._local_address,
            socket_factory=self._socket_factory,
            request_class=self._request_class,
            uses_proxy=self._uses_proxy,
            keepalive_seconds=self._keepalive_seconds,
        )

    @property
    def bulk_client(self) -> "HttpClient":
        """A clone for large bodies only, so that each finds a connection whose TCP window is open."""
        self._bulk_client = self._bulk_client or self.clone()
        return self._bulk_client

    @property
    def session(self) -> aiohttp.ClientSession:
        """The current session. It is created on first use, so an idle client holds no resources."""
        if self._session is None:
            connector = aiohttp.TCPConnector(
                ssl=self._ssl_context,
                limit=0,
                resolver=SHARED_RESOLVER,
                use_dns_cache=False,
                keepalive_timeout=self._keepalive_seconds,
                local_addr=(self._local_address, 0) if self._local_address else None,
                socket_factory=self._socket_factory,
            )
            self._session = aiohttp.ClientSession(
                connector=connector,
                request_class=self._request_class,
                middlewares=[self._add_token, *self._list_proxy_middlewares()],
                skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding"),
                cookie_jar=aiohttp.DummyCookieJar(),
                timeout=_STREAM_TIMEOUT,
                auto_decompress=False,
            )
        return self._session

    def get_idle_context(self) -> ssl.SSLContext:
        """Return the `ssl` option of an uninvited client's check-in, which a server may serve last."""
        return _idle_contexts.get(self._ssl_context, self._ssl_context)

    def create_anonymous_options(self) -> dict[str, Any]:
        """Return the options of a `request` that sends no token, and also trusts the system's authorities."""
        return {
            "middlewares": self._list_proxy_middlewares(),
            "ssl": _add_system_authorities(self._ssl_context),
        }

    def _list_proxy_middlewares(self) -> list[aiohttp.ClientMiddlewareType]:
        return [self._proxy_settings.route_request] if self._proxy_settings.is_set else []

    async def _add_token(
        self, request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        request.headers.setdefault("Authorization", f"Bearer {self.get_token(request.url)}")
        return await send(request)

    def get_token(self, url: str | yarl.URL) -> str:
        """Return the token for the server of `url`."""
        return self._token if isinstance(self._token, str) else self._token(get_origin(url))

    async def close_connections(self) -> None:
        """Close all connections, including those in use. The next request opens a new one."""
        session, self._session = self._session, None
        for task in self._reconnections.values():
            task.cancel()
        if session is not None:
            await session.close()
        if self._bulk_client is not None:
            await self._bulk_client.close_connections()

    @contextlib.asynccontextmanager
    async def request(self, method: str, url: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield a successful response with its body unread. `options` go to aiohttp."""
        session, response, limits = self.session, None, options.pop("timeout", _STREAM_TIMEOUT)
        # The timer of aiohttp's `total` turns a simultaneous cancellation of the task into a TimeoutError.
        options["timeout"] = aiohttp.ClientTimeout(
            connect=limits.connect,
            sock_connect=limits.sock_connect,
            sock_read=limits.sock_read,
            ceil_threshold=limits.ceil_threshold,
        )
        try:
            async with (
                asyncio.timeout(limits.total),
                session.request(method, url, allow_redirects=False, **options) as response,
            ):
                if (protocol := response.connection and response.connection.protocol) is not None:
                    # aiohttp 3.14 can restart this timer after the body. The next request then fails.
                    response.content.on_eof(lambda: setattr(protocol, "read_timeout", None))
                if response.status >= 300:
                    raise await _read_error(response)
                yield response
        except (aiohttp.ClientError, OSError, asyncio.CancelledError) as error:
            if response is None and isinstance(error, TimeoutError | asyncio.CancelledError):
                self._start_reconnection(session, get_origin(url))
            if not isinstance(error, aiohttp.ClientError | ConnectionError | TimeoutError | ssl.SSLError):
                raise
            cause = (str(error) or type(error).__name__) + self._proxy_settings.describe_route(url)
            raise UnavailableError(f"{method} {url} failed: {cause}") from error

    def _start_reconnection(self, session: aiohttp.ClientSession, origin: str) -> None:
        async def open_connection(url: str) -> None:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with session.get(url, timeout=_RECONNECTION_TIMEOUT) as response:
                    await response.read()

        if self._reconnection_path and session is self._session and origin not in self._reconnections:
            task = self._reconnections[origin] = asyncio.create_task(
                open_connection(origin + self._reconnection_path)
            )
            task.add_done_callback(lambda _: self._reconnections.pop(origin))

    @overload
    async def request_json(
        self,
        method: str,
        url: str,
        message: object = None,
        reply_type: None = None,
        *,
        timeout_seconds: float,
        connect_timeout_seconds: float | None = None,
        read_timeout_seconds: float | None = None,
    ) -> None: ...

    @overload
    async def request_json(
        self,
        method: str,
        url: str,
        message: object = None,
        reply_type: type[MessageT] = ...,
        *,
        timeout_seconds: float,
        connect_timeout_seconds: float | None = None,
        read_timeout_seconds: float | None = None,
    ) -> MessageT: ...

    async def request_json(
        self,
        method: str,
        url: str,
        message: object = None,
        reply_type: type[MessageT] | None = None,
        *,
        timeout_seconds: float,
        connect_timeout_seconds: float | None = None,
        read_timeout_seconds: float | None = None,
    ) -> MessageT | None:
        """Send `message` as JSON and decode the reply, all within `timeout_seconds`.

        `read_timeout_seconds` limits each silence of the server.
        """
        options = {} if message is None else {"data": encode_message(message), "headers": JSON_HEADERS}
        # By default aiohttp rounds long timeouts up to a second.
        timeout = aiohttp.ClientTimeout(
            total=max(timeout_seconds, 1e-3),
            connect=connect_timeout_seconds,
            sock_read=read_timeout_seconds,
            ceil_threshold=float("inf"),
        )
        async with self.request(method, url, timeout=timeout, auto_decompress=True, **options) as response:
            body = await read_limited(response.content, _MAX_REPLY_SIZE_BYTES)
        return None if reply_type is None else decode_message(body, reply_type)

    async def download_blob(
        self, url: str, digest: str, store: BlobStore, timeout: aiohttp.ClientTimeout = _STREAM_TIMEOUT
    ) -> None:
        """Stream `url` into `store`. Raise IntegrityError unless the bytes match `digest`."""
        with store.open_writer() as writer:
            await self.complete_download(url, writer, timeout)
            await asyncio.to_thread(writer.finish, digest)

    async def complete_download(self, url: str, writer: BlobWriter, timeout: aiohttp.ClientTimeout) -> None:
        """Resume after every stall or reset, until an attempt makes no progress.

        A stall doubles the timeouts, because a congested link needs longer for one TLS record.
        """
        factor, limits = 1, (timeout.connect, timeout.sock_connect, timeout.sock_read)
        while True:
            start_offset = writer.size_bytes
            connect, sock_connect, sock_read = (seconds and factor * seconds for seconds in limits)
            timeout = aiohttp.ClientTimeout(connect=connect, sock_connect=sock_connect, sock_read=sock_read)
            try:
                return await self.append_download(url, writer, timeout=timeout)
            except UnavailableError as error:
                if writer.size_bytes == start_offset:
                    raise
                if isinstance(error.__cause__, TimeoutError):
                    factor = min(2 * factor, _MAX_TIMEOUT_FACTOR)

    async def append_download(self, url: str, writer: BlobWriter, **options: Any) -> None:
        """Append the bytes of `url` that `writer` does not hold yet."""
        offset = writer.size_bytes
        headers = {"Range": f"bytes={offset}-"} if offset else {}
        async with self.request("GET", url, headers=headers, **options) as response:
            if offset and response.status != 206:
                raise UnavailableError(f"GET {url} ignored the Range header for offset {offset}")
            await copy_to_blob(response.content, writer)


async def read_reply(
    response: aiohttp.ClientResponse, reply_type: type[MessageT], max_size_bytes: int
) -> MessageT:
    """Raise UnavailableError for a body of another type, such as a proxy's maintenance page."""
    try:
        return decode_message(await read_limited(response.content, max_size_bytes), reply_type)
    except InvalidInputError as error:
        raise UnavailableError(
            f"{response.url} did not answer with a {reply_type.__name__}: {error}"
        ) from None


async def _read_error(response: aiohttp.ClientResponse) -> FedlapError:
    if response.status == 413:
        return errors.BodyTooLargeError(
            f"{response.method} {response.url} returned status 413: check the proxy's limit on body size"
        )
    try:
        reply = decode_message(await read_limited(response.content, _MAX_ERROR_SIZE_BYTES), ErrorReply)
    except InvalidInputError:
        # The reply to a HEAD request has no ErrorReply. Nor has a proxy's, whose refusal may be temporary.
        retry_after = response.headers.get("Retry-After", "")
        status = response.status if response.method == "HEAD" or response.status == 404 else None
        reply = ErrorReply(
            next((type_.code for type_ in _ERROR_TYPES if type_.http_status == status), ""),
            f"{response.method} {response.url} returned status {response.status}",
            float(retry_after) if retry_after.isdecimal() else None,
        )
    for error_type in _ERROR_TYPES:
        if error_type.code == reply.code:
            return error_type(reply.message)
    error_class = errors.OverloadedError if reply.code == errors.OverloadedError.code else UnavailableError
    return error_class(reply.message, reply.retry_after_seconds, reply.leader_url)
