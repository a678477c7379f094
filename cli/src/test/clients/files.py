"""Checks what an emitter writes in awkward processes. Usage: files.py CASE FOLDER"""

import contextlib
import ctypes
import itertools
import json
import os
import resource
import signal
import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

from slicewatch import Emitter

case, folder = sys.argv[1], Path(sys.argv[2])
os.chdir(folder)
emitter = Emitter("app", events=["hold"], spool_dir="s", buffer_bytes=2 << 20)
clients = folder / "s/clients"


def events(spool):
    lines = (line for log in sorted(spool.glob("*.log")) for line in log.read_text().splitlines())
    return [json.loads(line.split(" ", 2)[2], parse_constant=sys.exit) for line in lines]


def holds_by_spool():
    return sorted([event["hold"] for event in events(spool)] for spool in clients.iterdir())


def hold(name, **more):
    return emitter.emit("hold", {"hold": name, **more})


def in_child(work, fork=os.fork):
    if fork() == 0:
        status = 1
        try:
            status = 0 if work() else 1
        finally:
            os._exit(status)
    assert os.wait()[1] == 0


def fork_without_hooks():
    hold("parent")
    in_child(lambda: hold("child"), ctypes.PyDLL(None).fork)
    assert holds_by_spool() == [["child"], ["parent"]]


def fork_after_chdir():
    os.chdir("s")
    in_child(lambda: hold("child"))
    assert holds_by_spool() == [[], ["child"]]


def daemon():
    os.closerange(3, 100)
    own = [open(f"own-{i}", "w") for i in range(8)]
    assert hold("daemon")
    emitter.close()
    for file in own:
        file.close()
        assert os.path.getsize(file.name) == 0
    assert holds_by_spool() == [[], ["daemon"]]


def signal_at_a_new_file():
    signal.signal(signal.SIGALRM, lambda *_: hold("handler"))
    once = [signal.SIGALRM]

    def at_the_second_file(event, details):
        if event == "open" and str(details[0]).endswith("1.log") and once:
            signal.raise_signal(once.pop())

    sys.addaudithook(at_the_second_file)
    while once:
        assert hold("filler", note="x" * 10000)
    with open("own", "w"):
        assert hold("last")
    assert os.path.getsize("own") == 0
    assert {name for spool in holds_by_spool() for name in spool} == {"filler", "handler", "last"}


def timeout_at_each_call():
    interrupt_each_call(TimeoutError)


def os_error_at_each_call():
    interrupt_each_call(InterruptedError)


def interrupt_each_call(exception):
    """A signal's handler may raise wherever a built-in function returns."""

    def time_out(frame, event, _):
        nonlocal calls_left
        calls_left -= event == "c_return"
        if calls_left == 0:
            raise exception

    for calls in itertools.count(1):
        with Emitter("app", events=["hold"], spool_dir=str(calls)) as interrupted:
            calls_left, is_kept = calls, None
            with contextlib.suppress(exception):
                sys.setprofile(time_out)
                is_kept = interrupted.emit("hold", {})
                sys.setprofile(None)
            logs = "".join(log.read_text() for log in folder.glob(f"{calls}/*/*/0.log"))
            drops = b"".join(each.read_bytes() for each in folder.glob(f"{calls}/*/*/drops"))
            assert is_kept is None or "hold" in logs or any(drops), calls
        if calls_left > 0:
            break


def handler_that_can_make_no_file():
    def emit_within(frame, event, function):
        if event == "c_call" and function is os.write:
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
            assert not hold("handler")
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)

    sys.setprofile(emit_within)
    assert hold("outer")
    sys.setprofile(None)
    assert any(any(drops.read_bytes()) for drops in clients.glob("*/drops"))


def fork_on_a_full_file_system():
    def drop():
        before = os.listdir("/proc/self/fd")
        kept = [emitter.emit("unlisted", {}) for _ in range(20)]
        return not any(kept) and len(os.listdir("/proc/self/fd")) == len(before)

    resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    in_child(drop)
    (spool,) = clients.iterdir()
    assert list(spool.glob("lost-*")) and (spool / "type-unlisted").exists()


def fork_that_can_make_no_file():
    def drop():
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
        return not hold("child")

    in_child(drop, ctypes.PyDLL(None).fork)
    (spool,) = (header.parent for header in clients.glob("*/source.json"))
    assert not list(spool.glob("lost-*")) and any((spool / "drops").read_bytes()[16:24])


def values_that_json_lacks():
    nested = {(1, 2): 3, "inner": float("inf")}
    assert hold("nan", ratio=float("nan"), nested=nested, raw=b"x", absent=None)
    (spool,) = clients.iterdir()
    wrong = {"ratio": [None], "nested": {"inner": [None]}, "raw": [None]}
    assert events(spool) == [{"@event": "hold", "hold": "nan", "absent": None, **wrong}]


def a_field_named_trace():
    assert emitter.emit("hold", {"trace": "mine"}, trace="4bf92f3577b34da6a3ce929d0e0e4736")
    (spool,) = clients.iterdir()
    assert events(spool) == [{"@event": "hold", "trace": "mine"}]


def one_tag_lifts_several_sources():
    ahead = datetime.now(timezone.utc) + timedelta(seconds=0.9)
    others = [Emitter("other", events=["hold"], spool_dir="s") for _ in range(3)]
    assert all(other.emit("hold", {}, after=ahead.isoformat()) for other in others)
    incarnations = {log.parent.name for log in clients.glob("*/0.log") if log.stat().st_size}
    # No agent has told the time, so each giver stands for its source's last event.
    givers = {f"{int(other.tag()[16:32], 16) ^ (2**64 - 1):016x}" for other in others}
    assert len(incarnations) == 3 and givers == incarnations


globals()[case]()
