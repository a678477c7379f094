"""Causal tags: times, in nanoseconds since 1970, that their bearers come after."""

from __future__ import annotations

import re
from datetime import datetime

NONE = 0
_STEP = 1 << 16
_MASK = (1 << 64) - 1
_RFC_3339 = re.compile(r"([\d-]{10}[T ][\d:]{8})(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)", re.ASCII)


def sign(time_ns: int, incarnation: int) -> int:
    """Rounds a time up until its low 16 bits are a hash of the rest and of its source."""
    signed = _with_signature(time_ns, incarnation)
    return signed if signed >= time_ns else _with_signature(time_ns + _STEP, incarnation)


def _with_signature(time_ns: int, incarnation: int) -> int:
    high = time_ns >> 16
    mixed = (incarnation + high * 0x9E3779B97F4A7C15) & _MASK
    mixed = ((mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9) & _MASK
    mixed = ((mixed ^ mixed >> 27) * 0x94D049BB133111EB) & _MASK
    return high << 16 | mixed >> 48


def to_text(tag: int) -> str:
    """Gives 20 hex digits, of which the last four detect damage."""
    return f"{tag:016x}{tag % 65521 + 1:04x}"


def parse(text: object) -> int:
    """Reads hex digits, RFC 3339 or nanoseconds. Anything else orders nothing."""
    if isinstance(text, bytes):
        text = text.decode("ascii", "replace")
    if not isinstance(text, str):
        return NONE
    if re.fullmatch("[0-9a-fA-F]{20}", text):
        tag = int(text[:16], 16)
        return tag if to_text(tag) == text.lower() else NONE
    if re.fullmatch("[0-9]{1,19}", text):
        return int(text)
    parts = _RFC_3339.fullmatch(text.upper())
    if not parts:
        return NONE
    try:
        second = datetime.fromisoformat(parts[1] + parts[3].replace("Z", "+00:00"))
    except ValueError:
        return NONE
    return max(NONE, int(second.timestamp()) * 10**9 + int((parts[2] or "").ljust(9, "0")))
