"""Plays a bad day of a shop that is watched only through its log files: run.py [SECONDS].

It exits with 0 if at least 99% of the shop's bugs were violations, and no violation was false.
"""

import json
import os
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).parent.resolve()
SLICEWATCH = str(HERE.parent.parent / "slicewatch")
ROLES = ["payments", "ledger", "shipping", "orders"]
DAY_S = int(sys.argv[1]) if len(sys.argv) > 1 else 260


class Shop:
    def __init__(self, folder, at_exit):
        self.folder, self.at_exit = folder, at_exit
        self.database = sqlite3.connect(folder / "shop.db", isolation_level=None)
        self.database.executescript(
            """pragma journal_mode=wal; create table jobs (role, job, id, amount, due);
               create table actions (id, message, amount)"""
        )
        (folder / "logs").mkdir()
        self.services, self.started = {}, 0

    def start(self, *command):
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.at_exit.callback(process.wait)
        self.at_exit.callback(process.terminate)
        return process

    def start_until_ready(self, *words):
        process = self.start(SLICEWATCH, *words)
        if not any(line.startswith("ready") for line in process.stdout):
            sys.exit(f"slicewatch {words[0]} did not start")
        return process

    def start_agent(self):
        self.agent = self.start_until_ready(
            *["agent", "--tail", f"{self.folder}/logs/*.log", "--event-column", "msg"],
            *["--max-delay", "1s", "--state-dir", f"{self.folder}/state"],
            *["--spool-dir", f"{self.folder}/spools", "--drain", "1s"],
        )

    def deploy(self, role, end=signal.SIGTERM):
        """Replaces a service by a process with a log file of its own."""
        self.started += 1
        old = self.services.get(role)
        log = self.folder / "logs" / f"{role}-{self.started}.log"
        script, database = HERE / "service.py", self.folder / "shop.db"
        self.services[role] = self.start(sys.executable, script, role, database, log)
        if old:
            old.send_signal(end)

    def restart_node(self):
        data = self.folder / "cluster" / "node-1"
        os.kill(int((data / "pid").read_text()), signal.SIGKILL)
        time.sleep(3)
        self.start(SLICEWATCH, "node", "--data", data)

    def lose_agent(self):
        """It is down for 20 s, in which files rotate and a deploy makes new ones."""
        self.agent.kill()
        time.sleep(5)
        self.deploy("shipping")
        time.sleep(15)
        self.start_agent()

    def bugs(self):
        """What the database says is wrong, by rule and order."""
        orders = defaultdict(lambda: defaultdict(list))
        for order, message, amount in self.database.execute("select * from actions"):
            orders[order][message].append(amount)
        return {
            (rule, order)
            for order, did in orders.items()
            for rule, is_broken in {
                "payment_ends": not did["card charged"] and not did["card declined"],
                "ships": did["card charged"] and not did["parcel shipped"],
                "ledger_agrees": did["card charged"] != did["entry booked"],
                "refunded_once": len(did["refund paid"]) > 1,
            }.items()
            if is_broken
        }


def play(shop):
    faults = [
        *[lambda role=role: shop.deploy(role) for role in ROLES],
        *[lambda role=role: shop.deploy(role, signal.SIGKILL) for role in ROLES],
        shop.lose_agent,
        shop.restart_node,
        lambda: (shop.agent.kill(), shop.start_agent()),
    ]
    for role in ROLES:
        shop.deploy(role)
    start = time.time()
    for number, fault in enumerate(faults, 1):
        time.sleep(max(0, start + DAY_S * number / (len(faults) + 1) - time.time()))
        fault()
    time.sleep(max(0, start + DAY_S - time.time()))
    shop.services["orders"].terminate()
    time.sleep(25)


def judge(shop):
    lines = subprocess.check_output([SLICEWATCH, "alerts", "--json"], text=True).splitlines()
    verdicts = [json.loads(line) for line in lines]

    def slices(test):
        return {(each["rule"], each["binding"].get("order")) for each in verdicts if test(each)}

    violations = slices(lambda each: each["verdict"] == "violation")
    suspects, bugs = slices(lambda each: each.get("suspect")), shop.bugs()
    figures = {
        "bugs": len(bugs),
        "violations": len(violations & bugs),
        "only_suspects": len(suspects & bugs - violations),
        "false_violations": len(violations - bugs),
        "false_suspects": len(suspects - bugs),
        "inconclusive": sum(each["verdict"] == "inconclusive" for each in verdicts),
    }
    print(json.dumps(figures))
    return figures["violations"] >= 0.99 * len(bugs) > 0 and not violations - bugs


def main():
    with tempfile.TemporaryDirectory() as folder, ExitStack() as at_exit:
        port = int(os.environ.get("PORT", "7400"))
        os.environ["SLICEWATCH_CLUSTER"] = ",".join(f"127.0.0.1:{port + i}" for i in range(3))
        shop = Shop(Path(folder), at_exit)
        shop.start_until_ready(
            "up", "--nodes", "3", "--data", f"{folder}/cluster", "--port", str(port), "--no-past"
        )
        subprocess.run([SLICEWATCH, "rules", "apply", HERE / "shop.rules"], check=True)
        shop.start_agent()
        play(shop)
        return 0 if judge(shop) else 1


sys.exit(main())
