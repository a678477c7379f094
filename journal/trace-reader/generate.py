#!/usr/bin/env python3
"""Prints a Tallyfin-like trace: generate.py EVENTS EVENTS_PER_SECOND SOURCES.

Holds have UUID keys and are settled by another source 50 ms to 20 s later, with a causal tag. One
account has 30% of them. About one capture in 10,000 is for more than was held.
"""
import functools
import heapq
import random
import string
import sys
import time
import uuid

SECOND = 10**9
events, rate, sources = map(int, sys.argv[1:])
rng = random.Random(1)
letters = string.ascii_letters + string.digits
accounts = ["acct_" + "".join(rng.choices(letters, k=14)) for _ in range(100_000)]
longest = min(20 * SECOND, events * SECOND // rate // 4)
date = functools.cache(lambda s: time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(s)))


def stamp(ns):
    return f"{date(ns // SECOND)}.{ns % SECOND:09d}Z"


pending, printed, now = [], 0, 1_799_056_800 * SECOND
while printed < events:
    while pending and pending[0][0] <= now:
        sys.stdout.write(heapq.heappop(pending)[1])
        printed += 1
    account = accounts[0 if rng.random() < 0.3 else int(len(accounts) ** rng.random()) - 1]
    hold, amount, held = uuid.UUID(int=rng.getrandbits(128)), rng.randrange(100, 9999), stamp(now)
    sys.stdout.write(
        f'{{"event":"hold","time":"{held}","source":"auth-{rng.randrange(sources // 2)}",'
        f'"account":"{account}","hold":"{hold}","amount":{amount}}}\n'
    )
    printed += 1
    due, chance = now + rng.randrange(SECOND // 20, longest), rng.random()
    kind, rest = "release", ""
    if chance < 0.85:
        kind, rest = "capture", f',"amount":{amount + (chance < 0.0001)}'
    line = (
        f'{{"event":"{kind}","time":"{stamp(due)}","source":"pay-{rng.randrange(sources // 2)}",'
        f'"after":"{held}","hold":"{hold}"{rest}}}\n'
    )
    heapq.heappush(pending, (due, line))
    now += 2 * SECOND // rate
