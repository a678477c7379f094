# Feeding the leaders in a backlog

## The problem

After a pause of 60 s, [leaders waited for input](after-a-stall.md#where-the-time-goes) 44% of the time, and a third of the cores idled.
