"""A buffer in memory, and a thread that relays it to the cluster as an agent would."""

from __future__ import annotations

import contextlib
import json
import re
import secrets
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from . import copies, unheard
from .cluster import Caller, Cluster, Reading, Unanswered, drift_ns
from .spool import SpoolFolder

_PROMISE_EVERY_S = 0.2
_RETRY_PAUSE_S = 0.1
_FIRST_ANSWER_WAIT_S = 2.0
# How long a live emitter on this host may go unheard while this one is answered.
_UNHEARD_WAIT_S = 20.0
_BATCH_BYTES = 256 << 10
# What an event takes in the buffer, beside its JSON.
_OVERHEAD_BYTES = 200
# The most that a tag may put an event ahead, and the widest error bound that is no gap.
_SECOND_NS = 1_000_000_000
# A batch has one bound, so an event whose own is wider by over this starts another.
_SHARED_ERROR_NS = 5_000_000
_WIDE_READING_NS = 250_000_000
_MOST_READINGS = 8
# After a stall that is longer than a failover, the cluster is slow to answer for a while.
_SHORTEST_STALL_NS = 2 * _SECOND_NS
_LONGEST_RUSH_NS = 3 * _SECOND_NS
_NARROW_READING_NS = 40_000_000
_LEAST_SUSPENSION_NS = 20_000_000

_Answer = TypeVar("_Answer")


class _Event(NamedTuple):
    moment_ns: int
    time_ns: int
    json: bytes


def _suspended_ns() -> int:
    """Grows by the time for which the host is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns()


def _header(source: str, incarnation: int, types: list[str]) -> dict[str, object]:
    """Gives that of a first batch, which has no events and promises nothing."""
    log = {"name": source, "incarnation": incarnation, "types": types, "delayNs": 0}
    zeros = dict.fromkeys(("from", "next", "errorNs", "promiseNs", "mostImpliedNs"), 0)
    log["host"] = socket.gethostname()
    return {**zeros, "log": log, "losses": [], "closes": False}


def _encode(header: dict[str, object], records: list[tuple[int, bytes]]) -> bytes:
    text = json.dumps(header).encode()
    events = b"".join(struct.pack(">qi", ns, len(event)) + event for ns, event in records)
    return struct.pack(">i", len(text)) + text + events


class _Buffer:
    """What a relay sends. By itself it stands for a dead emitter's."""

    def __init__(
        self,
        cluster: Cluster,
        source: str,
        incarnation: int,
        types: list[str],
        warn: Callable[[str], None],
    ):
        self.incarnation = incarnation
        self.cluster = cluster
        self.source = source
        self.warn = warn
        self.types = types
        self.events: deque[_Event] = deque()
        self.drops = (0, 0)
        self.is_closed = False
        self.suspended_ns = _suspended_ns()
        self.is_child: Callable[[], bool] = lambda: True
        self.shared: Path | None = None
        self.notes: unheard.OthersNotes | None = None
        self.copy: copies.OwnCopy | None = None


