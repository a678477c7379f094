# N4162: an old text keeps a spelling that senders have left

State: fixed

**Found by** a tester, which is a model, with `finds/variants/old_text_keeps_a_dead_spelling.py`.

**How it showed.** An event is renamed, and its `from` is then changed. A hold that was captured in time got a violation from the old text. So did one whose field was removed, and added again with another `from`.

[N4100](N4100-reused-name-misleads-an-old-text.md) has the cause, the fix and its test.
