"""Calls a cluster's nodes over HTTP, for an emitter that has no agent."""

from __future__ import annotations

import http.client
import json
import os
import re
import ssl
import time
from pathlib import Path
from typing import Any, NamedTuple

_ADDRESS = re.compile(r"(\[[0-9A-Za-z:.%]+]|[^\s:/\[\]]+):[0-9]{1,5}")
_TIME_TIMEOUT_S = 0.5
_BATCH_TIMEOUT_S = 1.5
# A monotonic clock may gain or lose one part in this many against the cluster's.
_DRIFT = 800
# Linux lets a time daemon slew it by at most one part in this many.
_FASTEST_SLEW = 10
_LOOKS_APART_NS = 50_000_000
# A look at two clocks that takes longer was interrupted.
_PROMPT_NS = 20_000
# OpenSSL's flag to ignore a certificate's dates, which module ssl does not name.
_NO_CHECK_TIME = 0x200000


def drift_ns(passed_ns: int) -> int:
    return abs(passed_ns) // _DRIFT


class Reading(NamedTuple):
    """The least and the most by which the cluster's time was ahead of a monotonic moment."""

    moment_ns: int
    low_ns: int
    high_ns: int
    # The total of Slews by then, if it is known.
    slewed_ns: int | None = None

    def width_ns(self) -> int:
        return self.high_ns - self.low_ns

    def span(self, later: Reading, moment_ns: int) -> tuple[int, int]:
        """Gives the earliest and latest time of a moment between two readings."""
        lows, highs = [], []
        for reading in (self, later):
            moved_ns = drift_ns(moment_ns - reading.moment_ns)
            lows.append(reading.low_ns - moved_ns)
            highs.append(reading.high_ns + moved_ns)
        nearest_ns = min(abs(moment_ns - reading.moment_ns) for reading in (self, later))
        slew_ns = nearest_ns // _FASTEST_SLEW
        if self.slewed_ns is not None and later.slewed_ns is not None:
            slew_ns = min(slew_ns, abs(later.slewed_ns - self.slewed_ns))
        return moment_ns + min(lows) - slew_ns, moment_ns + max(highs) + slew_ns


class Watch(NamedTuple):
    """How much slew an emitter has seen since a reading, or since its start if that moment is 0."""

    reading_moment_ns: int
    slewed_ns: int
    until_ns: int
    # The monotonic clock's lead on the unslewed one by then. Node cannot read it.
    lead_ns: int | None = None


