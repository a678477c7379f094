# The main job on 256 and 1,000 machines

## The question

[64 machines](sixty-four-machines.md) keep up with 1.28M events/s. Every alert waits for every lane, so the worst of many machines sets the latency, and the simulator charges nothing for CPU or packets.
Do 256 machines keep up with 5.12M events/s, and what does a lost machine cost there? If they do, do 1,000 form a cluster and carry that load while one is lost every minute?
