# Timers with no entry for each row

## The problem

Nearly every instance has a deadline, and most are cancelled: a hold's 7-day timer lives for 10 s. The common answer, a
heap whose cancelled entries are skipped when they come due, keeps every one of those for the 7 days.

## Options

Measured with `rows-or-actors/Compare.java`, on 1.9 million live holds after 330 s (single runs, busy machine):

| Timers | Open for 30 s: ns, bytes | Open for 7 days: ns, bytes |
|---|---|---|
| A heap of objects, cancelled lazily | 1,552, 213 | 1,090, 298 and growing |
| A linked list for each duration | 562, 181 | not run; cancelling unlinks, so it cannot grow |
| Pages in order of deadline (the engine) | 374, 62 | 337, 62 |

The rows differ in more than their timers, so the fair comparison for the heap is with the list: 2.8 times the CPU.

A list would cost our rows 8 bytes each, two neighbours' cache misses for each cancellation, and a chain of misses that
cannot be overlapped when it fires. It also has no place for a deadline that arrives out of order.

## Decision

Events come in time order, so the rows that enter one state fill a page in order of deadline. Only pages are in a heap,
by their earliest deadline, and a cursor walks the first one. Ending a row is the cancellation.

Deadlines that are inherited, computed from a field or evacuated go to pages that are sorted when they first come due.
That was meant to be a second mechanism, a heap of rows with a back pointer in each. Sorting 85 offsets made it needless.

## What we changed

- Timers first fired before every event, as the semantics say. Whether one is due is a coin toss at each event, and each
  ran alone. Where an event can touch only its own row, the other rows' timers cannot affect it, so they now wait for the
  next block. An event that finds its own row overdue fires them first.
- The heap of pages first compared page objects, and missed the cache at each level. It is now 4-ary, with the times in
  an array beside it.
- Most timers only end their row. Those of a sorted page now go in one run, whatever other pages are due, since nobody can
  see their order (`Expiry`). Before, each hashed its keys twice: once to fetch its bucket, and once in its step.

## What delays deadlines while the cluster changes size

`bench --rate 300000 --sources 3000 --warmup 20 --seconds 80 --profile timers`, on three nodes, then six, then three, which all shared 5 cores of a busy
machine. In one run the deadlines' p99 was 1.3 s. Alerts were over 1.1 s late at three moments, and then for every rule alike:

| Moment | Latest alert |
|---|---|
| Three nodes start, and six lanes are added | 1.8 s |
| Two lanes move | 1.6 s |
| A drain moves six lanes and starts 14 copies in the same instant | 1.8 s |

Three later splits, during and just after the storm of timers, kept alerts under 1 s. So it seems to be lanes that delay deadlines, and not shards or timers. In
the drain two lanes moved twice, half a second apart, which looks like a first attempt that timed out on the busy nodes. Moving a drained node's lanes before
its shards may help, and was not tried.
