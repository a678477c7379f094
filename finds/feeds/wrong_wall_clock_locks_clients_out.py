#!/usr/bin/env python3
"""A wrong wall clock on an application's host does nothing.

The cluster is secured, and the wall clock of the host that ships orders is 40 days slow. Its
monotonic clock is right. The cases are `python` and `node` without an agent, `agent` and `java`.

control: the clock is 20 days slow.
"""

import glob
import time

from rig import CASE, CONTROL, run, short

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 3s }
"""

JAVA = """
public class App { public static void main(String[] a) {
  EventType shipped = EventType.named("shipped").key("order");
  Emitter emitter = Emitter.builder("shop").declare(shipped)
      .connectWait(Duration.ofSeconds(15)).connect();
  System.out.println("started " + emitter.isWatched());
  for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
    String order = in.nextLine().split(" ")[1];
    System.out.println(emitter.event(shipped).set("order", order).emit() + " " + emitter.stats());
  }
}}
"""


def test(rig):
    host = dict(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="-20d" if CONTROL else "-40d",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
        SLICEWATCH_SPOOL_DIR=str(rig.shm / "other"),
    )
    rig.secure()
    rig.up(RULES)
    payer = rig.app("python", "direct", "paid")
    if CASE == "java":
        teller = shipper = rig.java(JAVA, **host)
        rig.await_output(shipper, "started")
    elif CASE == "agent":
        teller = rig.start("./slicewatch", "agent", **host)
        time.sleep(10)
        shipper = rig.app("python", "agent", "shipped", **host)
    else:
        teller = shipper = rig.app(CASE, "direct", "shipped", **host)
    rig.tell(payer, "paid good\npaid bad")
    time.sleep(1)
    rig.tell(shipper, "shipped good")
    time.sleep(8)
    seen = short(rig.verdicts())
    return seen == ["violation bad"], f"{seen}; {teller.output()[-400:]!r}"


run(test)
