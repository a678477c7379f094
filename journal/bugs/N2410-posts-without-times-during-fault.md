# N2410: posts without times are blamed for faults

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/untimed_post_is_blamed_for_a_fault.py`. This is its account. No fix has been merged.

False alerts. `untimed_post_is_blamed_for_a_fault.py CASE`, each shown at least 2 of 2. The capture leaves its client 3 s
before the deadline. The causes are as [post-leases](../post-leases.md) gives them.

| Case | What it takes | The violation |
|---|---|---|
| `paused`, `lost` | A node without a lease is paused for 9 s, and then goes on or is killed (`PostWatermark.hold`) | Is withdrawn once the post or its retry comes |
| `forgotten` | That node is cut off with its client, and dies 0.1 s after the post came (`UnloggedPosts`) | Stands |
| `unreached` | Only the client cannot reach one node, and goes to the next after 5 s | Stands |
| `upload` | The body's last line break comes 5 s after the event (`Arrivals.read`) | Stands |
