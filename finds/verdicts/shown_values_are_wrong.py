#!/usr/bin/env python3
"""A verdict has its exact message and evidence.

(no argument)  `show shop` shows "" if the line that starts the instance has a `set` and no arrow.
sum            A message shows a window's sum that does not fit as the largest value that does.
               It should overflow.
gap            A violation's message shows a window's count as exact, though a dropped event may
               have entered it.
control        An arrow, no drop, and a sum that fits.
"""

from rig import ARGS, CONTROL, Refused, check, run, show, standing


def at(second):
    return f"2027-01-04T10:00:{second:02d}Z"


def opened():
    rules = """
    event paid(order: key, shop: text)  event placed(order: key, shop: text)  event cancelled(order: key)
    rule r per order {
      show shop
      var payments: int = 0
      state start { on paid set payments = 1 %s
                    on placed -> open
                    on cancelled if payments > 0 fail "cancelled after payment" }
      state open  { on cancelled if payments > 0 fail "cancelled after payment" }
    }""" % ("-> open" if CONTROL else "")  # noqa: E501
    events = [
        dict(event="paid", order="o1", shop="Corner", time=at(0)),
        dict(event="cancelled", order="o1", time=at(1)),
    ]
    try:
        shown = (
            standing(check(rules, events))[0]["evidence"][-1]
            .get("variables", {})
            .get("shop", "Corner")
        )
    except Refused:
        return None
    if shown != "Corner":
        return (
            f"the event that started the instance had shop 'Corner', but the alert shows {shown!r}"
        )


def large_sum():
    rules = """
    event pay(payer: key, amount: decimal)
    rule r per payer {
      window times = count(pay) in any 1h
      window sent = sum(pay.amount) in any 1h
      state start { on pay if times > 1 fail f"{sent}" }
    }"""
    amount = 600 if CONTROL else 600_000_000_000
    verdicts = check(
        rules, [dict(event="pay", payer="p1", amount=amount, time=at(i)) for i in range(2)]
    )
    show(verdicts)
    for each in standing(verdicts):
        if each["message"][:1].isdigit() and each["message"] != str(2 * amount):
            return f"two payments of {amount} are shown as a sum of {each['message']}"


def count_under_gap():
    rules = """
    event pay(payer: key, amount: int)
    rule r per payer {
      window large = count(pay if amount > 100) in any 1h
      state start { on pay if large > 1 fail f"{large}" }
    }"""
    events = [
        dict(event="pay", payer="p1", amount=500, time=at(i), lost=i == 1 and not CONTROL)
        for i in range(3)
    ]
    for each in standing(check(rules, events)):
        if each["time"] == at(2) and each["message"] == "2":
            return (
                "the true count is 3, and one of them was dropped, but the violation shows 2 "
                "in place of ?"
            )


def main():
    if CONTROL:
        return opened() or large_sum() or count_under_gap()
    return large_sum() if "sum" in ARGS else count_under_gap() if "gap" in ARGS else opened()


run(main)
