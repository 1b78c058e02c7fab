"""The dashboard's static files. They hold no data, so they need no token."""

from importlib.resources import files

from aiohttp import web

from fedlap.runtime.config import NodeConfig
from fedlap.transport.access import PUBLIC

_SCRIPT_NAMES = ("charts.js", "connection.js", "funnel.js", "page.js", "views.js")
_FILES = {
    "/dashboard": ("index.html", "text/html"),
    "/dashboard/style.css": ("style.css", "text/css"),
    **{f"/dashboard/{name}": (name, "text/javascript") for name in _SCRIPT_NAMES},
}


def read_page_file(file_name: str) -> str:
    return files("fedlap.coordinator.dashboard").joinpath(file_name).read_text(encoding="utf-8")


def create_page_routes(config: NodeConfig) -> list[web.RouteDef]:
    texts = {path: read_page_file(file_name) for path, (file_name, _) in _FILES.items()}
    # The grammar of a policy's sources has no IPv6 addresses.
    sources = [f"https://*:{peer.port}" if ":" in peer.host else peer.url for peer in config.coordinators]
    headers = {
        "Content-Security-Policy": (
            f"default-src 'self'; connect-src 'self' {' '.join(sources)}; img-src data:; "
            "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
        ),
        "X-Content-Type-Options": "nosniff",
        "Cache-Control": "no-cache",
    }

    async def send_page_file(request: web.Request) -> web.Response:
        _, content_type = _FILES[request.path]
        return web.Response(text=texts[request.path], content_type=content_type, headers=headers)

    return [web.get(path, send_page_file, roles=PUBLIC) for path in _FILES]
