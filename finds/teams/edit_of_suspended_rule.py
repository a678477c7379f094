#!/usr/bin/env python3
"""What `apply` says of a suspended rule is true, and its restart gives no false violation.

  fresh     One `apply --fresh` adds a rule and rewords a suspended rule's message. `--fresh` is
            about "new and
            changed rules", and this one is called `adjusted`. It restarts empty, with no gap.
  adjusted  The same without --fresh: `apply` says that the rule keeps its instances, and that
            its past is known.
  replace   The file of a suspended rule, which has no instances, is replaced by other rules.
Control: the rule is not suspended.
"""

import json
import time

from rig import CONTROL, brief, case, cluster, run, standing

CASE = case("fresh", "adjusted", "replace")
EVENTS = "event hold(hold: key)\nevent capture(hold: key)\n"
RULE = 'rule sound per hold { expect capture only after hold within 1h else fail "%s" }\n'
OTHER = "rule other per hold { expect hold at most once in any 1h }\n"


def main():
    with cluster() as c:
        c.team("cards")
        c.apply(EVENTS + RULE % "no hold", who="cards")
        if CASE != "replace":
            c.send({"event": "hold", "hold": "h1"})
        if not CONTROL:
            c.must("rules", "suspend", "cards.sound")
        if CASE == "replace":
            time.sleep(3)
            done = c.try_apply(EVENTS + OTHER, who="cards")
            return (
                done.returncode == 0,
                f"no event was ever sent, and apply exits with {done.returncode}: "
                f"{done.stderr[:330]}",
            )
        options = ["--fresh"] if CASE == "fresh" else []
        done = c.try_apply(
            EVENTS + RULE % "there was no hold" + OTHER, "--json", *options, who="cards"
        )
        print(done.stdout, done.stderr)
        if done.returncode == 2:
            return True, "the edit was refused"
        said = next(
            each for each in json.loads(done.stdout)["rules"] if each["rule"] == "cards.sound"
        )
        c.send({"event": "capture", "hold": "h1"})
        time.sleep(4)
        verdicts = c.verdicts("cards.sound")
        print(*map(brief, verdicts), sep="\n")
        about_h1 = [
            each
            for each in (standing(verdicts) if CASE == "fresh" else verdicts)
            if each["binding"]
        ]
        claims_past = said["action"] == "adjusted" and not said["past_is_gap"]
        return not (
            claims_past and about_h1
        ), f"apply said {said}; a held and captured hold got {[brief(v) for v in about_h1]}"


run(main)
