"""Sends events to a Slicewatch cluster, through `slicewatch agent` on this host.

    emitter = slicewatch.Emitter("auth-17", events=["hold"])
    emitter.emit("hold", {"account": "a1", "hold": "h1", "amount": 1200})
"""

from .emitter import Emitter

__all__ = ["Emitter"]
