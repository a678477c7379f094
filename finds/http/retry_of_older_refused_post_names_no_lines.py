#!/usr/bin/env python3
"""Promised: a 422 for times took all but the lines that it lists. What is left of N1206. The
manual allows this answer.

A numbered source has one line refused in each of two posts, and then repeats the first. The
answer should list the same line. With `control` the second post has no refusal.
"""

import time

from rig import CONTROL, SECOND, Cluster, finish, need

with Cluster("event a(k: key)\nrule once per k { expect a at most once in any 1h }") as cluster:
    ahead = {"after": time.time_ns() + 3600 * SECOND}
    first = [{"event": "a", "k": "1"}, {"event": "a", "k": "2", **ahead}]
    second = [{"event": "a", "k": "3"}, {"event": "a", "k": "4", **({} if CONTROL else ahead)}]
    answers = [
        cluster.post(lines, source="s", incarnation="1", sequence=n)
        for lines, n in ((first, 0), (second, 2), (first, 0))
    ]
need(answers[0][1].get("refused"), answers[0])
finish(answers[2][1].get("refused") != answers[0][1]["refused"], f"the retry got {answers[2]}")
