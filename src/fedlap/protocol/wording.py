"""Counts in messages."""


def format_count(count: int, singular: str, plural: str | None = None) -> str:
    """Return "1 client" or "2 clients". The two forms may include a verb."""
    return f"{count} {singular if count == 1 else plural or f'{singular}s'}"
