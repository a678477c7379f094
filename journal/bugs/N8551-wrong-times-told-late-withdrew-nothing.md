# N8551: wrong times that were told late left a false violation standing

State: fixed

**Found by** a model that read the code, and confirmed in the engine alone. No cluster has been seen to show it.

**How it showed.** A rule forbids two holds within 10 s, and reports two that are 5 s apart. The cluster then learns that its time was guessed in between, and logs a `clock` gap that reaches back. The violation stood. Had the gap been told in time, it would have been a suspect.

**Cause.** `Withdrawer` asked only whether further events of the gap's types could have averted the failure. A `clock` gap also says that accepted events may have happened at other times.

**Fix.** A late gap in cluster time withdraws the later violations of rules that measure time. A late `clock` gap of one source withdraws those whose evidence has an event of that source in the gap. Each leaves a suspect, so no failure is lost.

**Not done** for `delayed` gaps. The delayed post is judged after its gap, so to earlier violations it is only a further event.

**Test.** Two cases of `WithdrawalTest.wrongTimesThatAreToldLateWithdrawWhatRestsOnThem` failed before. Two more are controls.

An event that only changed a variable is not in the evidence, but a further one of its type could have changed that too, which withdraws the violation.
Windows, joint gaps and rules that remember nothing were [put right later](N8902-wrong-times-that-withdrew-nothing.md).
