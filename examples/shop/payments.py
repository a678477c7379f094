"""Takes the payment for an order, and passes the order on to the stock service.

Usage: payments.py PORT STOCK_PORT
"""

import re
import sys
from decimal import Decimal
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from slicewatch import Emitter

PORT, STOCK_PORT = map(int, sys.argv[1:])
emitter = Emitter("payments", events=["paid"])


class Payments(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        order = self.path.removeprefix("/pay/")
        cause = re.search(r"slicewatch\.after=(\w+)", self.headers.get("baggage", ""))
        fields = {"order": order, "amount": Decimal("12.50")}
        emitter.emit("paid", fields, after=cause[1] if cause else None)

        stock = HTTPConnection("127.0.0.1", STOCK_PORT)
        baggage = f"slicewatch.after={emitter.tag()}"
        stock.request("POST", f"/reserve/{order}", headers={"baggage": baggage})
        self.send_response_only(stock.getresponse().status)
        self.end_headers()
        stock.close()


server = ThreadingHTTPServer(("127.0.0.1", PORT), Payments)
emitter.wait_until_watched()
print("listening on", PORT, flush=True)
server.serve_forever()
