# Ten minutes of backlog, on real processes

The first two attempts ran out of memory long before. They showed [N8457](bugs/N8457-a-rule-is-suspended-while-its-copy-still-works.md) and [N8458](bugs/N8458-a-rule-is-suspended-for-a-small-part-of-the-memory.md).
