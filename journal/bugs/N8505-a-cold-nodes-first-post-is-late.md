# N8505: a type's first post on a cold node was partly late

State: partly fixed

**Found by** a tester, which is a model. Most runs of the record check had a `late` gap in their first second, on three shared cores.

**Cause.** Lanes wait for the nodes only on types that have been posted. So a type's first post is a newcomer, and has 0.3 s to reach its lane. A node's first post spent two thirds of its way loading some 200 classes, mostly those that read JSON by the declarations.

**Fix.** A node reads a made-up post in the background, as soon as it has a map (`PostWarmUp`). These are three cold clusters of each build, in turn, on three cores with three busy loops.

| ms | Before | After |
|---|---|---|
| From the client's start until the lane stamps the post | 230, 253, 259 | 112, 138, 152 |
| Until the answer | 313, 395, 399 | 228, 250, 282 |

The record check had no such gap in three runs here even without the fix, so it shows nothing either way.

| Option that lost | Why |
|---|---|
| Lanes always wait for every node, on all types | Any node's pause would then delay the alerts of clusters that never post |
| They hold all types once a node has the head of a post | That word is as slow on a starved node, and a half-sent post would hold up every rule |

**Test.** `PostWarmUpTest` shows only that the made-up post goes all the way. No test asserts a speed. `FirstPostTest.norIsItOnANodeThatIsSlowToReadIt` shows what is left, and is expected to fail.

**Left.** On a host that is starved enough, the first post is still late. It is accepted, and only its own keys are in doubt. An empty post with `max_delay_ms` and `types` beforehand avoids that.