class DirectSpool(_Buffer):
    """One incarnation of a source. Each field has one writer, so no signal can find a lock held."""

    def __init__(
        self,
        cluster: Cluster,
        source: str,
        events: list[str],
        buffer_bytes: int,
        warn: Callable[[str], None],
        folder: SpoolFolder,
        is_child: Callable[[], bool],
    ):
        super().__init__(cluster, source, secrets.randbits(63), list(events), warn)
        self.knows_time = False
        self._buffer_bytes = buffer_bytes
        self._written_bytes = 0
        self._answer_due_s = time.monotonic() + _FIRST_ANSWER_WAIT_S
        self.is_child = is_child
        self._note: unheard.OwnNote | None = None
        # An emitter without an agent also runs where no folder can be written.
        with contextlib.suppress(OSError):
            shared = folder.subfolder(unheard.folder_name(cluster.seeds, cluster.credentials))
            self._note = unheard.OwnNote(shared, self.incarnation, source, self.types)
            self.notes = unheard.OthersNotes(shared, self.incarnation)
            self.shared = shared
            self.copy = copies.OwnCopy(shared, self.incarnation, source, events, self.suspended_ns)
        self._relay = _Relay(self)
        self._thread = threading.Thread(target=self._relay.run, name="slicewatch", daemon=True)
        try:
            self._thread.start()
        except RuntimeError as error:
            # Python starts none once it is exiting. The close then does the sending.
            self._relay.problem = f"cannot start the thread that sends: {error}"

    def is_intact(self) -> bool:
        return not self.is_closed

    def cluster_time_ns(self, moment_ns: int) -> int:
        self.knows_time = self.cluster.knows_time
        return moment_ns + self.cluster.offset_ns

    def append(self, moment_ns: int, time_ns: int, event: bytes) -> bool:
        self.cluster.slews.look(moment_ns)
        if self._note and not self.is_watched():
            self._note.cover(moment_ns)
        if self._written_bytes - self._relay.sent_bytes >= self._buffer_bytes:
            return False
        self._written_bytes += len(event) + _OVERHEAD_BYTES
        try:
            if self.copy:
                self.copy.append(moment_ns, time_ns, event)
            self.events.append(_Event(moment_ns, time_ns, event))
        except BaseException:
            # A signal's handler may raise between the two, whose positions would then differ.
            if self.copy:
                self.copy.give_up()
            raise
        return True

    def drop(self, moment_ns: int, event: str) -> None:
        if isinstance(event, str) and re.fullmatch("[A-Za-z][A-Za-z0-9_]{0,511}", event):
            if event not in self.types:
                self.types = [*self.types, event]
                if self.copy:
                    self.copy.give_up()
        first_ns, last_ns = self.drops
        self.drops = (first_ns if last_ns > self._relay.told_ns else moment_ns, moment_ns)
        if self.copy:
            self.copy.drop(*self.drops)

    def is_watched(self) -> bool:
        return self._relay.is_watched

    def wait_for_first_answer(self) -> bool:
        """Waits until it is watched, but only in its first seconds. Gives whether it is."""
        while not self.is_watched() and time.monotonic() < self._answer_due_s:
            time.sleep(0.002)
        return self.is_watched()

    def problem(self) -> str:
        unanswered = "" if self.is_watched() else "has had no answer from the cluster"
        return self._relay.problem or unanswered

    def finish(self, timeout_s: float) -> str:
        """Sends the rest and closes the source. Gives what kept it from that, if anything did."""
        if not self.is_closed:
            self.is_closed = True
            self._relay.pause.release()
        if self._thread.ident is None:
            self._relay.run(time.monotonic() + timeout_s)
        else:
            self._thread.join(timeout_s)
        if self._relay.has_ended:
            return ""
        return self.problem() or "is still waiting for the cluster"


