"""With kept events on, a drain ends, also for a node whose disk once stalled.

Four nodes. One node's syncs stall for 25 s, so that its logs move away. The disk recovers, `status`
lists no waits, and the node is drained. It needs `cc`.
Control: the disk never stalls. With `unkept`, it stalls and no events are kept.
"""

import struct
import subprocess
import sys
import time

from lab import CONTROL, RULES, need, run, say

STALL = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
  static volatile int64_t *ms;
  if (!ms) ms = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("STALL"), O_RDONLY), 0);
  for (int64_t waited = 0; waited < *ms; waited += 10) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


def test(lab):
    delay, library = lab.folder / "delay", lab.folder / "stall.so"
    delay.write_bytes(bytes(8))
    words = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
    subprocess.run(words, input=STALL, text=True, check=True)

    def stall(ms):
        with open(delay, "r+b") as file:
            file.write(struct.pack("q", ms))

    def prepare(node):
        if node == 3:
            lab.env.update(LD_PRELOAD=str(library), STALL=str(delay))
        return []

    lab.found(4, RULES, each=prepare)
    del lab.env["LD_PRELOAD"]
    if "unkept" not in sys.argv:
        lab.cli("retention", "--keep-events", "48h", quiet=True)
    lab.java("capture", ["a"])
    lab.java("hold", ["a"])
    time.sleep(3)
    need(any(3 in lane["nodes"] for lane in lab.status()["lanes"]), "node 3 holds no lane")
    stall(0 if CONTROL else 60_000)
    time.sleep(25)
    stall(0)
    time.sleep(5)
    need(lab.calm(), lab.waits())
    code, _ = lab.cli("node", "drain", 3, seconds=60)
    say(lab.waits())
    return code == 0, f"node drain gives: {code}"


run(test)
