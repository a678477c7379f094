"""The files that an emitter writes and the agent reads. docs/clients.md describes them."""

from __future__ import annotations

import json
import os
import secrets
import socket
import struct
import time
from pathlib import Path

SEGMENT_BYTES = 1 << 20
_MAX_SOCKET_PATH_BYTES = 107
_OFFSET_LIFETIME_NS = 100_000_000


def clients_folder(spool_dir: str | os.PathLike[str] | None) -> Path:
    """Makes the folder that the agent watches. No other user may own the default."""
    chosen = spool_dir or os.environ.get("SLICEWATCH_SPOOL_DIR")
    root = Path(chosen or f"/dev/shm/slicewatch-{os.geteuid()}").absolute()
    root.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not chosen and root.lstat().st_uid != os.geteuid():
        raise PermissionError(f"{root} belongs to another user. Set SLICEWATCH_SPOOL_DIR")
    (root / "clients").mkdir(mode=0o700, exist_ok=True)
    return root / "clients"


class Spool:
    """One incarnation of a source. It is for one thread at a time."""

    def __init__(self, parent: Path, source: str, events: list[str], buffer_bytes: int):
        self.incarnation = secrets.randbits(64)
        self._folder = parent / f"{self.incarnation:016x}"
        self._most_segments = max(2, buffer_bytes // SEGMENT_BYTES)
        self._segment = 0
        self._segment_bytes = 0
        self._unwritten_drops: tuple[int, int] | None = None
        self._offset_ns = time.time_ns() - time.monotonic_ns()
        self._offset_until_ns = 0

        if len(os.fsencode(self._folder / "alive")) > _MAX_SOCKET_PATH_BYTES:
            raise ValueError(f"{parent} is too long a path for a Unix socket")
        self._folder.mkdir(mode=0o700)
        self._alive = socket.socket(socket.AF_UNIX)
        self._alive.bind(str(self._folder / "alive"))
        self._alive.listen()
        self._drops = self._create("drops")
        os.write(self._drops, bytes(16))
        self._log = self._create("0.log")
        header = {
            "version": 1,
            "source": source,
            "incarnation": self._folder.name,
            "events": events,
            "boot": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
        }
        (self._folder / "draft").write_text(json.dumps(header))
        (self._folder / "draft").rename(self._folder / "source.json")

    def _create(self, name: str) -> int:
        return os.open(self._folder / name, os.O_WRONLY | os.O_CREAT, 0o600)

    def cluster_time_ns(self, moment_ns: int) -> int:
        """Adds the agent's offset to a monotonic time, or the wall clock's until there is one."""
        if moment_ns >= self._offset_until_ns:
            self._offset_until_ns = moment_ns + _OFFSET_LIFETIME_NS
            try:
                self._offset_ns = int((self._folder.parent / "clock").read_bytes())
            except (OSError, ValueError):
                pass
        return moment_ns + self._offset_ns

    def append(self, moment_ns: int, time_ns: int, event: bytes) -> bool:
        """Writes an event to the log. If there is no room, it records a drop and returns false."""
        line = b"%d %d %b\n" % (moment_ns, time_ns, event)
        if self._unwritten_drops:
            line = b"gap %d %d\n" % self._unwritten_drops + line
        try:
            if self._has_room():
                written = os.write(self._log, line)
                if written == len(line):
                    self._segment_bytes += written
                    self._unwritten_drops = None
                    return True
                # Nothing may follow half a line.
                self._segment_bytes = SEGMENT_BYTES
        except OSError:
            pass
        self.drop(moment_ns)
        return False

    def drop(self, moment_ns: int) -> None:
        """Records a drop in place, which needs no room."""
        first_ns = self._unwritten_drops[0] if self._unwritten_drops else moment_ns
        self._unwritten_drops = (first_ns, moment_ns)
        os.pwrite(self._drops, struct.pack(">qq", first_ns, moment_ns), 0)

    def _has_room(self) -> bool:
        if self._segment_bytes < SEGMENT_BYTES:
            return True
        following = self._segment + 1
        if os.path.exists(f"{self._folder}/{following - self._most_segments}.log"):
            return False
        full, self._log = self._log, self._create(f"{following}.log")
        self._segment, self._segment_bytes = following, 0
        os.close(full)
        return True

    def is_watched(self) -> bool:
        return os.path.exists(self._folder / "watched")

    def close(self) -> None:
        """Once every process that has the socket has closed it, the agent closes the source."""
        os.close(self._log)
        os.close(self._drops)
        self._alive.close()
