"""Hosts whose clocks a script can set, by clocks.c."""

import mmap
import os
import signal
import struct
import subprocess
import time
from pathlib import Path


class Host:
    def __init__(self, folder):
        folder = Path(folder)
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", folder / "clocks.so",
                        Path(__file__).with_name("clocks.c")], check=True)
        (folder / "clocks").write_bytes(struct.pack("4q", 0, 0, 0, 0))
        with open(folder / "clocks", "r+b") as file:
            self.clocks = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.env = dict(LD_PRELOAD=str(folder / "clocks.so"), CLOCKS=str(folder / "clocks"))

    def set_wall(self, seconds_ahead):
        self.clocks[1] = int(seconds_ahead * 1e9)

    def wall_ns(self):
        return time.time_ns() + self.clocks[1]

    def suspend(self, processes, seconds):
        for process in processes:
            os.killpg(process.pid, signal.SIGSTOP)
        time.sleep(0.05)
        start = time.monotonic_ns()
        time.sleep(seconds)
        self.clocks[0] += time.monotonic_ns() - start
        for process in processes:
            os.killpg(process.pid, signal.SIGCONT)
