# N8405: a rounded quotient of a range could be anything

State: fixed

**Found by** seed 15100000007, which broke `HELD_BACK_IS_RELEASED` once [N8403](N8403-a-sum-that-nothing-reads-freezes-a-key.md) was fixed.

**How it showed.** A race left a window's sum at 3 or 4, and `floor(1 / w) < 3` was only a suspect. The same went for an average, as in `round(total / count) > 100`, however far it was from its limit.

**Cause.** Over ranges, a rounding function gave any value unless all its inputs were exact.

**Fix.** `Fraction.range` tries the ends of up to four inputs. While no divisor changes its sign, the result moves one way with each input, so those ends hold every result.
It is still any value if a divisor may be zero, an end overflows, an input is unbounded, or the operand has an `abs`. Only steps in doubt pay, with up to 16 divisions.

**Test.** The first case of `IndirectDoubtTest.aRoundedQuotientOfWindowsIsKnownOverTheirRanges` failed before. The others must stay suspects.
