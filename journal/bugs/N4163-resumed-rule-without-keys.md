# N4163: a resumed rule without keys calls its gap judged

State: fixed

**Found by** a tester, which is a model, with `finds/variants/resumed_rule_without_keys.py`.

**How it showed.** A look-up of a rule `per all` found no instance and no doubt, as of a time in its suspension.

The first fix of [N4106](N4106-resumed-rule-calls-its-gap-judged.md) asked only of rules with parameters. That file has the fix.
