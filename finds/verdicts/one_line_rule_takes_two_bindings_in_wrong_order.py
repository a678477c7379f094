#!/usr/bin/env python3
"""An event that a rule names with two bindings acts as two, in the order in which the rule names
them. And in a one-line rule, an event that plays several parts "is judged as a B first, and then
counts as an A".

`no B after A` and `B only after A` take it as the A first. The trace here is one transfer from a
wallet to itself.

  (no argument)  `no B after A` reports a false violation.
  missing        `B only after A` misses a true one.
  control        The same two rules, with one binding.
"""

from rig import ARGS, CONTROL, check, run, show, standing

RULES = """
event transfer(sender: key, receiver: key)
rule no_pass_through per wallet { expect no transfer(wallet = sender) after transfer(wallet = %s) for 1h }
rule funded_first per wallet { expect transfer(wallet = sender) only after transfer(wallet = %s) within 1h }
"""  # noqa: E501


def main():
    second = "sender" if CONTROL else "receiver"
    verdicts = check(
        RULES % (second, second),
        [dict(event="transfer", sender="w1", receiver="w1", time="2027-01-04T10:00:00Z")],
    )
    show(verdicts)
    broken = {each["rule"] for each in standing(verdicts)}
    if "missing" not in ARGS and "no_pass_through" in broken:
        return "a wallet's only transfer is reported as a transfer after a transfer"
    if ("missing" in ARGS or CONTROL) and "funded_first" not in broken:
        return "a transfer from a wallet that had never received one has no verdict"


run(main)
