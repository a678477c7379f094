# N2972: a team could have nodes post to their own machines

State: fixed

**Found by** a model's audit of the documented limits.

**How it showed.** A team's webhook could name a loopback or link-local address, where services often trust any caller.

**Cause.** Nothing looked at a destination's address.

**Fix.** A team's token cannot add such a URL. From level 2 its destinations are stored as `confined`, and each delivery resolves the name, checks every address, and goes to one that it checked.
With TLS it goes by name, which the certificate proves. An operator allows an address by adding the destination with `--team`, which needs no new setting. The team may then change all but its URLs.

**Test.** `JsonPosterTest.oneThatIsConfinedDoesNotCallItsOwnMachine`, `SecuredClusterTest.onlyAnOperatorGivesATeamADestinationOnTheNodesOwnMachine`. Both use loopback. No test calls a link-local address.

**Cost.** A team's receiver must have a name that nodes resolve, even behind a proxy. Nobody recorded who added earlier destinations, so they go on as an operator's.