def _slew_ns(passed_ns: int, gained_ns: int) -> int:
    """Gives the part of a change in the lead that drift does not explain."""
    return max(0, abs(gained_ns) - drift_ns(passed_ns) // 2 - _PROMPT_NS)


class Slews:
    """Adds up how far a time daemon has moved the monotonic clock, beyond its allowed drift.

    Nothing else would show a slew that is undone between two readings.
    """

    def __init__(self) -> None:
        # The last look's moment and lead on the unslewed clock, and the total. They are one value,
        # so that any thread may look without a lock.
        self._last = (0, 0, 0)
        self.look(time.monotonic_ns())

    def look(self, moment_ns: int) -> int:
        """Gives the total. Call it at every event and reading, with the moment."""
        looked_ns, lead_ns, total_ns = self._last
        if moment_ns - looked_ns < _LOOKS_APART_NS:
            return total_ns
        start_ns = time.monotonic_ns()
        new_lead_ns = start_ns - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        if time.monotonic_ns() - start_ns <= _PROMPT_NS:
            total_ns += _slew_ns(start_ns - looked_ns, new_lead_ns - lead_ns) if looked_ns else 0
            self._last = (start_ns, new_lead_ns, total_ns)
        return total_ns

    def since(self, reading: Reading | None) -> Watch:
        self.look(time.monotonic_ns())
        looked_ns, lead_ns, total_ns = self._last
        if not reading:
            return Watch(0, total_ns, looked_ns, lead_ns)
        return Watch(reading.moment_ns, total_ns - (reading.slewed_ns or 0), looked_ns, lead_ns)

    def before(self, watch: Watch, moment_ns: int) -> int | None:
        """Gives the total at the start of a dead emitter's watch, had this seen all the slew that
        bears on its events up to a moment. Without a reading of its own, that is all until now.
        """
        self.look(time.monotonic_ns())
        looked_ns, lead_ns, total_ns = self._last
        seen_ns = watch.slewed_ns + max(0, moment_ns - watch.until_ns) // _FASTEST_SLEW
        if watch.reading_moment_ns:
            return total_ns - seen_ns
        if watch.lead_ns is None or not (watch.until_ns and looked_ns):
            return None
        return total_ns - seen_ns - _slew_ns(looked_ns - watch.until_ns, lead_ns - watch.lead_ns)


class Unanswered(Exception):
    """A call that may be made again. `status` is the node's, or 0 if it gave none."""

    def __init__(self, problem: str, status: int):
        super().__init__(problem)
        self.status = status


class Cluster:
    """What all incarnations of one emitter know of their cluster."""

    def __init__(self, addresses: str, credentials: str | os.PathLike[str] | None):
        self.seeds = [address.strip() for address in addresses.split(",")]
        if not all(_ADDRESS.fullmatch(address) for address in self.seeds):
            raise ValueError("cluster must be HOST:PORT, or several with commas between")
        self.nodes = self.seeds
        self.node = self.seeds[0]
        self.offset_ns = time.time_ns() - time.monotonic_ns()
        self.knows_time = False
        self.slews = Slews()
        chosen = credentials or os.environ.get("SLICEWATCH_CREDENTIALS")
        self.credentials = Path(chosen).absolute() if chosen else None
        self.login()

    def login(self) -> tuple[str, ssl.SSLContext] | None:
        """Reads the credentials anew, so that a token can be replaced without a restart."""
        if not self.credentials:
            return None
        text = self.credentials.read_text("ascii", "ignore")
        token = re.search(r"^token=([!-~]+)\s*$", text, re.MULTILINE)
        certificate_at = text.find("-----BEGIN CERTIFICATE-----")
        if not token or certificate_at < 0:
            raise ValueError(f"{self.credentials} needs a line token=... and a certificate")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        # Only the cluster's own certificate is trusted, and that proves more than a name does.
        context.check_hostname = False
        # This host's wall clock may be anything.
        context.verify_flags |= _NO_CHECK_TIME
        context.load_verify_locations(cadata=text[certificate_at:])
        return token[1], context


class Caller:
    """One thread's connection. After a failure it turns to the next node."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._node = cluster.node
        self._connection: http.client.HTTPConnection | None = None
        self._headers: dict[str, str] = {}
        self._failures = 0

    def read_clock(self) -> Reading:
        asked_ns, now = self._call("/v1/time", None, _TIME_TIMEOUT_S)
        answered_ns = time.monotonic_ns()
        error_ns = now["error_ns"] + drift_ns(answered_ns - asked_ns)
        return Reading(
            asked_ns,
            now["time_ns"] - error_ns - answered_ns,
            now["time_ns"] + error_ns - asked_ns,
            self._cluster.slews.look(answered_ns),
        )

    def relay(self, batch: bytes) -> dict[str, Any]:
        return self._call("/v1/relay", batch, _BATCH_TIMEOUT_S)[1]

    def _call(self, path: str, body: bytes | None, timeout_s: float) -> tuple[int, dict[str, Any]]:
        """Gives the moment of the request, and the answer."""
        status = 0
        timeout_s *= 1 << min(3, self._failures // len(self._cluster.nodes))
        try:
            connection = self._connect(timeout_s)
            asked_ns = time.monotonic_ns()
            connection.request("POST" if body else "GET", path, body, self._headers)
            response = connection.getresponse()
            status = response.status
            answer = json.loads(response.read())
            if status != 200 or ("position" if body else "time_ns") not in answer:
                raise ValueError(answer.get("error", "it is not a Slicewatch node"))
        except Exception as error:
            problem = f"{self._node}: {error}"
            self._failures += 1
            self.turn_to_next()
            raise Unanswered(problem, status) from error
        self._failures = 0
        self._cluster.node = self._node
        if named := response.getheader("Slicewatch-Nodes"):
            self._cluster.nodes = list(dict.fromkeys(self._cluster.seeds + named.split(",")))
        return asked_ns, answer

    def _connect(self, timeout_s: float) -> http.client.HTTPConnection:
        if not (self._connection and self._connection.sock):
            if login := self._cluster.login():
                self._headers = {"Authorization": f"Bearer {login[0]}"}
                self._connection = http.client.HTTPSConnection(self._node, context=login[1])
            else:
                self._connection = http.client.HTTPConnection(self._node)
            self._connection.timeout = timeout_s
            self._connection.connect()
        self._connection.sock.settimeout(timeout_s)
        return self._connection

    def turn_to_next(self) -> None:
        self.close()
        nodes = self._cluster.nodes
        index = nodes.index(self._node) + 1 if self._node in nodes else 0
        self._node = nodes[index % len(nodes)]

    def close(self) -> None:
        connection, self._connection = self._connection, None
        try:
            if connection:
                connection.close()
        except OSError:
            pass
