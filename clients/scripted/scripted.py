import os
import sys

from slicewatch import Emitter


def emit(event, key, tag=None, amount=None, note=None):
    fields = {"hold": key}
    if amount:
        fields.update({"@time": 1, "@event": "other", "@source": "other"})
        fields.update(amount=object() if amount == "wrong" else int(amount), note=note)
    return ("BUFFERED " if emitter.emit(event, fields, after=tag) else "DROPPED ") + emitter.tag()


cluster = os.environ.get("SCRIPTED_CLUSTER")
emitter = Emitter(sys.argv[1], events=sys.argv[3:], buffer_bytes=int(sys.argv[2]), cluster=cluster)
assert "SCRIPTED_AT_ONCE" in os.environ or emitter.wait_until_watched(60)
print("connected", flush=True)
for line in sys.stdin.buffer:
    words = line.decode().rstrip("\n").split(" ")
    if words[0] == "pass":
        print(emitter.tag(words[1]), flush=True)
    elif words[0] == "close":
        print("closed" if emitter.close(*map(float, words[1:])) else "unsent", flush=True)
    elif words[0] == "user":
        os.setuid(int(words[1]))
        print("changed", flush=True)
    else:
        print(emit(*words), flush=True)
