"""The hash by which a client chooses its servers."""

import hashlib
import math


def compute_rank(client_id: str, server_name: str) -> float:
    """Rendezvous hash: the loss of a server moves only that server's clients.

    Ranks are exponentially distributed, so the lowest rank / weight picks in proportion to the weights.
    """
    digest = hashlib.sha256(f"{client_id}/{server_name}".encode()).digest()
    return -math.log1p(-int.from_bytes(digest[:4]) / 2**32)