class _Relay:
    """Gives events their error bounds, and sends each batch until the cluster has it."""

    def __init__(self, spool: _Buffer):
        self.sent_bytes = 0
        self.told_ns = 0
        self.is_watched = False
        self.has_ended = False
        self.problem = ""
        # Releasing it ends the pause between two batches.
        self.pause = threading.Lock()
        self.pause.acquire()
        self._spool = spool
        self._caller = Caller(spool.cluster)
        self._deadline_s = float("inf")
        # The last reading, the moment by which it was answered, and the reading before it.
        self._reading: Reading | None = None
        self._answered_ns = 0
        self._earlier: Reading | None = None
        # The one that its copy has.
        self._saved: Reading | None = None
        # When the cluster last told the time. After a stall, how narrow a reading is worth
        # waiting for, and until when.
        self._heard_ns = time.monotonic_ns()
        self._narrow_ns = self._rush_ends_ns = 0
        # Each event has the readings that were taken before and after it.
        self._backlog: deque[tuple[_Event, Reading, Reading]] = deque()
        self._position = 0
        self._promise_ns = 0
        self._collected_ns = 0
        self._closed_ns = 0
        self._is_left = False
        # The total of slews at the source's start, if it is known.
        self._first_slewed_ns: int | None = 0

    def run(self, deadline_s: float = float("inf")) -> None:
        self._deadline_s = deadline_s
        self._note_watch()
        try:
            while not self.has_ended:
                due_s = time.monotonic() + _PROMISE_EVERY_S
                self._send_next()
                if not self._backlog and not self._spool.is_closed:
                    self.pause.acquire(timeout=max(0, due_s - time.monotonic()))
        except Unanswered:
            pass
        finally:
            self._caller.close()

    def _send_next(self) -> None:
        is_closed = self._spool.is_closed
        shared, told_ns = self._spool.shared, self.told_ns
        owes_others = shared is not None and not copies.finish_left_ones(shared, self._finish)
        promise_ns, losses = self._collect()
        oldest = self._backlog[0][1] if self._backlog else self._earlier
        records, error_ns, size = self._take_batch()
        if self._backlog:
            event, before, after = self._backlog[0]
            promise_ns = min(promise_ns, before.span(after, event.moment_ns)[0] - 1)
        if is_closed:
            self._closed_ns = self._closed_ns or self._collected_ns
        # A main process is often the last that could tell of its children, so its close waits.
        is_last = is_closed and not self._spool.is_child()
        awaited = self._settle_unheard(_FIRST_ANSWER_WAIT_S if is_last else _UNHEARD_WAIT_S)
        promise_ns = min([promise_ns, *(self._span(moment_ns)[0] - 1 for moment_ns in awaited)])
        self._promise_ns = max(self._promise_ns, promise_ns)
        lingers = is_last and any(moment_ns < self._closed_ns for moment_ns in awaited)
        lingers |= is_last and owes_others and self._collected_ns < self._closed_ns + 2 * _SECOND_NS
        closes = is_closed and not self._backlog and not lingers
        if self._is_left and records:
            # The dead one's last batch may yet bring these, and this one then counts for nothing.
            closes, self.told_ns = False, told_ns
        copy = self._spool.copy
        if copy and oldest:
            progress = copies.Progress(*oldest[:3], self._promise_ns, told_ns, self.is_watched)
            copy.save(progress, self._position)
            self._saved = oldest
        self._deliver(records, error_ns, losses, closes)
        if self._spool.notes:
            self._spool.notes.remove_those_of(self._spool.incarnation)
        if copy and closes:
            copy.remove()
        self.sent_bytes += size
        self.is_watched = True
        self.problem = ""
        self.has_ended = closes
        if lingers and not self._backlog:
            time.sleep(_RETRY_PAUSE_S)

    def _finish(self, left: copies.LeftCopy) -> bool:
        """Sends what a dead emitter left, and closes its source. It stops at the first failure."""
        own = self._spool
        other = _Relay(_Buffer(own.cluster, left.source, left.incarnation, left.types, own.warn))
        other._resume(left)
        if other.has_ended and own.notes:
            own.notes.remove_those_of(left.incarnation)
        return other.has_ended

    def _resume(self, left: copies.LeftCopy) -> None:
        question = _header(left.source, left.incarnation, left.types)
        question["from"] = question["next"] = -1
        saved = left.progress
        with contextlib.closing(self._caller), contextlib.suppress(Unanswered):
            position = self._caller.relay(_encode(question, []))["position"]
            # The cluster forgets a source only long after its end.
            self.has_ended = position < 0 and bool(saved.is_watched)
            self._position, events = left.read(position)
            self._spool.events.extend(map(_Event._make, events))
            self._spool.drops, self._spool.suspended_ns = left.drops, left.suspended_ns
            self._spool.is_closed = self._is_left = True
            last_ns = max([left.drops[1], *(event[0] for event in events)])
            slews = self._spool.cluster.slews
            self._first_slewed_ns = slews.before(left.watch, last_ns) if left.watch else None
            if saved.reading_moment_ns:
                self._reading = Reading(*saved[:3], self._first_slewed_ns)
            self._promise_ns, self.told_ns = saved.promise_ns, saved.told_ns
            self.run(0)

    def _span(self, moment_ns: int) -> tuple[int, int]:
        assert self._reading
        return self._reading.span(self._reading, moment_ns)

    def _settle_unheard(self, patience_s: float) -> list[int]:
        return self._spool.notes.settle(patience_s, self._tell_of) if self._spool.notes else []

    def _tell_of(self, loss: unheard.Loss) -> bool:
        """Opens and closes a source of the other's name and types, which has only that gap.

        Gives False if the token is limited to other types, so that another process must do it.
        """
        from_ns = max(0, self._span(loss.first_ns)[0])
        until_ns = self._span(loss.last_ns)[1] + _SECOND_NS
        header = _header(loss.source, loss.incarnation, loss.types)
        header["losses"] = [{"cause": "DIED", "fromNs": from_ns, "untilNs": until_ns}]
        header["closes"] = True
        try:
            self._until_answered(lambda: self._caller.relay(_encode(header, [])), 403)
        except Unanswered as refusal:
            if refusal.status != 403:
                raise
            return False
        return True

    def _collect(self) -> tuple[int, list[tuple[int, int]]]:
        """Takes what has been emitted. Gives a time that all else is after, and the drops."""
        spool, cut_ns = self._spool, time.monotonic_ns()
        events = [spool.events.popleft() for _ in range(len(spool.events))]
        first_ns, last_ns = spool.drops
        has_drops, self.told_ns = last_ns > self.told_ns, last_ns
        after = self._read_clock()
        answered_ns = time.monotonic_ns()
        last = self._reading or self._before_first(after)

        def before(moment_ns: int) -> Reading:
            # Events go on while a reading is waited for, and the host may be suspended after them.
            return last if moment_ns >= self._answered_ns else self._earlier or last

        for event in events:
            # If it was stamped before the last collection, its emit was still under way then.
            moment_ns = max(event.moment_ns, self._collected_ns)
            self._backlog.append((event._replace(moment_ns=moment_ns), before(moment_ns), after))
        until_ns = last.span(after, max(last_ns, self._collected_ns))[1] + _SECOND_NS
        losses = [(before(first_ns).span(after, first_ns)[0], until_ns)] if has_drops else []
        self._earlier, self._reading, self._answered_ns = last, after, answered_ns
        self._collected_ns = cut_ns
        return last.span(after, cut_ns)[0] - 1, losses

    def _before_first(self, first: Reading) -> Reading:
        """Gives what a reading would have said at the source's start."""
        slept_ns = _suspended_ns() - self._spool.suspended_ns
        stop_ns = slept_ns if slept_ns > _LEAST_SUSPENSION_NS else 0
        return first._replace(low_ns=first.low_ns - stop_ns, slewed_ns=self._first_slewed_ns)

    def _take_batch(self) -> tuple[list[tuple[int, bytes]], int, int]:
        """Gives times and events, their error bound, and their size in the buffer."""
        records: list[tuple[int, bytes]] = []
        first_error_ns = error_ns = size = 0
        while self._backlog and size < _BATCH_BYTES:
            event, before, after = self._backlog[0]
            earliest_ns, latest_ns = before.span(after, event.moment_ns)
            time_ns = event.time_ns
            # Until the first reading it goes by the wall clock, which may be anything.
            if not earliest_ns - _SECOND_NS <= time_ns <= latest_ns + _SECOND_NS:
                time_ns = (earliest_ns + latest_ns) // 2
            time_ns = max(time_ns, self._promise_ns + 1)
            own_ns = max(time_ns - earliest_ns, latest_ns - time_ns)
            is_wider = own_ns > 2 * first_error_ns + _SHARED_ERROR_NS
            if records and (is_wider or (own_ns > _SECOND_NS) != (error_ns > _SECOND_NS)):
                break
            first_error_ns = first_error_ns if records else own_ns
            error_ns = max(error_ns, own_ns)
            size += len(event.json) + _OVERHEAD_BYTES
            records.append((time_ns, event.json))
            self._backlog.popleft()
        return records, error_ns, size

    def _deliver(
        self,
        records: list[tuple[int, bytes]],
        error_ns: int,
        losses: list[tuple[int, int]],
        closes: bool,
    ) -> None:
        start, end = self._position, self._position + len(records)
        while True:
            header = {
                **_header(self._spool.source, self._spool.incarnation, self._spool.types),
                "from": start,
                "next": end,
                "errorNs": error_ns,
                "promiseNs": self._promise_ns,
                "losses": [{"cause": "OVERFLOW", "fromNs": a, "untilNs": b} for a, b in losses],
                "closes": closes,
            }
            batch = _encode(header, records)
            try:
                too_large = 413 if records else None
                receipt = self._until_answered(lambda: self._caller.relay(batch), too_large)
            except Unanswered as refusal:
                if refusal.status != 413 or not records:
                    raise
                self._spool.warn("dropped events that are too large for the nodes' memory")
            else:
                if receipt["position"] == end:
                    break
                if self._is_left and receipt["position"] > start:
                    raise Unanswered("the dead emitter's last batch has arrived meanwhile", 0)
                # The lane was restored from an old copy, and what it lacks is not kept here.
                start = receipt["position"]
            now_ns = time.monotonic_ns() + self._spool.cluster.offset_ns
            records, losses = [], [(0, now_ns + _SECOND_NS)]
        self._position = end
        if receipt.get("malformed"):
            self._spool.warn(f"has wrong events, which are gaps: {receipt.get('problem')}")
        if receipt.get("refused"):
            self._spool.warn("has events that are late or over 1 s ahead, which are gaps")

    def _read_clock(self) -> Reading:
        """A wide reading would make a gap, so other nodes are asked before one is used."""
        for _ in range(_MOST_READINGS):
            reading = self._until_answered(self._caller.read_clock)
            if reading.width_ns() <= _WIDE_READING_NS:
                break
            self._caller.turn_to_next()
        reading = self._outwait_rush(reading)
        cluster = self._spool.cluster
        if not reading.low_ns <= cluster.offset_ns <= reading.high_ns:
            cluster.offset_ns = (reading.low_ns + reading.high_ns) // 2
        cluster.knows_time = True
        return reading

    def _outwait_rush(self, best: Reading) -> Reading:
        """The first readings after a stall are loose, and one would bound its whole backlog."""
        stall_ns = time.monotonic_ns() - self._heard_ns
        if stall_ns > _SHORTEST_STALL_NS:
            rush_ns = min((stall_ns - _SHORTEST_STALL_NS) // 2, _LONGEST_RUSH_NS)
            self._rush_ends_ns = self._heard_ns + stall_ns + rush_ns
            self._narrow_ns = _NARROW_READING_NS + 2 * drift_ns(stall_ns)
        while best.width_ns() > self._narrow_ns and time.monotonic_ns() < self._rush_ends_ns:
            time.sleep(_RETRY_PAUSE_S)
            best = min(best, self._until_answered(self._caller.read_clock), key=Reading.width_ns)
        self._heard_ns = time.monotonic_ns()
        return best

    def _until_answered(self, call: Callable[[], _Answer], final: int | None = None) -> _Answer:
        """Calls until there is an answer, or a refusal with the status `final`."""
        failures = 0
        while True:
            try:
                return call()
            except Unanswered as failure:
                self.problem = f"is waiting for the cluster: {failure}"
                if failure.status == final or time.monotonic() > self._deadline_s:
                    raise
            self._note_watch()
            failures += 1
            if failures % len(self._spool.cluster.nodes) == 0:
                time.sleep(_RETRY_PAUSE_S)

    def _note_watch(self) -> None:
        if self._spool.copy:
            self._spool.copy.note(self._spool.cluster.slews.since(self._saved))
