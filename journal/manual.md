# A manual by reader

**Problem.** A model that reviewed the project found that nearly three quarters of the README was caveats, in words that it had not defined. The docs had grown to 71,000 words, a sentence for each fix. `gaps.md` told an operator how to retire a source, and also how many bytes a mark takes.

| Option | |
|---|---|
| Add a glossary, and leave the pages | The guides would still mix steps with mechanism |
| Delete the mechanism | Many thresholds were written nowhere else but in the code |
| Put guides, reference and internals in folders | Messages of released nodes name `docs/operations.md`, and an index separates the pages as well |
| **Rewrite each guide, and move its mechanism** | Chosen. The design is in `docs/cluster.md`. Thresholds and corner cases went to the end of the journal entry of their design, and describe 0.2.0 |

A model that had not read the code did the rewriting. The README went from 3,300 words to 1,200. The pages that users read lost about a quarter of their words, and `gaps.md` over half. The whole of `docs/` shrank by under a tenth, since it gained six pages, two of them from the README, and the internals were hardly cut.

**What following the guides found.** The same model ran them against the release archive, in empty folders.

- `demo` ended with an error message: [N1500](bugs/N1500-demo-ends-with-an-error.md).
- The example of `send` applied no rules first. Applying them afterwards made the past a gap, so the expected violation was a suspect.
- The first example of a destination had `--severity page`, which no example's rule states, so it paged nobody.
- Node IDs follow the order of joining, so `node can-stop 2` named another machine than the reader expected.
- `rules apply` warns about the sieve, which no guide had defined.

The Kubernetes guide and the systemd steps were not run, nor was an upgrade. Loopback addresses stood in for machines, and Kafka's Java client for its console tools.
