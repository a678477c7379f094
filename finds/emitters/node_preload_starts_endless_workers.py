#!/usr/bin/env python3
"""With `cluster`, a Node emitter has one thread of its own, and is one source.

The service's emitter is made in a module that `NODE_OPTIONS=--require` loads, as is usual for
instrumentation. The emitter's own worker thread loads that module too, and so makes an emitter
with a worker of its own, without end. The module here stops that at 20 emitters.

control: `--require` is given on the command line.
"""

import time

from rig import CONTROL, run

RULES = """
event viewed(page: key)
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

MODULE = """
const { Emitter } = require(process.env.CLIENT_JS);
if (require('node:worker_threads').threadId < 20) {
  module.exports = new Emitter('web', { events: ['viewed'], cluster: process.env.SLICEWATCH_CLUSTER });
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    module = rig.folder / "instrument.js"
    module.write_text(MODULE)
    (rig.folder / "app.js").write_text("setTimeout(() => {}, 600000);")
    if CONTROL:
        rig.start("node", "--require", module, rig.folder / "app.js")
    else:
        rig.start("node", rig.folder / "app.js", NODE_OPTIONS=f"--require {module}")
    time.sleep(10)
    sources = sum(line.startswith("web ") for line in rig.command("sources").splitlines())
    return (
        sources == 1,
        f"one process that asked for one emitter has {sources} sources (the script's limit is 20)",
    )


run(test)
