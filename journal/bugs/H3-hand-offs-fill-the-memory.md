# H3: untagged hand-offs fill the memory with no live instance

State: partly fixed

**Found by** a model's stress test on real nodes.

**How it showed.** Two sources start and end each instance within their error bounds, with no tag. In another order the instance would still be live, so each binding is kept.
The memory filled, and a checkpoint then exhausted the heap.

**Fix.** Kept races are saved in pieces, so no node dies (L7).

**Tests.** `LargeFamiliesTest`. `CostOfRacesTest` has the known bug.

**Left.** They still fill the memory if the rule's timer is long, and the cluster then refuses events. `BindingMap` would have to go to disk as rows do. Forgetting a binding
whose other order could only fail sooner was rejected: it would turn required suspects into silence. Causal tags avoid it.

Forgetting it only where a `new key` started the instance was weighed too. It would be safe while the declaration is true, but `new key` must change no verdict without gaps.
Under a gap such a binding now also leaves a mark ([V4](V4-races-at-the-edges-of-gaps.md)). The move to disk has not been attempted.
