import sys

from slicewatch import Emitter

emitter = Emitter(sys.argv[1], events=["hold", "capture", "release"])
assert emitter.wait_until_watched(60)
print("connected", flush=True)
for line in sys.stdin.buffer:
    event, key, *tag = line.decode().rstrip("\n").split(" ")
    is_kept = emitter.emit(event, {"hold": key}, after=tag[0] if tag else None)
    print("BUFFERED" if is_kept else "DROPPED", emitter.tag(), flush=True)
