"""Forward proxies, as HTTPS_PROXY, ALL_PROXY and NO_PROXY name them in upper or lower case."""

import base64
import contextlib
import functools
import ipaddress
import re
import urllib.request
from collections.abc import Mapping

import aiohttp
from yarl import URL


def _parse_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def _is_loopback(host: str) -> bool:
    return address.is_loopback if (address := _parse_address(host)) else host == "localhost"


class ProxySettings:
    """`variables` has the form of urllib.request.getproxies_environment()."""

    def __init__(self, variables: Mapping[str, str]) -> None:
        self._variable_name = "HTTPS_PROXY" if "https" in variables else "ALL_PROXY"
        self._value = variables.get("https", variables.get("all", "")).strip()
        self._exclusions = re.findall(r"[^,\s]+", variables.get("no", ""))

    @property
    def is_set(self) -> bool:
        return bool(self._value)

    @functools.cached_property
    def _url(self) -> URL | None:
        """None unless the value names an HTTP proxy."""
        with contextlib.suppress(ValueError):
            url = URL(self._value if "://" in self._value else f"http://{self._value}")
            return url if url.scheme == "http" and url.host and url.port else None
        return None

    def covers_url(self, url: URL) -> bool:
        """Return whether a proxy is set, and NO_PROXY does not list the host of `url`."""
        if not self.is_set or "*" in self._exclusions:
            return False
        if address := _parse_address(url.host or ""):
            for entry in self._exclusions:
                with contextlib.suppress(ValueError):
                    if address in ipaddress.ip_network(entry, strict=False):
                        return False
        names = ",".join(entry.removeprefix("*") for entry in self._exclusions)
        return not urllib.request.proxy_bypass_environment(  # type: ignore[attr-defined]
            f"{url.host_subcomponent}:{url.port}", {"no": names}
        )

    def describe_route(self, url: str) -> str:
        """Return a suffix for the error of a request to `url`. It has no password."""
        if not (self.is_set and self.covers_url(URL(url))):
            return ""
        if self._url is None:
            return f" ({self._variable_name} is not used, because it is not of the form http://HOST:PORT)"
        return f" (through the proxy {self._url.origin()} of {self._variable_name}; NO_PROXY exempts a host)"

    async def route_request(
        self, request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """An aiohttp middleware. A server on this host's loopback address is always reached directly."""
        if self._url is None or not self.covers_url(request.url):
            return await send(request)
        if _is_loopback(request.url.host or ""):
            try:
                return await send(request)
            except aiohttp.ClientConnectorError as error:
                if isinstance(error, aiohttp.ClientSSLError):
                    raise
        headers = {}
        if self._url.user is not None:
            credentials = f"{self._url.user}:{self._url.password or ''}".encode()
            headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
        request.update_proxy(self._url.origin(), None, headers)
        return await send(request)
