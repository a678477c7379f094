"""Sends events to a Slicewatch cluster, through `slicewatch agent` on this host or directly.

    emitter = slicewatch.Emitter("auth-17", events=["hold"])
    emitter.emit("hold", {"account": "a1", "hold": "h1", "amount": 1200})
"""

from .emitter import Emitter, Stats

__all__ = ["Emitter", "Stats"]
