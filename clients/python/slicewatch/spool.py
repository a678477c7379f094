"""The files that an emitter writes and the agent reads. See docs/contributing/protocol.md."""

from __future__ import annotations

import contextlib
import json
import os
import re
import secrets
import shutil
import socket
import struct
import time
import weakref
from collections.abc import Callable
from pathlib import Path

SEGMENT_BYTES = 1 << 20
_MAX_SOCKET_PATH_BYTES = 107
_OFFSET_LIFETIME_NS = 100_000_000
_MARK_COVERS_NS = 100_000_000
# Where in `drops` a child tells of a loss for which it could make no mark.
_UNMARKED_LOSS_AT = 16
# An agent that reaches its cluster renews its reading twice a second.
_AGENT_LIFETIME_NS = 5_000_000_000


def clock_shift_ns() -> int:
    """Gives how far a time namespace has put this process's monotonic clock ahead of its host's."""
    try:
        _, seconds, nanos = Path("/proc/self/timens_offsets").read_bytes().split()[:3]
    except FileNotFoundError:
        return 0
    return int(seconds) * 10**9 + int(nanos)


def raise_if_handlers(error: OSError) -> None:
    """Lets a signal handler's TimeoutError through, like any other exception of a handler."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise error


class SpoolFolder:
    """Where one source's spools go, and what it has dropped for want of one."""

    def __init__(
        self,
        spool_dir: str | os.PathLike[str] | None,
        source: str,
        events: list[str],
        buffer_bytes: int,
    ):
        # A folder on a disk lets unsent events outlive a reboot. Shared memory is the default
        # because write-back can stall emit; that has not been measured. Choose a disk where a lost
        # host's events matter more. See journal/switches.md.
        chosen = spool_dir or os.environ.get("SLICEWATCH_SPOOL_DIR")
        self._root = Path(chosen or f"/dev/shm/slicewatch-{os.geteuid()}").absolute()
        self._is_default = not chosen
        self._source = source
        self._events = events
        self._buffer_bytes = buffer_bytes
        self._parent: Spool | None = None
        self._failure = ""
        # The first and last moment at which each type was dropped, and no agent could be told.
        self.untold: dict[str, tuple[int, int]] = {}

    def subfolder(self, name: str) -> Path:
        """Makes a folder in this one. No other user may own the default."""
        root = self._root
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._is_default and root.lstat().st_uid != os.geteuid():
            raise PermissionError(f"{root} belongs to another user. Set SLICEWATCH_SPOOL_DIR")
        (root / name).mkdir(mode=0o700, exist_ok=True)
        return root / name

    def open(self) -> Spool:
        """Makes a spool in the folder that the agent watches."""
        try:
            spool = Spool(self.subfolder("clients"), self._source, self._events, self._buffer_bytes)
        except OSError as error:
            self._failure = f"cannot make a spool: {error}"
            raise
        self._failure = ""
        self.tell_of_drops(spool.drop)
        self._parent = None
        return spool

    def tell_of_drops(self, drop: Callable[[int, str], None]) -> None:
        for moment_ns, event in sorted((ns, e) for e, ends in self.untold.items() for ns in ends):
            drop(moment_ns, event)
        self.untold = {}

    def forked_from(self, parent: Spool | None) -> None:
        """Keeps the parent's source open until the child has its own, to tell of drops there."""
        self._parent = parent or self._parent
        self.untold = {}

    def forget_parent(self) -> None:
        self._parent = None

    def problem(self) -> str:
        return "has dropped events, and had no spool to tell of it" if self.untold else ""

    def failure(self) -> str:
        """Says why the last spool could not be made, if it could not."""
        return self._failure

    def drop_without_spool(self, event: str) -> None:
        moment_ns = time.monotonic_ns()
        if not (self._parent and self._parent.mark_loss(moment_ns, event)):
            first_ns, _ = self.untold.get(str(event), (moment_ns, 0))
            self.untold[str(event)] = (first_ns, moment_ns)


class File:
    """A descriptor that is never used once the application has closed it, as a daemon does."""

    def __init__(self, descriptor: int):
        self.descriptor = descriptor
        self._opened = os.fstat(descriptor)
        self.close = weakref.finalize(self, _close_if_same, descriptor, self._opened)
        # The application's own exit handlers may still emit.
        self.close.atexit = False

    def is_intact(self) -> bool:
        try:
            now = os.fstat(self.descriptor)
        except OSError as error:
            raise_if_handlers(error)
            return False
        return now.st_nlink > 0 and os.path.samestat(now, self._opened)


