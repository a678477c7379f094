# H16: a 204 with a length counted as a failure

State: partly fixed

**Found by** a model testing the connectors on real processes. One violation came 7 times in 35 s.

**Cause.** Java's client fails the exchange for such an answer, and the status was read only from a whole exchange.

**Fix.** The head decides, so a 200 whose body is cut short counts too. For this 204 the client never shows the head, and its exception's message is the only sign.
`PosterTest` fails if a JDK changes it.

**Cost.** None. **Left.** The row's other half, a large record that ends `kafka`, is not touched here.
