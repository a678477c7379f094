"""Causal tags, and their text forms."""

from __future__ import annotations

import re
from datetime import datetime
from typing import NamedTuple

_MASK = (1 << 64) - 1
_HEX = re.compile("[0-9a-fA-F]{20}(?:[0-9a-fA-F]{16})?")
_RFC_3339 = re.compile(r"([\d-]{10}[T ][\d:]{8})(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)", re.ASCII)


class Tag(NamedTuple):
    """A time in ns since 1970 that its bearer comes after, and whose events it follows, or 0."""

    time_ns: int
    giver: int = 0


NONE = Tag(0)


def one_event_of(incarnation: int) -> int:
    """Gives the giver of a tag that follows only the source's event with exactly its time."""
    return incarnation ^ _MASK


def to_text(tag: Tag) -> str:
    """Gives hex digits: 16 of the time, 16 of the giver if there is one, and 4 to detect damage."""
    time_ns, giver = tag
    if giver:
        return "%036x" % (time_ns << 80 | giver << 16 | _check(time_ns, giver))
    return "%020x" % (time_ns << 16 | _check(time_ns, giver))


def _check(time_ns: int, giver: int) -> int:
    return (time_ns + giver) % 65521 + 1


def parse(text: object) -> Tag:
    """Reads hex digits, a time, or TIME@SOURCE. Anything else orders nothing."""
    if isinstance(text, bytes):
        text = text.decode("utf-8", "replace")
    if not isinstance(text, str):
        return NONE
    if _HEX.fullmatch(text):
        bits = int(text, 16)
        time_ns, giver = (bits >> 16, 0) if len(text) == 20 else (bits >> 80, bits >> 16 & _MASK)
        return Tag(time_ns, giver) if _check(time_ns, giver) == bits & 0xFFFF else NONE
    time, mark, name = text.partition("@")
    time_ns = _parse_time(time)
    if not time_ns or (mark and not name):
        return NONE
    return Tag(time_ns, _named(name) if name else 0)


def _named(name: str) -> int:
    """Gives the FNV-1a hash of a source's name."""
    hashed = 0xCBF29CE484222325
    for byte in name.encode("utf-8", "replace"):
        hashed = ((hashed ^ byte) * 0x100000001B3) & _MASK
    return hashed


def _parse_time(text: str) -> int:
    """Reads RFC 3339 or nanoseconds, and gives 0 for anything else."""
    if re.fullmatch("[0-9]{1,19}", text):
        return int(text)
    parts = _RFC_3339.fullmatch(text.upper())
    if not parts:
        return 0
    try:
        second = datetime.fromisoformat(parts[1] + parts[3].replace("Z", "+00:00"))
    except ValueError:
        return 0
    return max(0, int(second.timestamp()) * 10**9 + int((parts[2] or "").ljust(9, "0")))
