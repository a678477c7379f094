"""Copies of unsent events, from which an emitter without an agent finishes a dead one's work.

docs/contributing/protocol.md describes the files, which the Node emitter shares.
"""

from __future__ import annotations

import contextlib
import errno
import json
import os
import re
import secrets
import shutil
import socket
import struct
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from .cluster import Watch
from .spool import File
from .unheard import container, has_ended

_NAME = re.compile(r"copy-(\d+)-(\d+)-(\d+)")
_SEGMENT_BYTES = 128 << 10
_STATE = struct.Struct(">10q")
_DROPS_AT = 56
_LACKS_EVENTS_AT = 72


class Progress(NamedTuple):
    """What the sending thread saves. The reading is from before every unsent event."""

    reading_moment_ns: int
    reading_low_ns: int
    reading_high_ns: int
    promise_ns: int
    told_ns: int
    is_watched: int


def _own_id() -> str:
    return f"{container()}-{os.getpid()}"


@contextlib.contextmanager
def _socket_of(folder: Path, holder: str) -> Iterator[tuple[socket.socket, str]]:
    """Gives a new socket, and an address for the holder's that is short enough in any folder."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        with socket.socket(socket.AF_UNIX) as new:
            new.setblocking(False)
            yield new, f"/proc/self/fd/{descriptor}/alive-{holder}"
    finally:
        os.close(descriptor)


def _listen(folder: Path) -> File | None:
    """Lets other containers see when this process ends. If it fails, they leave the copy alone."""
    with contextlib.suppress(OSError), _socket_of(folder, _own_id()) as (alive, address):
        # Until it listens it refuses, as a dead one does.
        draft = f"{address}.{secrets.token_hex(8)}"
        alive.bind(draft)
        alive.listen()
        os.rename(draft, address)
        return File(alive.detach())
    return None


def _refuses(folder: Path, holder: str) -> bool:
    with _socket_of(folder, holder) as (probe, address):
        return probe.connect_ex(address) == errno.ECONNREFUSED


def _segments(folder: Path) -> list[int]:
    return sorted(int(name[:-4]) for name in os.listdir(folder) if name.endswith(".log"))


class OwnCopy:
    """`save`, `note` and `remove` are for the sending thread, and the rest for the emitting one."""

    def __init__(
        self, parent: Path, incarnation: int, source: str, types: list[str], suspended_ns: int
    ):
        self._folder = parent / f"copy-{incarnation}-{_own_id()}"
        self._count = self._segment_bytes = 0
        self._is_whole = True
        self._folder.mkdir(mode=0o700)
        with contextlib.ExitStack() as undo:
            undo.callback(self.remove)
            (self._folder / "state").write_bytes(_STATE.pack(*[0] * 6, suspended_ns, 0, 0, 0))
            self._state, self._log = self._open("state"), self._open("0.log")
            self._alive = _listen(self._folder)
            header = {"source": source, "types": types}
            (self._folder / "source.json").write_text(json.dumps(header))
            undo.pop_all()

    def _open(self, name: str) -> File:
        return File(os.open(self._folder / name, os.O_WRONLY | os.O_CREAT, 0o600))

    def append(self, moment_ns: int, time_ns: int, event: bytes) -> None:
        if not self._is_whole:
            return
        line = b"%d %d %b\n" % (moment_ns, time_ns, event)
        with contextlib.suppress(OSError):
            if self._segment_bytes >= _SEGMENT_BYTES:
                self._log.close()
                self._log, self._segment_bytes = self._open(f"{self._count}.log"), 0
            if self._log.is_intact() and os.write(self._log.descriptor, line) == len(line):
                self._count += 1
                self._segment_bytes += len(line)
                return
        self.give_up()

    def drop(self, first_ns: int, last_ns: int) -> None:
        if not self._put(struct.pack(">qq", first_ns, last_ns), _DROPS_AT):
            self.give_up()

    def give_up(self) -> None:
        """A copy that lacks events must not close the source, even if it cannot be removed."""
        if self._is_whole:
            self._put(struct.pack(">q", 1), _LACKS_EVENTS_AT)
            self.remove()
            self._is_whole = False

    def _put(self, words: bytes, offset: int) -> bool:
        with contextlib.suppress(OSError):
            if self._state.is_intact():
                return os.pwrite(self._state.descriptor, words, offset) == len(words)
        return False

    def save(self, progress: Progress, position: int) -> None:
        """If this fails, an earlier state stays, which only makes bounds wider."""
        if self._alive and not self._alive.is_intact():
            # A daemon has closed its descriptors, so other containers would take it for dead.
            self.remove()
        with contextlib.suppress(OSError):
            with open(self._folder / "state", "r+b") as state:
                state.write(struct.pack(">6q", *progress))
            for first in [each for each in _segments(self._folder) if each <= position][:-1]:
                (self._folder / f"{first}.log").unlink()

    def note(self, watch: Watch) -> None:
        """Without this, whoever finishes the copy must assume the fastest slew."""
        with contextlib.suppress(OSError):
            with contextlib.closing(self._open("watch")) as file:
                os.write(file.descriptor, struct.pack(">4q", *watch))

    def remove(self) -> None:
        _remove(self._folder)


class LeftCopy:
    """What a dead emitter left."""

    def __init__(self, folder: Path, incarnation: int):
        header = json.loads((folder / "source.json").read_bytes())
        words = _STATE.unpack((folder / "state").read_bytes())
        if words[9]:
            raise ValueError("it lacks events")
        self.incarnation = incarnation
        self.source: str = header["source"]
        self.types: list[str] = header["types"]
        self.progress = Progress(*words[:6])
        self.suspended_ns: int = words[6]
        self.drops: tuple[int, int] = (words[7], words[8])
        self._folder = folder
        self.watch: Watch | None = None
        with contextlib.suppress(OSError, struct.error):
            noted = (folder / "watch").read_bytes()
            watch = Watch(*struct.unpack(">3q" if len(noted) == 24 else ">4q", noted))
            self.watch = watch if watch.reading_moment_ns == words[0] else None

    def read(self, position: int) -> tuple[int, list[tuple[int, int, bytes]]]:
        """Gives the events that it has from a position on, after the position of the first."""
        segments = _segments(self._folder)
        start, lines = min(segments), list[bytes]()
        for first in segments:
            if first != start + len(lines):
                raise ValueError("a segment is missing")
            lines += (self._folder / f"{first}.log").read_bytes().split(b"\n")[:-1]
        if position > start + len(lines):
            raise ValueError("its end is missing")
        sent = max(0, position - start)
        unsent = (line.split(b" ", 2) for line in lines[sent:])
        return start + sent, [(int(moment), int(ns), event) for moment, ns, event in unsent]


def finish_left_ones(parent: Path, finish: Callable[[LeftCopy], bool]) -> bool:
    """Takes over each dead emitter's copy, by renaming it. Gives whether all were finished."""
    is_done = True
    with contextlib.suppress(OSError):
        own_container = container()
        for match in filter(None, map(_NAME.fullmatch, os.listdir(parent))):
            incarnation, its_container, pid = map(int, match.groups())
            folder, holder = parent / match[0], f"{its_container}-{pid}"
            with contextlib.suppress(OSError):
                if has_ended(pid) if its_container == own_container else _refuses(folder, holder):
                    is_done &= _take_over(folder, incarnation, finish)
    return is_done


def _take_over(folder: Path, incarnation: int, finish: Callable[[LeftCopy], bool]) -> bool:
    alive = _listen(folder)
    taken, is_done = folder.rename(folder.with_name(f"copy-{incarnation}-{_own_id()}")), False
    try:
        is_done = finish(LeftCopy(taken, incarnation))
    except (FileNotFoundError, KeyError, ValueError, struct.error):
        # It is damaged. Its source stays silent, which is a gap.
        is_done = True
    finally:
        if is_done:
            _remove(taken)
        else:
            taken.rename(folder)
        if alive:
            alive.close()
    return is_done


def _remove(folder: Path) -> None:
    """The header goes first, so that a part is never taken for the whole."""
    with contextlib.suppress(OSError):
        (folder / "source.json").unlink(missing_ok=True)
        shutil.rmtree(folder)
