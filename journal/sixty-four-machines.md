# Failover and throughput on 64 machines

## The question

At 8f41992a, 64 one-core machines fell 12 to 23 s behind at 1.28M events/s, since packets used up the machines. Losing a lane's primary held every alert for 8 s.
Processes on one machine cannot show either, since loopback costs little and a dead process resets its connections at once.
With [standby connections](standby-connections.md), the [sieve](sieve.md) and [fewer packets for each source](node-cost.md): does that rate keep up, and does such a loss cost under 3 s?
