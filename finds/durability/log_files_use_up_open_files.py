#!/usr/bin/env python3
"""No node stops by itself, and one with the 2,500 open files that install.md asks for keeps
running.

Each 256 entries of a lane are one file, each open file takes two descriptors, and the scrub
opens all of them at once. Posts that state `max_delay_ms` keep the lanes from being trimmed for
that long. So the nodes stop with "Too many open files". The 4,800 clients, each with a
connection that posts every few seconds, and the 36 lanes only make that sooner.

With `control` the posts state a delay of 1 s, so the lanes are trimmed.
"""

import multiprocessing
import os
import resource
import socket
import time

from lab import BEGAN, CONTROL, PORT, CannotRun, main, say

RULES = """event open(id: key)
event shut(id: key)
rule due per id { state start { on open -> armed } state armed { on shut -> done
                                                                 after 5s -> done } }"""
POSTERS, CONNECTIONS_EACH = 24, 200


def post(index, counts, stop):
    delay, links = 1000 if CONTROL else 600_000, {}
    while not stop.value:
        turn = counts[index] % CONNECTIONS_EACH
        try:
            link = links[turn] = links.get(turn) or socket.create_connection(
                ("127.0.0.1", PORT + index % 3), 5
            )
            body = f'{{"event":"open","id":"{index}-{counts[index]}","time":{time.time_ns()}}}'
            link.sendall(
                "POST "
                f"/v1/events?max_delay_ms={delay}&source=s{index}&incarnation=1&sequence={counts[index]} "  # noqa: E501
                "HTTP/1.1\r\n"
                f"Host: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            answer = link.recv(4096)
            while answer and not answer.endswith(b"}\n"):
                answer += link.recv(4096) or b"}\n"
            if answer[9:12] not in (b"200", b"422"):
                raise OSError()
            counts[index] += 1
        except OSError:
            links.pop(turn, None)
            time.sleep(0.05)


def scenario(lab):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2500, 2500))
    for node in range(3):
        lab.disk(node)
    lab.found(3, "--lanes", "36", rules=RULES, together=True)
    counts, stop = (
        multiprocessing.Array("l", POSTERS, lock=False),
        multiprocessing.Value("b", 0, lock=False),
    )
    for index in range(POSTERS):
        multiprocessing.Process(target=post, args=(index, counts, stop), daemon=True).start()

    def files():
        return [
            sum(
                name.endswith(".entries")
                for _, _, names in os.walk(lab.data(node))
                for name in names
            )
            for node in range(3)
        ]

    def out_of_files():
        return [
            node
            for node in lab.dead()
            if "Too many open files" in (lab.folder / f"{node}.log").read_text()
        ]

    while time.time() - BEGAN < (150 if CONTROL else 205) and not lab.dead():
        time.sleep(5)
        say(f"{sum(counts)} posts accepted. The nodes have {files()} files of entries")
    stop.value = 1
    time.sleep(3)
    if not CONTROL and not lab.dead() and sum(counts) < 170_000:
        raise CannotRun(f"only {sum(counts)} posts were accepted in the time")
    return not lab.dead(), (
        f"after {sum(counts)} posts, with up to {max(files())} log files on a node, nodes "
        f"{lab.dead()} had stopped, "
        f"{out_of_files()} with 'Too many open files'"
    )


main(scenario)
