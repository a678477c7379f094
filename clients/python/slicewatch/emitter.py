"""Stamps events, and gives and takes their causal tags."""

from __future__ import annotations

import json
import logging
import os
import re
import threading
import time
import weakref
from collections.abc import Iterable, Mapping
from decimal import Decimal
from uuid import UUID

from . import tags
from .spool import Spool, clients_folder

_MAX_EVENT_BYTES = 256 << 10
_MAX_AHEAD_NS = 1_000_000_000
# Signing a tag moves the source's time on a little, so one that is this far ahead does not sign.
_MAX_SIGNING_LIFT_NS = 2_000_000
# Events this long before a received tag are ordered before it by their times alone.
_QUIET_NS = 20_000_000
_UNWATCHED_WARNING_NS = 5_000_000_000

_logger = logging.getLogger("slicewatch")
_emitters: weakref.WeakSet[Emitter] = weakref.WeakSet()


def _as_json(value: object) -> str | None:
    return str(value) if isinstance(value, (Decimal, UUID)) else None


_encode = json.JSONEncoder(separators=(",", ":"), default=_as_json).encode


class Emitter:
    """One source of events. Make one for each service instance, and share it between threads.

    `events` are the types that it emits, as the rules name them. Rules that use them wait for it.
    """

    def __init__(
        self,
        source: str,
        events: Iterable[str],
        *,
        spool_dir: str | os.PathLike[str] | None = None,
        buffer_bytes: int = 32 << 20,
    ):
        names = [] if isinstance(events, str) else list(events)
        if not names or not all(re.fullmatch("[A-Za-z][A-Za-z0-9_]{0,511}", n) for n in names):
            raise ValueError("events must be a list of the names of event types")
        if len(source.encode()) > 512:
            raise ValueError("a source's name is at most 512 bytes")
        self._source = source
        self._events = names
        self._spool_dir = spool_dir
        self._buffer_bytes = buffer_bytes
        self._lock = threading.RLock()
        self._spool: Spool | None = self._open_spool()
        self._last_event_ns = 0
        self._last_ns = 0
        self._watched_by_ns: int | None = time.monotonic_ns() + _UNWATCHED_WARNING_NS
        self._quiet_until_ns = 0
        _emitters.add(self)

    def _open_spool(self) -> Spool:
        folder = clients_folder(self._spool_dir)
        return Spool(folder, self._source, self._events, self._buffer_bytes)

    def emit(
        self,
        event: str,
        fields: Mapping[str, object],
        *,
        after: str | bytes | None = None,
        trace: str | None = None,
    ) -> bool:
        """Writes an event to the spool. It never raises, and never waits for the agent.

        `after` is a causal tag, and `trace` a W3C trace ID or traceparent for the evidence.
        It returns false if the event was dropped, which is a gap.
        """
        cause_ns = tags.parse(after)
        body = self._describe(event, fields, trace)
        with self._lock:
            try:
                problem = self._write(body, cause_ns)
            except OSError as error:
                problem = f"lost an event, and cannot tell the agent: {error}"
        if problem:
            self._warn(problem)
        elif self._watched_by_ns and time.monotonic_ns() > self._watched_by_ns:
            self._watched_by_ns = None
            if not self.is_watched():
                self._warn("is not watched yet. Is `slicewatch agent` running on this host?")
        return not problem

    @staticmethod
    def _describe(event: str, fields: Mapping[str, object], trace: str | None) -> bytes | None:
        try:
            members = dict(fields)
            members["@event"] = event
            if trace:
                members["trace"] = trace
            body = _encode(members).encode()
        except Exception:
            return None
        return body if len(body) <= _MAX_EVENT_BYTES else None

    def _write(self, body: bytes | None, cause_ns: int) -> str | None:
        """Returns what went wrong, if anything did."""
        spool = self._spool = self._spool or self._open_spool()
        moment_ns = time.monotonic_ns()
        if body is None:
            spool.drop(moment_ns)
            return "dropped an event that is too large, or cannot be written as JSON"
        now_ns = self._now_ns(spool, moment_ns)
        problem = None
        if cause_ns > now_ns + _MAX_AHEAD_NS:
            body = body[:-1] + b',"@lost":true}'
            cause_ns = tags.NONE
            problem = "dropped an event whose tag is over 1 s ahead of the cluster"
        elif cause_ns:
            body = body[:-1] + b',"@after":"%b"}' % tags.to_text(cause_ns).encode()
        self._last_ns = self._last_event_ns = max(now_ns, self._last_ns + 1, cause_ns + 1)
        if not spool.append(moment_ns, self._last_ns, body):
            return "is dropping events, because its buffer is full"
        return problem

    def _now_ns(self, spool: Spool, moment_ns: int) -> int:
        now_ns = spool.cluster_time_ns(moment_ns)
        if self._last_ns > now_ns + 2 * _MAX_AHEAD_NS:
            # That time came from a wall clock that has proved wrong.
            self._last_ns = self._last_event_ns = now_ns
        return now_ns

    def tag(self, after: str | bytes | None = None) -> str:
        """Gives a causal tag that follows every event so far, and a received tag if given one."""
        received_ns = tags.parse(after)
        with self._lock:
            if received_ns > self._last_event_ns + _QUIET_NS:
                return tags.to_text(received_ns)
            if self._spool:
                now_ns = self._now_ns(self._spool, time.monotonic_ns())
                if self._last_ns - now_ns <= _MAX_SIGNING_LIFT_NS:
                    self._last_ns = tags.sign(max(now_ns, self._last_ns), self._spool.incarnation)
            return tags.to_text(max(self._last_ns, received_ns))

    def is_watched(self) -> bool:
        """Tells whether the cluster has heard of this source, and so waits for its events."""
        spool = self._spool
        return spool is not None and spool.is_watched()

    def wait_until_watched(self, timeout: float = 2.0) -> bool:
        """Waits, for so many seconds at most, until `is_watched`, and returns that."""
        deadline = time.monotonic() + timeout
        while not self.is_watched() and time.monotonic() < deadline:
            time.sleep(0.01)
        return self.is_watched()

    def close(self) -> None:
        """Ends the source, as the end of the process does. The agent sends what is left."""
        with self._lock:
            if self._spool:
                self._spool.close()
                self._spool = None

    def __enter__(self) -> Emitter:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _warn(self, problem: str) -> None:
        if time.monotonic_ns() >= self._quiet_until_ns:
            self._quiet_until_ns = time.monotonic_ns() + 60_000_000_000
            _logger.warning("the source %s %s", self._source, problem)

    def _restart_in_child(self) -> None:
        """A forked process is a source of its own, under the same name."""
        self._lock = threading.RLock()
        if self._spool:
            self.close()
            self._spool = self._open_spool()


def _restart_all_in_child() -> None:
    for emitter in list(_emitters):
        emitter._restart_in_child()


os.register_at_fork(after_in_child=_restart_all_in_child)
