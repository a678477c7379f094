# N8614: with a nested type, each line of plain text was a gap for all types

State: fixed

**Found by** a tester, which is a model, on real processes. With `--event-column message.event`, none of five true failures was a violation, since other lines had text in `message`.

**Cause.** A path that leads into text cannot be read, and the agent took every such error for a member that is given twice.

**Fix.** A line is no event if that path leads into a number, or into text with nothing of an object. Text that starts like an object or holds one, and an array, may be what is left of an event, and stay gaps.

**What failed.** The first fix took a string that cannot be decoded, such as one with half an emoji, for plain text, and so ignored an event with no gap. A model found that. Such a string is a gap.

**Test.** `LogFilesTest.plainTextInPlaceOfTheObjectWithTheTypeIsNoEvent`.
