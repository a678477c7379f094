#!/usr/bin/env python3
"""Writes 40 s of 25,000 holds a second, each captured 1 s later by one of 100 sources.

trace.py lost  marks the captures of 30 of those seconds as lost; trace.py whole marks none.
"""
import sys

RATE, SECONDS, START_MS = 25_000, 40, 1_800_000_000_000
for i in range(RATE * SECONDS):
    ms = i * 1000 // RATE
    lost = sys.argv[1] == "lost" and 5_000 <= ms < 35_000
    print(f'{{"event":"hold","source":"auth{i % 10}","time":{START_MS + ms},'
          f'"account":"a{i % 50_000}","hold":"h{i}","amount":5}}')
    print(f'{{"event":"capture","source":"pay{i % 100}","time":{START_MS + ms + 1000},'
          f'"hold":"h{i}","amount":5,"lost":{str(lost).lower()}}}')
