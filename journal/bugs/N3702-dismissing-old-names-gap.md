# N3702: a dismissal ends an old name's gap for good

State: open

**Found by** a tester, which is a model, among the fixes for 0.3.0, with `finds/fixes/old_name_gap_can_be_ended.py`. This is its account. No fix has been merged.

`old_name_gap_can_be_ended.py dismiss`. **Kind:** false violations, and acknowledged events ignored with no gap. **Promises:** P11, and
changing-rules: such an emitter "is a gap for the new name until it stops".

**It takes** a rename, an emitter of the old version that starts afterwards, and `gaps dismiss --all`, which is the usual way to end the
rename's `past` gap. 2 of 2 runs gave about 340 false violations, for holds that began over 3 s after the dismissal.
The same holds for any silent source, but this one is heard, and goes on losing events.

**Cause** (read). The stand-in becomes `DISMISSED`, which is not ended. So `StandIns.findOpen` finds it, and `doubt` opens no gap again.

**Fix.** Open it again from the dismissal's time, as N2403 does for `sampled`. **Elsewhere:** the stand-in of a source that is kept out.
