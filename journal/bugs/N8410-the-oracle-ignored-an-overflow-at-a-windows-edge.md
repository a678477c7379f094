# N8410: the oracle ignored an overflow that a window's edge allows

State: fixed

**Found by** seed 8000003098, whose backtest broke `NO_NEEDLESS_DOUBT`. Seed 5181000094 had been excused for the same, as [N3940](N3940-window-sum-overflows-in-one-order.md).

**How it showed.** One source sent 2^63 - 1, and 4 more 762 ms later, into a sum over 750 ms. Their bounds were over 12 ms. The key's later failures were suspects, and the oracle demanded violations.

**Cause.** The oracle was wrong. If both events were truly in one window, the instance froze and those failures never happened. The oracle tries other orders, but keeps each event's time, so it never met that case.

**Fix.** It demands no violation from a step on whose sum overflows with an event that may lie on either side of the window's far end. It still demands them where only a race could overflow the sum.

**Test.** Those two seeds, which have no excuse.
