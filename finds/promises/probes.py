"""Runs short probes of many promises, and prints one line for each check."""

import sys
import traceback

from rig import ARGS, say

results = []


def check(promise, what, right, seen=""):
    results.append((promise, bool(right)))
    say("held  " if right else "BROKEN", promise, what, "" if right else str(seen)[:700])


def each(probes, *args):
    """Runs the probes that the command line names, or else all."""
    for probe in probes:
        if not ARGS or probe.__name__ in ARGS:
            try:
                probe(*args)
            except Exception:
                traceback.print_exc()
                results.append((probe.__name__, None))


def finish():
    broken = sorted({name for name, right in results if right is False})
    failed = [name for name, right in results if right is None]
    print(f"{len(results)} checks, broken: {broken}, could not run: {failed}")
    sys.exit(1 if broken else 2 if failed else 0)
