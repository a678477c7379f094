#!/usr/bin/env python3
"""A failure that another allowed order avoids is a suspect.

An order is paid in full and shipped 1 ms apart, by two sources with the default error of 50 ms.
Stamped, the shipment is first, which fails. In the other order, nothing fails. But that order is
tried with the window's value from the stamped order, an empty one, so it seems to fail too, and
the verdict is a violation.

  control  The rule keeps the total in a variable, and gives a suspect.
"""

from rig import CONTROL, MS, S, check, cluster, run, show, standing

RULES = """
event payment(order: key, amount: int)
event ship(order: key, price: int)
rule paid_in_full per order {
  %s
  state start   { on payment %s -> prepaid
                  on ship -> cash_on_delivery }
  state prepaid { on ship if paid < price fail "shipped with only a part prepaid"
                  after 1d -> done }
  state cash_on_delivery { on payment fail "charged for an order that is paid on delivery"
                           after 1d -> done }
}
""" % (
    ("var paid: int = 0", "set paid = amount")
    if CONTROL
    else ("window paid = sum(payment.amount) in any 1d", "")
)


def main():
    with cluster() as running:
        running.apply(RULES)
        at = running.now() + 700 * MS
        ship = dict(event="ship", order="o1", price=100, time=at)
        payment = dict(event="payment", order="o1", amount=100, time=at + MS)
        running.send("depot", ship, error_ms=50)
        running.send("bank", payment, error_ms=50)
        if check(RULES, [dict(payment, time=at - MS), ship]):
            raise RuntimeError("the other order should keep the rule")
        running.judged(at + S)
        verdicts = running.verdicts()
        show(verdicts)
        for each in standing(verdicts):
            return (
                f"two events 1 ms apart give the violation {each['message']!r}, though the "
                "other order keeps the rule"
            )
        if not verdicts:
            return "the failure of the stamped order has no verdict"


run(main)
