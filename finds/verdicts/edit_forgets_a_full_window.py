#!/usr/bin/env python3
"""For a key that is live at a change, what breaks both texts is at least a suspect.

A limit's minute is edited to two minutes, in the middle of one key's burst of 400 requests. With
a limit of 250 the burst gives suspects. With 300 the rule is a window, which counts as no
instance, and the burst has no verdict.

  control  The edit is left out.
"""

import collections

from rig import CONTROL, MS, S, cluster, run

RULES = """
event request(client: key)
rule at_most_250 per client { expect request at most 250 times in any %s }
rule at_most_300 per client { expect request at most 300 times in any %s }
"""


def main():
    with cluster() as running:
        running.apply(RULES % ("1m", "1m"))
        for half in range(2):
            start = running.now() + 500 * MS
            running.send(
                "web",
                *[dict(event="request", client="c1", time=start + i * MS) for i in range(200)],
            )
            running.judged(start + S)
            if half == 0 and not CONTROL:
                try:
                    running.apply(RULES % ("2m", "2m"))
                except RuntimeError as refusal:
                    if "--fresh" in str(refusal):
                        return None
                    raise
        told = collections.Counter(each["rule"] for each in running.verdicts() if each["binding"])
        print(dict(told))
        if not told["at_most_300"]:
            return (
                f"400 requests in a few seconds give {told['at_most_250']} verdicts under a "
                "limit of 250, and none under 300"
            )


run(main)
