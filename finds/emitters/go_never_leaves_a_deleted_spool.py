#!/usr/bin/env python3
"""If the spool folder is deleted, the emitter goes on as a new source.

A Go service takes a tag for an outgoing call, and then emits `shipped`, once for each request.
Its spool folder is deleted, and the operator retires the silent source, as docs/clients.md says.
The service goes on writing to the deleted file, `Emit` says true, and orders that it ships in
time are violations.

control: the service calls `Tag()` after `Emit`.
"""

import shutil
import subprocess
import time

from rig import CONTROL, ROOT, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 2s }
"""

APP = """
package main

import ("bufio"; "context"; "fmt"; "os"; "slicewatch")

func main() {
	emitter, err := slicewatch.New("depot", []string{"shipped"}, slicewatch.Options{})
	if err != nil || emitter.WaitUntilWatched(context.Background()) != nil {
		panic(err)
	}
	fmt.Println("watched")
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if os.Args[1] == "False" {
			emitter.Tag()
		}
		fmt.Print(emitter.Emit("shipped", slicewatch.String("order", in.Text())), " ")
		emitter.Tag()
	}
}
"""  # noqa: W191

SHOP = """
import os, sys
from slicewatch import Emitter
shop = Emitter("shop", ["paid"], cluster=os.environ["SLICEWATCH_CLUSTER"])
assert shop.wait_until_watched(20)
print("watched")
for line in sys.stdin:
    shop.emit("paid", {"order": line.strip()})
"""  # noqa: E101


def test(rig):
    (rig.folder / "app").mkdir()  # noqa: E101
    (rig.folder / "app/main.go").write_text(APP)  # noqa: E101
    (rig.folder / "app/go.mod").write_text(  # noqa: E101
        f"module app\ngo 1.21\nrequire slicewatch v0.0.0\nreplace slicewatch => {ROOT}/clients/go\n"  # noqa: E101, E501
    )  # noqa: E101
    subprocess.run(  # noqa: E101
        ["go", "build"],  # noqa: E101
        cwd=rig.folder / "app",  # noqa: E101
        check=True,  # noqa: E101
        env=dict(rig.env, CGO_ENABLED="0", GOPROXY="off", GOCACHE=str(rig.folder / "cache")),  # noqa: E101, E501
    )  # noqa: E101
    rig.up(RULES)  # noqa: E101
    rig.agent()  # noqa: E101
    depot, shop = rig.start(rig.folder / "app/app", CONTROL), rig.python(SHOP)  # noqa: E101
    rig.await_output(depot, "watched")  # noqa: E101
    rig.await_output(shop, "watched")  # noqa: E101
    shutil.rmtree(rig.spools, ignore_errors=True)  # noqa: E101
    for n in range(15):  # noqa: E101
        rig.tell(depot, f"before{n}")  # noqa: E101
        time.sleep(0.3)  # noqa: E101
    print(rig.command("sources", "retire", "depot").strip())  # noqa: E101
    time.sleep(1)  # noqa: E101
    for n in range(10):  # noqa: E101
        rig.tell(shop, f"o{n}")  # noqa: E101
        time.sleep(0.3)  # noqa: E101
        rig.tell(depot, f"o{n}")  # noqa: E101
    time.sleep(6)  # noqa: E101
    print(depot.output())  # noqa: E101
    left = standing(rig.verdicts())  # noqa: E101
    return (  # noqa: E101
        not left,  # noqa: E101
        f"10 orders were shipped in time, seconds after the deletion; {len(left)} violations",  # noqa: E101, E501
    )  # noqa: E101


run(test)
