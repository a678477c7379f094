"""Emits as ClientsInPodsTest asks. Usage: pod.py CASE PREFIX [CLUSTER]"""

import atexit
import itertools
import multiprocessing
import os
import select
import shutil
import signal
import sys
import time
from pathlib import Path

case, prefix, cluster = [*sys.argv[1:], None][:3]
# This runs after the emitter's own exit handler.
atexit.register(lambda: case == "exit" and lend("kept-at-exit"))

from slicewatch import Emitter  # noqa: E402

emitter = Emitter(prefix, events=["lend", "give_back"], cluster=cluster, buffer_bytes=2 << 20)


def lend(book):
    assert emitter.emit("lend", {"book": f"{prefix}-{book}"})


def give_back(book, **more):
    return emitter.emit("give_back", {"book": f"{prefix}-{book}", **more})


def nobody():
    lend("unheard")
    emitted, dropped, watched, problem = emitter.stats()
    assert (emitted, dropped, watched) == (1, 0, False)
    assert ("the cluster" if cluster else "no answer from an agent") in problem
    assert not emitter.close(0.2)
    globals()["unclosed"] = Emitter("unclosed", events=["lend"])


def last_request():
    lend("kept")
    lend("returned")
    print("watched", flush=True)
    sys.stdin.readline()
    assert give_back("returned")
    assert emitter.close(60)


def exit():
    lend("kept")
    child = multiprocessing.get_context("fork").Process(
        target=lambda: emitter.wait_until_watched(60) and lend("kept-by-child")
    )
    child.start()
    child.join()


def children():
    if os.fork() == 0:
        start_s = time.monotonic()
        # It may be late, so it is of a type that no rule uses.
        assert emitter.emit("ping", {})
        assert emitter.stats().watched or time.monotonic() - start_s > 1.9
        assert emitter.close(60)
        os._exit(0)
    assert os.wait()[1] == 0
    multiprocessing.set_forkserver_preload([])
    child = multiprocessing.get_context("forkserver").Process(target=lend_once_watched)
    child.start()
    child.join()
    assert emitter.close(60)


def lend_once_watched():
    assert emitter.wait_until_watched(60)
    lend("kept")


def killed_child():
    lend("lost")
    print("watched", flush=True)
    sys.stdin.readline()
    if os.fork() == 0:
        give_back("lost")
        # Its parent would send the event from this copy, which another container could not.
        (copy,) = Path(os.environ["SLICEWATCH_SPOOL_DIR"]).glob(f"*/copy-*-{os.getpid()}")
        shutil.rmtree(copy)
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()
    print("killed", flush=True)
    sys.stdin.readline()
    # The gap ends 1.1 s after the child's event.
    time.sleep(1.5)
    lend("kept")
    assert emitter.close(60)


def overflow():
    lend("dropped")
    print("watched", flush=True)
    sys.stdin.readline()
    while give_back("filler", note="x" * 10000):
        pass
    assert not give_back("dropped")
    print("overflowed", flush=True)
    assert emitter.close(60)


def steady():
    for count in itertools.count():
        lend(f"kept{count}" if count % 20 == 0 else count)
        assert give_back(count)
        if select.select([sys.stdin], [], [], 0)[0]:
            break
        time.sleep(0.002)
    assert emitter.close(60)
    print(f"{count // 20 + 1} kept")


if __name__ == "__main__":
    assert case == "nobody" or emitter.wait_until_watched(60)
    globals()[case]()
