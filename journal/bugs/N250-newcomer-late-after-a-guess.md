# N250: a newcomer's events are refused as late after a guess of the time

State: fixed

**Found by** the simulator, in one of about 3,200 new seeds. It has not been tried on real processes.

**How it showed.** Every machine lost power, and came back with its wall clock 5 s behind. No emitter testified, so the cluster guessed the time from the wall clocks, and logged that as a gap.
A source that had started in the outage had an event that was never accepted. No accepted event was lost.

**Cause.** The source dates its first events by counting back from the guessed time, which puts them before what had been judged. Each is reported as a `late` gap.

The first guess at why nobody testified was that the emitters' queries hung. That was wrong. Printing every answer showed that they were all heard at once, and that none had the time: each had crashed or been suspended since the cluster last ran.
So neither more queries nor a longer wait would help, and neither was built.

**Fix.** The wrong date could also make a false violation, which is fixed: [N370](N370-newcomer-dated-before-an-outage.md).
No failure is lost any more: since [W22](W22-late-failures-reach-nobody.md) a late event that may have broken a rule is a suspect.

**Left.** The refusal, which no design can avoid. In one history the source starts in the outage, and the wall clocks are set back by 5 s. In another it starts 5 s sooner and is cut off, the outage is 5 s shorter, and the wall clocks are right.
Every node reads the same clocks and gets the same messages in both. In the second, its events are late. Accepting them at a later time would judge them in an order that they did not have.

**The oracle** knew of no guess that is wrong by seconds, and demanded these events. After a guess that a fault explains, it now excuses two kinds of refusal, and still demands a gap for each:
a newcomer's events that the lost time dates before the outage, and events whose time or tag is over 1 s ahead of a guess that lost over 1 s.
A model that checked this accepted the argument, but found that the second excuse never ended. It now ends once cluster time has gained on that guess.

**Test.** Seed 91006214 in `seeds.csv`, and `NewcomerAfterAGuessTest`.
