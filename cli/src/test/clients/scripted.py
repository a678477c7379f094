"""Emits as ClientsTest asks, and is then killed. Usage: scripted.py SCRIPT PREFIX"""

import os
import signal
import sys
import time

from slicewatch import Emitter

script, prefix = sys.argv[1:]
emitter = Emitter(prefix, events=["lend", "give_back"], buffer_bytes=2 << 20)
emitter.wait_until_watched(60)


def lend(book: str) -> None:
    emitter.emit("lend", {"book": f"{prefix}-{book}"})


def give_back(book: str, fine: object = 0, after: str = "") -> bool:
    return emitter.emit("give_back", {"book": f"{prefix}-{book}", "fine": fine}, after=after)


if script == "mistakes":
    for book in ["kept", "returned", "bad-fine", "future-tag", "bad-tag"]:
        lend(book)
    give_back("returned", after=emitter.tag())
    give_back("bad-fine", fine=object())
    assert not give_back("future-tag", after="2100-01-01T00:00:00.5+01:00")
    give_back("bad-tag", after="0123456789abcdef0000")
    if os.fork() == 0:
        lend("kept-by-child")
        os._exit(0)
    os.wait()
else:
    print("watched", flush=True)
    sys.stdin.readline()
    lend("dropped")
    while give_back("filler"):
        pass
    time.sleep(0.01)
    assert not give_back("dropped")
print("done", flush=True)
os.kill(os.getpid(), signal.SIGKILL)
