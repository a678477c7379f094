"""Notes by which emitters without an agent speak for one that died before its first answer.

docs/contributing/protocol.md describes the files, which the Node emitter shares.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from .spool import clock_shift_ns

_NAME = re.compile(r"(\d+)-(\d+)-(\d+)-(\d+)-(\d+)")
_COVERS_NS = 100_000_000
# A longer time between two looks went by without the cluster, so no writer could be heard either.
_LONGEST_LOOK_S = 0.4
# Places in what `_status` gives.
_STATE, _THREADS, _START = 0, 17, 19


class Loss(NamedTuple):
    """The moments between which a source emitted events that the cluster may never get."""

    source: str
    types: list[str]
    incarnation: int
    first_ns: int
    last_ns: int


def folder_name(seeds: list[str], credentials: Path | None) -> str:
    """Emitters share a folder if they call the same cluster alike, and their moments compare."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text("ascii").strip()
    shift = f" {shift_ns}" if (shift_ns := clock_shift_ns()) else ""
    key = os.fsencode(f"{','.join(seeds)} {credentials or ''} {boot}{shift}")
    return f"unheard-{hashlib.sha256(key).hexdigest()[:16]}"


def pid_namespace() -> int:
    return os.stat("/proc/self/ns/pid").st_ino


class OwnNote:
    """Says when a source that is not watched has emitted. It grows by renames."""

    def __init__(self, folder: Path, incarnation: int, source: str, types: list[str]):
        self._folder = folder
        self._prefix = f"{incarnation}-{pid_namespace()}-{os.getpid()}"
        self._text = json.dumps({"source": source, "types": types})
        self._first_ns = self._last_ns = 0

    def cover(self, moment_ns: int) -> None:
        if moment_ns <= self._last_ns:
            return
        first_ns, last_ns = self._first_ns, moment_ns + _COVERS_NS
        with contextlib.suppress(OSError):
            try:
                self._path(first_ns, self._last_ns).rename(self._path(first_ns, last_ns))
            except FileNotFoundError:
                # This is the first, or the cluster has been told of the last.
                first_ns, draft = moment_ns, self._folder / f"draft-{self._prefix}"
                draft.write_text(self._text)
                draft.rename(self._path(first_ns, last_ns))
            self._first_ns, self._last_ns = first_ns, last_ns

    def _path(self, first_ns: int, last_ns: int) -> Path:
        return self._folder / f"{self._prefix}-{first_ns}-{last_ns}"


class OthersNotes:
    """What one source makes of the notes in its folder."""

    def __init__(self, folder: Path, incarnation: int):
        self._folder = folder
        self._incarnation = incarnation
        self._namespace = pid_namespace()
        self._looked_s = time.monotonic()
        # By incarnation: how long it has been waited for, and the moment up to which it is told of.
        self._waits: dict[int, tuple[float, int]] = {}

    def settle(self, patience_s: float, tell: Callable[[Loss], bool]) -> list[int]:
        """Tells of writers that are dead or overdue. Gives the first moments of the others."""
        now_s = time.monotonic()
        passed_s, self._looked_s = min(now_s - self._looked_s, _LONGEST_LOOK_S), now_s
        before, self._waits, awaited = self._waits, {}, []
        for name, (incarnation, namespace, pid, first_ns, last_ns) in self._list():
            waited_s, told_ns = before.get(incarnation, (-passed_s, 0))
            waited_s += passed_s
            if incarnation == self._incarnation or last_ns <= told_ns:
                continue
            first_ns = max(first_ns, told_ns)
            is_dead = namespace == self._namespace and has_ended(pid)
            is_due = waited_s >= patience_s or (is_dead and not self._has_copy(incarnation))
            if is_due and (note := self._read(name)):
                loss = Loss(note["source"], note["types"], incarnation ^ last_ns, first_ns, last_ns)
                if tell(loss):
                    self._remove(name)
                waited_s, told_ns = 0, last_ns
            else:
                awaited.append(first_ns)
            self._waits[incarnation] = (waited_s, told_ns)
        return awaited

    def _has_copy(self, incarnation: int) -> bool:
        """Some emitter may then yet send the events themselves."""
        try:
            return any(name.startswith(f"copy-{incarnation}-") for name in os.listdir(self._folder))
        except OSError:
            return False

    def remove_those_of(self, incarnation: int) -> None:
        for name, numbers in self._list():
            if numbers[0] == incarnation:
                self._remove(name)

    def _list(self) -> list[tuple[str, list[int]]]:
        try:
            matches = map(_NAME.fullmatch, os.listdir(self._folder))
        except OSError:
            return []
        return [(match[0], [int(word) for word in match.groups()]) for match in matches if match]

    def _read(self, name: str) -> dict[str, Any] | None:
        """Gives None if it has been renamed or told of, or is damaged."""
        try:
            note: dict[str, Any] = json.loads((self._folder / name).read_bytes())
            return note
        except OSError:
            return None
        except ValueError:
            self._remove(name)
            return None

    def _remove(self, name: str) -> None:
        with contextlib.suppress(OSError):
            (self._folder / name).unlink()


def has_ended(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    # Nobody may have waited for it yet. Its first thread can also end before the others.
    status = _status(pid)
    return bool(status) and status[_STATE] == b"Z" and status[_THREADS] == b"1"


def container() -> int:
    """Tells this PID namespace from all others. The kernel uses a namespace's number again."""
    status = _status(1)
    return (int(status[_START]) << 32 if status else 0) + pid_namespace()


def _status(pid: int) -> list[bytes]:
    """Gives the fields that follow a process's name, or none if /proc does not show it."""
    with contextlib.suppress(OSError):
        if os.readlink("/proc/self") == str(os.getpid()):
            return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    return []
