"""A user's rating of a reply, in the spellings that apps and data sets use."""

import re
from collections.abc import Iterator
from typing import Any, Literal

from fedlap.training.chats.record_fields import normalise_name, quote_name

Feedback = Literal["up", "down"]

_PREFIX = r"(?:(?:user|human|is|was)_)?"
_LIKE = r"thumbs?_?up|liked?|upvoted?|helpful|accepted|approved|correct|good|positive"
_DISLIKE = (
    r"thumbs?_?down|disliked?|downvoted?|(?:un|not_)helpful|rejected|dismissed|regenerated|incorrect|bad"
    r"|negative|flagged|reported"
)
_LIKE_NAME, _DISLIKE_NAME = (re.compile(rf"{_PREFIX}(?:{words})") for words in (_LIKE, _DISLIKE))
_RATING_NAME = re.compile(
    rf"{_PREFIX}(?:feedback|rating|vote|thumbs?|reaction|stars?)(?:_(?:type|value|score|rating))?"
)
# A curator's score or a class label has no fixed scale, so only its clearly negative values count.
_SCORE_NAME = re.compile(rf"{_PREFIX}(?:score|reward|label)")
_CONTAINER_NAMES = ("metadata", "meta")
_UP_VALUE = re.compile(rf"up|true|yes|\U0001f44d.?|{_LIKE}")
_DOWN_VALUE = re.compile(rf"down|false|no|\U0001f44e.?|{_DISLIKE}")
_NUMBER = re.compile(r"[+-]?\d+(?:\.\d+)?")
_REMEDY = 'add `"feedback": "up"` or `"down"` beside it, or remove it'


class UnknownScaleError(ValueError):
    """A rating above 1. On such a scale 1 can be the worst, so no rating of the file can be trusted."""


def _normalise_words(text: str) -> str:
    return re.sub(r"[ -]", "_", normalise_name(text))


def _parse_value(value: Any) -> Feedback | float | None:
    """Return a number above 1 as it is, and None for any other value without a clear meaning."""
    if _NUMBER.fullmatch(number_text := str(value).strip()):
        number = float(number_text)
        return "down" if number <= 0 else "up" if number == 1 else number if number > 1 else None
    text = _normalise_words(str(value))
    return "up" if _UP_VALUE.fullmatch(text) else "down" if _DOWN_VALUE.fullmatch(text) else None


def _iterate_ratings(
    values: dict[str, Any], is_rating: bool = False
) -> Iterator[tuple[str, Feedback | float | None]]:
    """Yield each rating's field name and meaning. `is_rating` is true for the object of a rating field."""
    for name, value in values.items():
        key = _normalise_words(name)
        if value in (None, "", [], {}):
            continue
        has_rating_name = bool(_RATING_NAME.fullmatch(key)) or (
            is_rating and key in ("value", "type", "score")
        )
        if isinstance(value, dict):
            if has_rating_name or key in _CONTAINER_NAMES:
                nested_ratings = list(_iterate_ratings(value, has_rating_name))
                yield from nested_ratings or [(name, None)] * has_rating_name
            continue
        rating = _parse_value(value)
        if has_rating_name:
            yield name, 2.0 if "star" in key and rating == "up" else rating
        elif _LIKE_NAME.fullmatch(key) and isinstance(rating, str):
            yield name, rating
        elif _DISLIKE_NAME.fullmatch(key):
            # The text of `rejected` is another reply, even if it is "Yes".
            if rating == "up" and not (key == "rejected" and isinstance(value, str)):
                yield name, "down"
        elif _SCORE_NAME.fullmatch(key) and rating == "down":
            yield name, "down"


def take_feedback(values: dict[str, Any], is_decided: bool) -> Feedback | None:
    """Remove the ratings from the unread `values` of a record or a message, and return their meaning.

    Any dislike outweighs a like. An unclear rating raises ValueError, unless a clear one stands beside it
    or `is_decided` says that another field marks the reply as good or bad.
    """
    ratings = list(_iterate_ratings(values))
    for name in list(values):
        if _RATING_NAME.fullmatch(_normalise_words(name)) or name in dict(ratings):
            del values[name]
    meanings = {rating for _, rating in ratings}
    if "down" in meanings:
        return "down"
    if "up" in meanings:
        return "up"
    if ratings and not is_decided:
        name, rating = ratings[0]
        if rating is None:
            raise ValueError(f"{quote_name(name)} is neither a like nor a dislike; {_REMEDY}")
        raise UnknownScaleError(f"{quote_name(name)} has an unknown scale; {_REMEDY}, in every rated chat")
    return None
