#!/usr/bin/env python3
"""Splits alerts' delay by stage, from the lines that nodes' `StageLog` writes.

  stages.py LOG...      Prints the tables for all that those logs cover.

See docs/contributing/benchmark.md. All times are the cluster's, in milliseconds.
"""

import bisect
import collections
import itertools
import math
import pathlib
import re
import statistics
import sys

SWITCH = "-Dorg.slf4j.simpleLogger.log.stages=debug"
LINE = re.compile(r"stages - ([A-Z]+) (-?\d+) (\d+) (-?\d+)")

# A rule stays about this far short of its frontier, for events that could race with its next.
RACERS_MS = 20

# How far a copy has judged before it has any rule.
NO_RULES = 2**63 - 1

NAMES = "promises tick commit feed routing link turn judging store subscriber".split()


class Progress:
    """When one lane or copy had got how far in one stage."""

    def __init__(self, lines):
        self.at = [at for at, _ in lines]
        self.reached = list(itertools.accumulate((time for _, time in lines), max))

    def first_past(self, time):
        """Returns when it first reached a time, and how far it then was."""
        index = bisect.bisect_left(self.reached, time)
        return (self.at[index], self.reached[index]) if index < len(self.at) else (math.inf, time)

    def last_before(self, at):
        """Returns its last line up to a moment, likewise."""
        index = bisect.bisect_right(self.at, at) - 1
        return (self.at[index], self.reached[index]) if index >= 0 else (-math.inf, -math.inf)


class Stages:
    def __init__(self, logs):
        lines = collections.defaultdict(list)
        self.raised, self.stored = {}, {}
        for log in logs:
            for stage, who, at_ns, time_ns in LINE.findall(log.read_text()):
                at, time_ns = int(at_ns) / 1e6, int(time_ns)
                if stage == "RAISED":
                    self.raised[time_ns] = min(self.raised.get(time_ns, (at, who)), (at, who))
                elif stage == "STORED":
                    self.stored.setdefault(time_ns, at)
                elif time_ns != NO_RULES:
                    lines[stage, who].append((at, time_ns / 1e6))
        self.of = collections.defaultdict(dict)
        for (stage, who), each in lines.items():
            self.of[stage][who] = Progress(sorted(each))

    def moments(self, time_ns, arrived):
        """Returns when an alert left each stage, on the lane that came last and the first twin."""
        raised, copy = self.raised[time_ns]
        time = needed = time_ns / 1e6
        turn, _ = self.of["JUDGING"][copy].last_before(raised)
        _, before = self.of["JUDGING"][copy].last_before(turn - 0.001)
        if time <= before < time + RACERS_MS:
            needed = before + 0.001
        sent, lane = max((each.first_past(needed)[0], who) for who, each in self.of["SENT"].items())
        written, frontier = self.of["WRITTEN"][lane].first_past(needed)
        tick_before, _ = self.of["WRITTEN"][lane].last_before(written - 0.001)
        moments = [
            time,
            max(tick_before, written - (frontier - time)),
            written,
            self.of["COMMITTED"][lane].first_past(needed)[0],
            self.of["ROUTING"][lane].last_before(sent)[0],
            sent,
            self.of["RECEIVED"][copy].first_past(needed)[0],
            turn,
            self.of["JUDGED"][copy].first_past(time)[0],
            self.stored[time_ns],
            arrived,
        ]
        # A stage can log its end after the next one has begun.
        return list(itertools.accumulate(reversed(moments), min))[::-1]

    def print_alerts(self, start, end, arrivals):
        """Prints each stage's mean, for the alerts around the median and for the slowest 1%."""
        times = (ns for ns in self.raised if start <= ns / 1e6 < end and ns in self.stored)
        alerts = [self.moments(ns, arrivals.get(ns, self.stored[ns])) for ns in times]
        alerts.sort(key=lambda moments: moments[-1] - moments[0])
        count = len(alerts)
        print(f"{count} alerts, ms: all =", *NAMES)
        for name, low, high in (("typical", 45, 55), ("slowest 1%", 99, 100)):
            if some := alerts[slice(count * low // 100, count * high // 100 + 1)]:
                means = [statistics.fmean(m[i] - m[0] for m in some) for i in range(len(NAMES) + 1)]
                parts = (f"{after - before:.0f}" for before, after in itertools.pairwise(means))
                print(f" {name} {means[-1]:.0f} =", *parts)

    def print_tails(self, start, end, describe=lambda kind, who: who):
        """Prints how long after a moment half, 90% and the last are past it, and who is last."""
        for kind, stage in (("lanes", "SENT"), ("copies", "JUDGED")):
            live = {w: p for w, p in self.of[stage].items() if p.at[0] < start and p.at[-1] > end}
            rows = [
                sorted((each.first_past(time)[0] - time, who) for who, each in live.items())
                for time in range(int(start), int(end), 37)
            ]
            if not live:
                continue
            columns = [sorted(column) for column in zip(*(tail([ms for ms, _ in r]) for r in rows))]
            typical = "/".join(f"{column[len(rows) // 2]:.0f}" for column in columns)
            slowest = "/".join(f"{column[len(rows) * 99 // 100]:.0f}" for column in columns)
            last = collections.Counter(row[-1][1] for row in rows).most_common(3)
            shares = (f"{describe(kind, who)} {100 * n / len(rows):.0f}%" for who, n in last)
            print(f"{len(live)} {kind}, ms: {typical}, 1% {slowest}; last:", ", ".join(shares))

    def print_stalls(self, start, end, describe=lambda kind, who: who):
        """Prints the longest turns of copies, and their longest waits for the next."""
        turns, waits = [], []
        for who, began in self.of["JUDGING"].items():
            for at, following in itertools.pairwise(began.at):
                ended, _ = self.of["JUDGED"][who].last_before(following - 0.001)
                if start < at <= ended < end:
                    turns.append((ended - at, at, who))
                    waits.append((following - ended, ended, who))
        for name, spans in (("turns", turns), ("waits", waits)):
            longest = (
                f"{ms:.0f} at {(at - start) / 1000:.1f} s {describe('copies', who)}"
                for ms, at, who in sorted(spans, reverse=True)[:4]
            )
            print(f" longest {name}:", ", ".join(longest))

    def on_time_from(self, start, end, most_ms):
        """Returns, for each copy that lasts, from when it stayed within a lag."""
        moments = []
        for each in self.of["JUDGED"].values():
            late = (at for at, cut in zip(each.at[1:], each.reached) if cut + most_ms < at < end)
            moments += [max(late, default=start)] if each.at[-1] > end else []
        return moments


def tail(values):
    """Returns the values by which half, 90% and all were done."""
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    STAGES = Stages(map(pathlib.Path, sys.argv[1:]))
    FIRST, LAST = min(STAGES.stored.values()) + 3000, max(STAGES.stored.values()) - 6000
    STAGES.print_alerts(FIRST, LAST, {})
    STAGES.print_tails(FIRST, LAST)
    STAGES.print_stalls(FIRST, LAST)
