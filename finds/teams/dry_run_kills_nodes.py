#!/usr/bin/env python3
"""No node stops by itself, a client costs bounded memory, and `--dry-run` changes nothing.

A team runs `rules apply --dry-run` on a file of 28 KB, within its quotas: 400 rules of `at most
100 distinct`. The command goes on to the next node when one dies. Control: `at most 5 distinct`.
"""

from rig import CONTROL, cluster, run, until


def main():
    with cluster() as c:
        c.team("cards")
        rules = [
            f"rule r{n} per card "
            f"{{ expect pay at most {5 if CONTROL else 100} distinct shop in any 1h }}\n"
            for n in range(400)
        ]
        path = c.file("main.rules", "event pay(card: key, shop: key)\n" + "".join(rules))
        done = c.cli("rules", "apply", path, "--dry-run", who="cards")
        until(lambda: not c.live(), 15)
        causes = {c.log(node).splitlines()[-1] for node in range(3) if node not in c.live()}
        return (
            len(c.live()) == 3,
            f"the dry run exits with {done.returncode} ({done.stderr[:150]}); "
            f"{3 - len(c.live())} of 3 nodes have stopped {causes or ''}",
        )


run(main)
