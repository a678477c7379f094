# W18: a CloudEvent's source was taken for one emitter, and a newest-first file had its ties backwards

State: fixed

**Found by** a model that gave the product ordinary files and topics.

## Members that mean something else

**How it showed.** Two replicas of one service wrote CloudEvents to a topic, and one lingered for 0.3 s. Ten correct orders gave ten violations. On an archive of CloudEvents, `check` blamed an order that was paid in time, and missed one that was not.

**Cause.** In any JSON, `source` named one emitter, whose later lines are lifted to the time of its earlier ones. A CloudEvent's `source` names a service. Tables had been cured of the same guess ([saved files](../saved-files.md)), but JSON had not.

**Fix.** One method, `EventDecoder.memberThatMeans`, decides for files, posts and topics. Without an option, `source`, `after` and `lost` have their meaning only in JSON whose type is in `event`. In a table or a CloudEvent they are data, and so is a
`source` or `after` that is an object. In other JSON they stop the command until the option names them or says `none`. `kafka` gained `--lost-column` for that.

| Choice | Instead of | Why |
|---|---|---|
| Other JSON stops the command | Data, with a note | Either guess can give a false violation, and nobody reads a bridge's notes |
| For `kafka`, the node refuses the whole batch | A gap, as for a bad record | Every record would be one. The offset stays, so the next command loses nothing |
| An array is not an object | One kind for both, as the scanner had | `"after":[tag, tag]` would silently lose its causes. It stays an error |
| `none` is a word of the options | A name that no record has, as the docs advised | In a table that was an error |

## Newest first

**How it showed.** A payment provider's list is newest first, in whole seconds. A charge that was authorised and captured in one second was a violation, and a planted one in the other order was missed.

**Cause.** Lines of one instant kept the file's order.

**Fix.** A file with no sources whose times fall, and never rise, is read last line first. `--keep-order` declines that. Only the end of a file shows that it is one. Of these options, only the last was built.

| Option | Why not |
|---|---|
| Decide from the first piece | The verdicts would depend on the size of a piece |
| Read the file again | Standard input cannot be |
| Reverse each instant after sorting | `check`, `send` and the search for mass loss would each need it |
| **Hold the decoded lines back while the file may be one** (`FallingLines`) | Chosen. Nothing after the reader knows, and verdict IDs equal those of the reversed file |

**Tests.** `ForeignFeedsTest`, and `KafkaTest.aSourceThatMayBeDataStopsTheCommandAndLosesNothing`. Their traces have a true violation too.

**Cost.** A command line for foreign JSON with such a member needs one more option. One record with such a member stops `kafka`, which is a gap if nobody acts within the source wait. A column that is really called `none` cannot be the source.

I expected the holding back to slow a newest-first file, but it takes about as long as the other. The old times include printing its false violations. These are seconds for `check` on 5 million lines, run alternately on four cores of a busy machine:

| File | 8f41992a | Now |
|---|---|---|
| Oldest first | 2.35, 2.29, 1.96 | 1.75, 2.33, 2.11 |
| The same lines, newest first | 6.89, 6.63, 6.52, with wrong verdicts | 2.91, 2.15, 2.15, with the verdicts of the other |
