"""One process of the shop: service.py ROLE DATABASE LOG_FILE.

It knows nothing of Slicewatch. It takes jobs from a table, and logs with Python's own rotating
handler. Each of four bugs strikes 1% of orders.
"""

import json
import logging
import logging.handlers
import random
import signal
import sqlite3
import sys
import time
import uuid
from datetime import datetime, timezone

ROLE, DATABASE, LOG_FILE = sys.argv[1:]
ORDERS_A_SECOND = 20


class JsonLines(logging.Formatter):
    def format(self, record):
        when = datetime.fromtimestamp(record.created, timezone.utc).isoformat()
        head = {"time": when, "level": record.levelname, "msg": record.msg}
        line = json.dumps({**head, **record.fields})
        return line + ("\n" + self.formatException(record.exc_info) if record.exc_info else "")


handler = logging.handlers.RotatingFileHandler(LOG_FILE, maxBytes=20_000, backupCount=100)
handler.setFormatter(JsonLines())
logging.basicConfig(level=logging.INFO, handlers=[handler])
database = sqlite3.connect(DATABASE, timeout=60, isolation_level=None)
database.execute("pragma synchronous=off")
done = []


def act(message, order, **fields):
    """Records an action. It is logged once its transaction has been committed."""
    database.execute("insert into actions values (?, ?, ?)", (order, message, fields.get("amount")))
    done.append((message, {"order": order, **fields}))


def hand_on(role, job, order, amount, after_s=0.2):
    due = time.time() + after_s
    database.execute("insert into jobs values (?, ?, ?, ?, ?)", (role, job, order, amount, due))


def strikes():
    return random.random() < 0.01


def place():
    order, amount = uuid.uuid4().hex[:12], random.randrange(100, 9000)
    act("order placed", order, amount=amount)
    if not strikes():
        hand_on("payments", "charge", order, amount)


def work(job, order, amount):
    if job == "charge" and random.random() < 0.05:
        act("card declined", order)
    elif job == "charge":
        act("card charged", order, amount=amount)
        hand_on("ledger", "book", order, amount)
        hand_on("shipping", "ship", order, amount)
        is_doubled = strikes()
        for after_s in [1, 2] if is_doubled else [1] if random.random() < 0.1 else []:
            hand_on("payments", "refund", order, amount, after_s)
    elif job == "refund":
        act("refund paid", order)
    elif job == "book":
        act("entry booked", order, amount=amount + strikes())
    elif not strikes():
        act("parcel shipped", order)


def step():
    """Does one thing, and tells whether there may be more to do at once."""
    database.execute("begin immediate")
    take = "select rowid, job, id, amount from jobs where role = ? and due < ? limit 1"
    job = database.execute(take, (ROLE, time.time())).fetchone()
    if ROLE == "orders":
        place()
    elif job:
        database.execute("delete from jobs where rowid = ?", job[:1])
        work(*job[1:])
    database.execute("commit")
    while done:
        message, fields = done.pop(0)
        logging.info(message, extra={"fields": fields})
    if random.random() < 0.002:
        try:
            raise TimeoutError("the cache did not answer")
        except TimeoutError:
            logging.exception("cache miss", extra={"fields": {}})
    return job is not None


stops = []
signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
while not stops:
    if not step():
        time.sleep(1 / ORDERS_A_SECOND)