def _close_if_same(descriptor: int, opened: os.stat_result) -> None:
    with contextlib.suppress(OSError):
        if os.path.samestat(os.fstat(descriptor), opened):
            os.close(descriptor)


class Spool:
    """One incarnation of a source. It is for one call at a time, and closes when collected."""

    def __init__(self, parent: Path, source: str, events: list[str], buffer_bytes: int):
        self.incarnation = secrets.randbits(64)
        self._folder = parent / f"{self.incarnation:016x}"
        self._types = set(events)
        self._most_segments = max(2, buffer_bytes // SEGMENT_BYTES)
        self._segment = 0
        self._segment_bytes = 0
        self._unwritten_drops: tuple[int, int] | None = None
        self._marked_until_ns = 0
        self._offset_ns = time.time_ns() - time.monotonic_ns()
        self._offset_until_ns = 0
        self._looks_again_ns = 0
        self._shift_ns = clock_shift_ns()
        self.knows_time = False
        self._header = {
            "version": 3,
            "source": source,
            "incarnation": self._folder.name,
            "events": events,
            "boot": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
            "shiftNs": self._shift_ns,
        }

        if len(os.fsencode(self._folder / "alive")) > _MAX_SOCKET_PATH_BYTES:
            raise ValueError(f"{parent} is too long a path for a Unix socket")
        self._folder.mkdir(mode=0o700)
        with contextlib.ExitStack() as undo:
            undo.callback(shutil.rmtree, self._folder, ignore_errors=True)
            with socket.socket(socket.AF_UNIX) as alive:
                alive.bind(str(self._folder / "alive"))
                alive.listen()
                self._alive = File(alive.detach())
            undo.callback(self._alive.close)
            self._drops = self._create_drops()
            undo.callback(self._drops.close)
            self._log = self._create("0.log")
            undo.callback(self._log.close)
            self._write_header()
            undo.pop_all()

    def _create_drops(self) -> File:
        drops = self._create("drops")
        os.write(drops.descriptor, struct.pack(">qq16x", *(self._unwritten_drops or (0, 0))))
        return drops

    def _write_header(self) -> None:
        (self._folder / "draft").write_text(json.dumps(self._header))
        (self._folder / "draft").rename(self._folder / "source.json")

    def _create(self, name: str) -> File:
        return File(os.open(self._folder / name, os.O_WRONLY | os.O_CREAT, 0o600))

    def is_intact(self) -> bool:
        """Tells whether its log is still open, and has not been deleted."""
        return self._log.is_intact()

    def is_in_reach(self) -> bool:
        """Looks now and then whether a cleaner or a change of user has taken its other files."""
        now_ns = time.monotonic_ns()
        if now_ns < self._looks_again_ns and self._segment_bytes < SEGMENT_BYTES:
            return True
        self._looks_again_ns = now_ns + _OFFSET_LIFETIME_NS
        return all(self._has(name) for name in ("alive", "drops", "source.json"))

    def mend(self) -> None:
        """Puts back what an agent needs in order to send the rest and close the source."""
        with contextlib.suppress(OSError):
            if self._alive.is_intact() and not self._has("drops"):
                self._drops = self._create_drops()
            if self._alive.is_intact() and not self._has("source.json"):
                self._write_header()

    def _has(self, name: str) -> bool:
        return os.path.exists(f"{self._folder}/{name}")

    def cluster_time_ns(self, moment_ns: int) -> int:
        """Adds the agent's offset to a monotonic time, or the wall clock's until there is one."""
        if moment_ns >= self._offset_until_ns or not self.knows_time and self.is_watched():
            self._offset_until_ns = moment_ns + _OFFSET_LIFETIME_NS
            with contextlib.suppress(OSError, ValueError):
                is_fresh, lead_ns = self._read_agent()
                self._offset_ns = int((self._folder.parent / "clock").read_bytes()) + lead_ns
                self.knows_time |= is_fresh or self.is_watched()
        return moment_ns + self._offset_ns

    def _read_agent(self) -> tuple[bool, int]:
        """Gives whether the agent has the time, and how far its moments are ahead of these."""
        try:
            words = (self._folder.parents[1] / "reading").read_bytes().split()
            lead_ns = int(words[4]) - self._shift_ns if words[4:] else 0
            return 0 <= time.monotonic_ns() + lead_ns - int(words[1]) < _AGENT_LIFETIME_NS, lead_ns
        except (OSError, ValueError, IndexError):
            return False, 0

    def append(self, moment_ns: int, time_ns: int, event: bytes) -> bool:
        """Writes an event to the log. It returns false if there is no room."""
        # With the lead on the unslewed clock, an agent that is away now can rule out a slew.
        lead_ns = moment_ns - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        doubt_ns = time.monotonic_ns() - moment_ns
        line = b"%d,%d,%d %d %b\n" % (moment_ns, lead_ns, doubt_ns, time_ns, event)
        if self._unwritten_drops:
            line = b"gap %d %d\n" % self._unwritten_drops + line
        try:
            if self._segment_bytes < SEGMENT_BYTES or self._start_segment():
                written = os.write(self._log.descriptor, line)
                if written == len(line):
                    self._segment_bytes += written
                    self._unwritten_drops = None
                    return True
                # Nothing may follow half a line.
                self._segment_bytes = SEGMENT_BYTES
        except OSError as error:
            raise_if_handlers(error)
        return False

    def drop(self, moment_ns: int, event: str) -> None:
        """Records a drop in place, which needs no room."""
        self._mark_type(event)
        first_ns, last_ns = self._unwritten_drops or (moment_ns, moment_ns)
        self._unwritten_drops = (min(first_ns, moment_ns), max(last_ns, moment_ns))
        if self._drops.is_intact():
            os.pwrite(self._drops.descriptor, struct.pack(">qq", *self._unwritten_drops), 0)

    def mark_loss(self, moment_ns: int, event: str) -> bool:
        """Records a drop of another process, and returns whether it could."""
        self._mark_type(event)
        if moment_ns > self._marked_until_ns and self._mark(f"lost-{moment_ns}"):
            self._marked_until_ns = moment_ns + _MARK_COVERS_NS
        is_recorded = moment_ns <= self._marked_until_ns or self._note_unmarked_loss(moment_ns)
        return is_recorded and self._alive.is_intact()

    def _note_unmarked_loss(self, moment_ns: int) -> bool:
        """Writing in place needs no room, no new file and no new descriptor."""
        word = struct.pack(">q", moment_ns)
        with contextlib.suppress(OSError):
            if self._drops.is_intact():
                return os.pwrite(self._drops.descriptor, word, _UNMARKED_LOSS_AT) == len(word)
        return False

    def _mark_type(self, event: str) -> None:
        if isinstance(event, str) and event not in self._types:
            if re.fullmatch("[A-Za-z][A-Za-z0-9_]*", event) and self._mark(f"type-{event}"):
                self._types.add(event)

    def _mark(self, name: str) -> bool:
        """An empty file can be made on a full file system."""
        try:
            (self._folder / name).touch(mode=0o600)
        except OSError:
            return False
        return True

    def _start_segment(self) -> bool:
        following = self._segment + 1
        if os.path.exists(f"{self._folder}/{following - self._most_segments}.log"):
            return False
        full, self._log = self._log, self._create(f"{following}.log")
        self._segment, self._segment_bytes = following, 0
        full.close()
        return True

    def is_watched(self) -> bool:
        return self._has("watched")

    def has_agent(self) -> bool:
        return self._read_agent()[0] and not self._has("stalled")

    def problem(self) -> str:
        """Says what keeps its events from the cluster, if anything does."""
        is_watched, root = self.is_watched(), self._folder.parents[1]
        if is_watched and self.has_agent():
            return ""
        if self._has("stalled"):
            return "has an agent whose batches the cluster does not take. The agent's log says why"
        state = "has lost its agent" if is_watched else "has had no answer from an agent"
        return f"{state}. Does `slicewatch agent` serve {root}, and reach the cluster?"

    def finish(self, timeout_s: float) -> str:
        """Closes it at once. Gives the problem, if no agent is there to send the rest."""
        problem = "" if self.has_agent() else self.problem()
        self.close()
        return problem

    def close(self) -> None:
        """Once every process that has the socket has closed it, the agent closes the source."""
        self._log.close()
        self._drops.close()
        self._alive.close()
