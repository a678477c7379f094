# The promises, by number

Models that wrote none of the code listed these from the requirements and the manual of 0.2.0. Each is given at full strength, though the manual has caveats for some.
A bug in brackets once broke it. [Testers have checked most](promises-checked.md).

| | Promise |
|---|---|
| P1 | An event is acknowledged only once synced on two nodes, on two machines if there are two |
| P2 | With fewer than two nodes nothing is accepted |
| P3 | No accepted event is lost through crashes, pauses, restarts, partitions or an outage of every node |
| P4 | An old or empty disk catches up before it counts; torn writes and flipped bits are repaired |
| P5 | Accepted events that a vouched disk lacks are a gap. |
| P6 | Each accepted event is applied exactly once to every slice that it matches |
| P7 | A parent's event reaches every child, also with a hot key, a move or a failover |
| P8 | A slice gets each source's events in emission order |
| P9 | A causal tag orders its effect after the cause, in every language and interface, also before first contact |
| P10 | A source changes lane with no gap, repeat or reordering |
| P11 | No violation for a trace that kept the rule. |
| P12 | Each real violation is reported at least once. Only a race or a reported gap may make it a suspect |
| P13 | An ID means one verdict, and a verdict has one ID, from any node after any fault |
| P14 | Each `fail` has its own ID. No step is both a violation and a race's suspect |
| P15 | A deadline is exact, an event at it is in time, and no restart, outage or move resets, shifts or skips it. |
| P16 | Time runs on without traffic |
| P17 | A cluster gives the verdicts that `check` gives for the same trace |
| P18 | Alerts arrive within 2 s at p99, at any load that the cluster accepts. Only a failover may delay them |
| P19 | `emit` adds at most 5 µs, and never throws or waits. |
| P20 | No clock that is wrong, drifts, jumps or stops, on any host or node, makes a false violation or hides a true one. |
| P21 | The same when wall clocks are set while every node is down. |
| P22 | The same when a node's host is suspended. |
| P23 | A failure that hangs on an order that clocks and tags cannot prove is a suspect. |
| P24 | A failure that every allowed order has is a violation |
| P25 | A time or tag over 1 s ahead is refused, is a gap, and harms no other event |
| P26 | A bound over 1 s, or a jump of monotonic or cluster time over 100 ms, is a gap. A step of a wall clock is none |
| P27 | A cluster over 1 s from its wall clocks says so. |
| P28 | Slices that dropped events touch report `inconclusive`, and never guess |
| P29 | A drop with known keys is reported for its bindings as promptly as an alert |
| P30 | Every gap is reported for each rule that uses its types |
| P31 | Mass loss is reported with its size. Only suspects that hang on it, within ten minutes of its end, are sampled; all others are listed |
| P32 | A slice that no gap can have touched keeps its exact verdict |
| P33 | A fault of the cluster, backpressure or a clean close makes no gap, unless a buffer overflows. |
| P34 | A source delays only rules that use its types, and is awaited for 30 s in which it could be heard |
| P35 | A silent source's gap stays open until it returns, is proved dead or is retired |
| P36 | When a gap proves empty or is dismissed, the violations that it held back are reported |
| P37 | Doubt ends once the gap's effects have timed out, or on dismissal |
| P38 | A late event is refused, never acknowledged, and is a gap with known keys |
| P39 | After every node was down, newcomers are awaited for `--source-wait`, with no gap |
| P40 | A newcomer's late event withdraws the violations that it could have averted. No other violation is withdrawn |
| P41 | A watched source is never late through a fault of the cluster |
| P42 | A change takes effect at one effective time on every node, by the time that `apply` returns |
| P43 | A bad file changes nothing. Other files stay, also when two are applied at once |
| P44 | An unchanged rule keeps its instances and IDs |
| P45 | An edit of messages or limits reaches live instances at once, with no gap |
| P46 | After other edits, live instances finish under the old text, and say so |
| P47 | For a new or changed rule the past is a gap, unless `--fresh`, or the cluster has accepted none of its types |
| P48 | Alerts may be late in a failover, but are never lost. One that was read stays listed for the retention |
| P49 | `alerts` prints each verdict once, and is complete or exits non-zero |
| P50 | A cursor means the same on every node, and gives each verdict once |
| P51 | `alerts --follow` reconnects by itself, and leaves a node that is cut off |
| P52 | A destination gets every later violation at least once, through its faults and ours |
| P53 | It also hears of suspects, mass loss and withdrawals, apart from violations |
| P54 | Delivery never stops behind one notification, and nothing is skipped silently |
| P55 | One rule's storm is stored whole, and other rules' alerts pass it |
| P56 | On three or more nodes, events and alerts go on through any one kill, power loss, pause, cut, failed or one-way link, or slow or full disk, with no operator |
| P57 | The cluster resumes after every node was down, and after a second fault during recovery |
| P58 | A lost node's copies are rebuilt. Nodes join and drain under load |
| P59 | With one node missing and another restarted it may wait; `status` names the node and the command. Its return, or a vouch, ends the wait with no gap |
| P60 | No node stops by itself, except after a failed read, write or sync |
| P61 | Once faults end, every buffered event is answered for, and every source can close |
| P62 | `status` says truly what the cluster waits for, and `/readyz` is 200 only when every lane accepts events |
| P63 | Overload or full disks get an explicit refusal with a time to retry, never sampling |
| P64 | No instance is dropped, whatever the memory |
| P65 | Under steady load, memory and disk level off |
| P66 | A bad client costs bounded memory, and only its own connection |
| P67 | A killed process loses no event whose `emit` returned, if its host has an emitter, agent or node |
| P68 | A source may restart under its name, and two processes may share one |
| P69 | Any status but `BUFFERED` is a gap. `flush` and `close` say `ACCEPTED` only if all was |
| P70 | A numbered retry counts once on any node. Only after 110,000 other keys and incarnations may it be refused instead |
| P71 | So does a post with an `Idempotency-Key`. |
| P72 | A 200 took all, a 429 nothing, and a 503 all or nothing |
| P73 | A refused post names its line, and is a gap unless sent again at once |
| P74 | A post's lines are in order, and after any post that was answered before it |
| P75 | A post without a time is not blamed for a fault or a slow node. |
| P76 | A source with its own times stays exact through faults |
| P77 | The agent sends, once, every event whose `emit` returned, though the application, the agent or a node is killed |
| P78 | Their `emit` never throws, and whatever goes wrong is a gap. |
| P79 | Each committed Kafka record counts once, through restarts and rebalances. Aborted ones do not count |
| P80 | A bad, late or deleted record is a gap, and stops no partition. |
| P81 | Restarting nodes one at a time, each after `status` lists no waits, loses nothing and makes no gap |
| P82 | Folders, spools and emitters of 0.1.0 still work, and a newer folder is refused |
| P83 | A node listens beyond loopback only with credentials. A token allows only its role, until revoked |
| P84 | Without credentials, other users may only send events and read metrics and health |
| P85 | Only the node's user can read its data, and no secret is shown anywhere |
| P86 | Commands exit with 0, 1, 2 or 3 as documented |
| P87 | Timers fire on time while shards move, split and merge, and while nodes join and drain |
| P88 | A key with 30% of the events is spread over shards, and overloads no node. |
| P89 | One event of a parent with 500,000 children stops no node and no other rule. It costs by states and alerts (L7) |
| P90 | Instances beyond the memory go to disk, where events, timers and `inspect` reach them. Past that, events are refused until there is room |
| P91 | More nodes check more: 2M events/s from 40,000 sources, with 200M instances. |
| P92 | At three times capacity the cluster checks 58% of capacity, and recovers within a minute (H10) |
| P93 | Ended instances, gone sources and retired rule versions give their memory back (L6, H3, H6) |
| P94 | Steps, timers and slicing are as C2 defines them. Arrival order plays no part |
| P95 | A one-line rule means what its row in the table says |
| P96 | Arithmetic is exact. An overflow has no effect and gives one `inconclusive`. Times saturate |
| P97 | A rule that cannot be sliced, or is past a limit, is refused with the reason. One that is accepted runs (L5) |
| P98 | A key is the same key, and a decimal the same number, from a file, HTTP, Java, Python, Node and Kafka |
| P99 | Undeclared types and fields are ignored and counted, and harm nothing (L14, V24) |
| P100 | A verdict has its exact time, binding, message and evidence, and an `inconclusive` has its reason |
| P101 | Verdicts depend on the logs alone, not on node, batches, memory, restarts or cuts. Twins agree (V23, S3) |
| P102 | After the source wait, silence becomes a gap and rules go on. No client holds them for longer (H4, H5) |
| P103 | A violation that an overdue source could not change comes on time. Looking ahead changes no verdict or ID (V23) |
| P104 | A failure in every filling of the gaps is a violation, for one-line forms and rules without variables (V25) |
| P105 | A gap that ended before a `new key` was minted puts no doubt on it (V25) |
| P106 | `sources retire` ends the gap, risks no false violation, and leaves alone a source that is heard |
| P107 | `gaps dismiss`, `sources retire` and `rules remove` have taken effect, or soon do, when they exit with 0 (H2) |
| P108 | `inspect` shows each live instance, and whether a binding is in doubt, even with no instance (S2) |
| P109 | `gaps list` has every open gap, and `status` names every blind rule |
| P110 | A busy key cannot keep an old text alive. |
| P111 | `rules remove` and `--prune` stop only the rules of those files. `--dry-run` changes nothing |
| P112 | Running sources go on when fields are removed, reordered or added unread, or `from` changes (L18) |
| P113 | `bench` and `demo` touch no cluster that is not on their command line. `bench` leaves other rules alone |
| P114 | `check` reads all of its input or fails. With exit 2 it has printed no verdict (V26) |
| P115 | `check` fires deadlines up to and including the last event or `--until`, and no later one |
| P116 | One trace gives the same verdicts in every format and at any size. Mangled keys and ambiguous times are errors |
| P117 | `send` sends nothing of a bad file, waits through faults, drops only `lost` lines, and exits with 3 if any was refused |
| P118 | `rules test` passes a test only if its verdicts are exactly those expected, and always then (V26) |
| P119 | Results go to standard output and all else to standard error. `--json` flushes each line |
| P120 | A destination that fails or hangs holds up no other. Adding it again keeps its place |
| P121 | `--owner` and `--severity` choose exactly. Shadow rules notify nobody |
| P122 | A webhook verifies with a Standard Webhooks library. A retry of a body has the same `Webhook-Id` |
| P123 | Each violation reaches Alertmanager, alone or counted, and again after its restart. A withdrawal resolves it (V27) |
| P124 | A `troubles` destination hears of every wait and warning that lasts about 10 s |
| P125 | A verdict leaves the log only by age, size or a full disk. A reader or destination that missed it is told (L9, L16) |
| P126 | A search finds every stored match. With `ahead`, each verdict still comes once |
| P127 | When `status` lists no waits, everything has two copies, so the next machine can be replaced (L1) |
| P128 | `node drain` returns only when the node holds nothing. It ends, or is refused. `--cancel` undoes it (L17, H8) |
| P129 | A node that returns with its disk rejoins, however long it was away, and risks nothing (L2, L15) |
| P130 | `vouch` and `override` lose nothing if what the operator promises is true (L4) |
| P131 | `override` is refused while it is not needed, and accepted when it is. After healing there is one controller (L2, L11) |
| P132 | `node --data` runs as it last did. `--join` is safe to leave in, and on an empty folder takes the old member's place (L3) |
| P133 | A second process cannot use a node's folder. A node may change its address, one at a time |
| P134 | The two copies of a shard or of the verdict log never share a machine, where there are two (L17) |
| P135 | A node exits with 2 only for wrong options, and with 3 for what a restart may mend |
| P136 | `up` prints `ready` once events can be accepted, resumes its folder, keeps to P to P+999, and stops its nodes when stopped (H11) |
| P137 | One live node in `--cluster` is enough. A command ends within about 30 s if none answers (H11) |
| P138 | Without a controller's leader, events and alerts flow. With most voters down, events are still accepted (H12) |
| P139 | A survivor with more sources than it can hold hands a lane on (H9) |
| P140 | Cluster time never goes back, and stays within its stated error |
| P141 | The console only reads, says within 6 s that its node is not answering, and shows what became of a verdict (S4) |
| P142 | `connect()` returns within 2 s, `close()` within 5 s, and the JVM exits within 7 s, also with the cluster down |
| P143 | An emitter stays within `bufferBytes`. A full volume is a gap, never an error in the application (L19) |
| P144 | A spool on disk is sent after its host's reboot, which ends the gap. A closed source's files are deleted |
| P145 | A Python emitter is a new source in a forked child. A paused Python or Node process delays no rule (L19, V10) |
| P146 | The OpenTelemetry module carries tags and trace IDs through baggage |
| P147 | A Kafka stop shorter than the source wait is no gap, and its backlog is judged in full. An idle partition delays only by `--max-delay` |
| P148 | Kafka records that are passed over at a first start are a gap. If Kafka loses counted records, the command exits with 2 (L21) |
| P149 | A 400, 409, 410 or 413 took nothing. A 422 for times took all but the lines that it lists |
| P150 | An `Idempotency-Key` used for another body gets 422, and a skipped number 409 (L6) |
| P151 | A secured node speaks only TLS 1.3, to clients and peers. Slicewatch's clients trust only the cluster's certificate |
| P152 | A foreign `Origin` gets 403, and so does a foreign `Host` without credentials |
| P153 | Without credentials, another user can neither speak as a node nor get a node's messages |
| P154 | Revoking a token closes its emitters, which keep their events. A request with no valid token makes no gap |
| P155 | Only its user can read a spool. No metric's label holds a key or a source's name |
| P156 | Replacing the cluster's key keeps the data |
| P157 | From 0.1.0, rules keep their instances and IDs, and webhook secrets sign as before |
| P158 | Nodes whose links differ in version refuse each other. Each change of a format has a new version |
| P159 | A cluster of up to 1,000 small machines, with many nodes on each, carries Tallyfin load. |
| P160 | A rule instance takes the memory that `rules explain` says: about 56 bytes a copy for Tallyfin |
| P161 | `demo` and the README's commands work as printed. The tutorial's files give its output, but for times and IDs |
| P162 | The release archive runs with only bash and JDK 25, holds clients, examples, pages and `deploy/`, and works with a read-only or `noexec` temporary folder |
| P163 | A window covers its binding's events from exactly its duration ago up to and including the step's own. Its `if` picks the events |
| P164 | `count`, `sum`, `min` and `max` are exact at any size, and so is `at most N times in any T` for N up to a million |
| P165 | `-> done` does not empty a window. An empty `count` or `sum` is 0, an empty `min` or `max` is absent, and a sum that does not fit overflows only the step that reads it |
| P166 | A failure that holds for only part of a window's range is a suspect, with `window:` or its gap as the reason. Under a gap `count > N` stays a violation, and `sum > N` is a suspect until the gap proves empty |
| P167 | Windows and look-ups keep their contents through restarts, failovers, moves, splits and a small `--memory`. A quiet key gives their memory back |
| P168 | A look-up takes the fields of the latest earlier event with the same `by` keys that is no older than `within`. They can be renamed, be parameters and be chained. A cycle is refused |
| P169 | With no match, rules that use the field skip the event and report `no match:` with an empty binding, at most once an hour for each look-up. Other rules see the event |
| P170 | A match that a race, a drop or a gap could have changed gives no violation, and puts only the possible matches' keys in doubt. |
| P171 | An edit of a look-up, or of an event's `if`, changes exactly the rules that it bears on. A changed rule starts with empty windows and nothing to look up; an adjusted one keeps them |
| P172 | An optional field that is missing, null or an empty cell is absent, and no error. The compiler refuses it as a parameter, and any read that `has` does not guard, also in `set` and messages |
| P173 | A record becomes each event whose `if` holds, in the order of their names, and needs only those events' other fields. With none it is ignored and counted. A dropped one may be any of them, or none |
| P174 | `in` tests a list of literals. `like` matches the whole text, case and all, with `*`, `?` for one code point and `\`. `abs` gives a number's size |
| P175 | `from sum "legs[].amount"` is the exact sum over an array, and 0 for an empty one. Dots in `from` enter nested objects unless a member has that very name |
| P176 | Inside `round`, `round_even`, `floor` and `ceil` arithmetic is exact, and only the result is rounded, as the table says. `/` is allowed only there, and by zero it is an overflow |
| P177 | `per all` is one instance with an empty binding, unless an event has a key called `all`. A gap's own report never has `suspect` |
| P178 | `after T since S` counts from the last arrow to S. A computed or `at` deadline is fixed on entry, after the `set`. One already passed fires at once, or 1 ms later if a timer entered the state |
| P179 | An event that a rule names with two bindings acts as two events, in the order in which the rule first names them |
| P180 | `A matched by B on F within T` fails if either comes alone or a listed field differs. `at most N distinct F` counts the values in the last T |
| P181 | Only the 17 listed words are reserved, so every file that an earlier release compiled keeps its meaning |
| P182 | A file right at each limit in the table of limits compiles and runs, in `check` and on a cluster |
| P183 | Evidence has the opening event, the last arrow, the last change of variables, and the failing event with its fields and trace ID, or the deadline with what was awaited |
| P184 | `show` puts those values, as the failing step found them, in the last step's `variables`. `alerts` and `inspect` print them |
| P185 | An `f"..."` message has the values from before the line's `set`. A value that depends on a gap is shown as `?` |
| P186 | `owner`, `severity` and `runbook` are in every verdict, and shadow verdicts are stored and marked. Editing these keeps the instances |
| P187 | The sieve is invisible: verdicts, IDs, evidence, `inspect`, counts and digests are the same whichever path takes a step |
| P188 | A source that gives its own times has a bound of 50 ms unless it states another, which may be 0. Files and `send` have none |
| P189 | An issued tag or `TIME@SOURCE` settles a race. A bare time orders its event and proves nothing |
| P190 | Proofs chain: if B follows A and C follows B, C follows A. |
| P191 | Every order is tried for up to 8 racing events. Events that only test, count or add have no limit, so their failure is a violation. |
| P192 | A race that meets a gap, a drop, an overflow, a stored time or a refused event gives no false violation |
| P193 | A crowd of events within each other's bounds is a `crowded` gap, and stops no node. With exact times it gets exact verdicts |
| P194 | Each `inconclusive` has a `cause`, or a start of `reason`, from the runbook's tables, and it is the true one. What the runbook says to do ends it |
| P195 | A dropped event did happen: a dropped `close` followed by a `hold` is a violation. A dropped event that itself breaks the rule is a suspect |
| P196 | A late event that may have broken a rule, or started a missed deadline, is a suspect with that failure's message and its own time |
| P197 | Each withdrawal comes with a suspect whose reason starts with "withdrawn". A violation can be withdrawn for as long as it is stored, also after its rule is changed or removed |
| P198 | A silent source's late events withdraw nothing, unless its gap was dismissed |
| P199 | In a mass loss every suspect is listed until the rule's types have lost a million events in ten minutes. The largest `lost_events` is the lane's whole loss |
| P200 | A source whose promises stay behind what has been judged counts as silent after the source wait. |
| P201 | After 32 gaps in 10 s on a lane, silent sources share one gap, `*`. It ends when the last returns or is retired, and `sources` still lists each |
| P202 | One lane's failover makes no source of another lane silent |
| P203 | `sources retire --live-hosts` retires only silent sources of unlisted hosts, and no Kafka or HTTP source. A retired source's suspects stay suspects |
| P204 | `gaps dismiss --all` covers only the gaps logged by then. Dismissing an `overflow` or `past` gap ends its doubt from then on, and reports nothing from before |
| P205 | `gaps list` gives the open gaps, and then the latest 1,000 closed ones, with IDs that `dismiss` takes |
| P206 | Violations that a gap holds back wait on disk, and all come, with their original times, when it proves empty. Doubt that fills memory and disk gives backpressure, which a dismissal ends |
| P207 | `apply` and `--dry-run` call each rule `unchanged`, `adjusted`, `changed`, `added` or `removed` as the table says, also for one-line rules, and the rule then behaves so |
| P208 | Lengthening a timer that fails reaches live instances with no gap. It counts from the same entry, and a deadline that had passed stands. |
| P209 | For a key that is live at a change, what breaks both texts is at least a suspect, and what keeps both is no violation. A lingering old text gives only `edit:` suspects |
| P210 | With `--fresh` the past is no gap, and totals and windows start again with no `edit:` suspects. An edit that cannot linger safely exits with 2, changes nothing and names `--fresh` |
| P211 | Without `--prune`, a file that shares no rule with the one that it would replace is refused while that one has live instances |
| P212 | `apply` names each field that a rule starts to read. An event without it is refused and is a gap. A new optional field, or a renamed event that keeps its `from`, stops no source |
| P213 | `status` lists the old texts that still run. Applying the file without the rule, and then with it, stops them |
| P214 | Thousands of edits fill no heap. |
| P215 | `rules history` numbers every change, newest first, with whose token made it. `rules list` has each rule's file, instances, work and mutes |
| P216 | `rules show --change N` prints the text as N left it. `rules diff` prints what files would change, what N did, or what has happened since, and changes nothing |
| P217 | `rules rollback N` restores the files as N left them, and removes newer ones. It is a new edit, and takes `--dry-run` and `--fresh` |
| P218 | History keeps a million characters of replaced text for each team, eight million in all, and forgets the oldest first |
| P219 | A mute keeps from every destination the verdicts whose `time` lies in it, for good, and with `--key` only that key's. They are stored. Earlier ones and withdrawals still go out |
| P220 | Muting again sets a new end, and `unmute` ends it now. Over 30 days, or over 100 mutes for a team, is refused |
| P221 | `rules suspend` stops only those rules, keeps their files, forgets their instances and reports a `suspended` gap. `status` says why |
| P222 | `rules resume`, or an edited text, starts a suspended rule again. Its past is a gap, so no false violation follows |
| P223 | One rule cannot harm another: one that outruns its share falls behind alone. |
| P224 | A rule that is 30 s behind, with over 100 steps for each event and instance, and not gaining, is suspended. One with fewer steps is not, nor any while the verdict log is away |
| P225 | A rule with over three quarters of a shard that has been out of memory for 60 s is suspended, if there is another to protect. |
| P226 | Removing a rule stops its work at once. What happened before is judged, or reported as an `abandoned` gap. |
| P227 | Lengthening a runaway timer, or applying the corrected text with `--fresh`, ends its storm |
| P228 | No rule's verdicts push another's out of the log before they are delivered |
| P229 | A rule that makes the engine throw twice is given up alone, with an `abandoned` gap, and `status` names it |
| P230 | `status` shows each rule's lag, steps a second, sieved share and what it waits for, and lists keys with over a tenth of a shard's events |
| P231 | No events are kept until `retention --keep-events`. Then each accepted event is, on two nodes, until its age, `--max-events-size` or the free space says otherwise. `none` deletes all |
| P232 | A backtest stores nothing, notifies nobody and changes no rule. `--read-rate` limits its load |
| P233 | Past its opening gap, a backtest of the rules in force gives the stored violations, under other IDs, and allows for the logged gaps |
| P234 | A backtest's start is a gap, unless `--fresh`. It exits with 1 for a violation, and with 3 if some events could not be read |
| P235 | `--diff` prints just the violations that one side gives, marked `added` or `removed`, and exits with 1 only for a difference |
| P236 | A backtest refuses an event that is undeclared, or has another `from`, a changed `if` or a new optional field, and starts no earlier than the declarations. `--emitted` lifts both for types that Java sends, which are kept whole |
| P237 | With one copy of kept events gone a backtest is whole. With both gone it names the time that it skips, and goes on with a gap |
| P238 | `events RULE KEY=VALUE` prints the slice's events once each, in order, with fields, sources, trace IDs, drops, gaps and stored verdicts. `--limit` keeps the last |
| P239 | Only admin and team tokens may read kept events. Without credentials, only the nodes' user and root |
| P240 | With `check --since`, all before that time is a gap. Events after `--until` are counted and not checked |
| P241 | A file without sources that is wholly newest first is read backwards, with a note that names `--keep-order` |
| P242 | In a table or a CloudEvent, or as an object, `source`, `after` and `lost` are data unless an option names them. In other foreign JSON they stop the command until an option takes or declines them |
| P243 | `--events-in` reads the event, or array of events, in that member and nothing else. `--debezium` reads changes of rows |
| P244 | The format is told from the content, also on standard input: JSON lines, arrays, indented JSON, four separators, gzip, byte-order marks, CRLF and UTF-16. A `null` line is skipped, and a field given twice is an error |
| P245 | Times are read as the table says. One with no zone needs `--zone`, a small number needs `--time-unit`, and a leap second is the nanosecond before it |
| P246 | `check` notes what it ignored, lines that it moved forward, keys that nearly match, and rules that no event started. `--json` is in order of time under 16 MiB |
| P247 | `check`'s memory hardly grows with the file. Past 256 MiB it uses `--temp-dir`, and exits with 3 if that fills |
| P248 | `send` takes 60,000 sources and fields of 128 KiB. Runs with one `--shift-ns` share a timeline, and `--rules` needs no right to read |
| P249 | `alerts --since`, `--until` and `--rule` choose exactly, with both ends included. `inspect` with some keys gives every instance that has them, up to `--limit` |
| P250 | In a test, `wait`, `repeat`, `lost`, `for` and `at` do what the table says. Unused fields may be left out, and gap notices, `no match` and further suspects need no `expect` |
| P251 | A failed test prints `-` and `+` lines that can be pasted. The run lists exactly the lines that no test reached, and `--strict` fails on them. Every test in `examples/` passes |
| P252 | `rules export` prints a stored violation, or one from `check --json`, as a test. It passes, or the export says that it does not |
| P253 | `rules explain` prints the machine that a one-line rule stands for, and that text gives the same verdicts |
| P254 | `rules explain` and `rules apply` give each listed warning when it is true, as for a key that is remembered for ever |
| P255 | After `node can-stop` exits with 0, stopping that node risks nothing and pauses no alerts. It exits with 1, with reasons, while any of its work lacks a ready second copy. `--wait` returns once it can |
| P256 | On SIGTERM or SIGINT a node hands its logs over within 8 s, and is gone in 10 s. Any signal is safe. |
| P257 | A node that is back within about 18 s keeps its shards. Otherwise its logs are copied after about 4 s, and its shards and vote move after about 18 s |
| P258 | A node that joins gets shards and lanes within seconds, with no gap, and `status` lists each move |
| P259 | One `node drain` removes several nodes, dead ones too, and moves no work twice. One that would leave fewer than two running nodes is refused |
| P260 | With `--bootstrap`, a new cluster is founded only if every listed node answers and is empty |
| P261 | A replaced machine that returns exits with 2 and says why. So does a node on another cluster's data, or with `--init` on a state that is not empty |
| P262 | Several nodes may change their addresses at once, if each gets a `--join` with the new ones |
| P263 | With `--zone` and three zones or more, the loss of a whole zone is like that of one node, and needs no operator |
| P264 | A shard reads each lane from a copy in its own zone. A Java source with `SLICEWATCH_ZONE` and 20 events a second moves to a lane there |
| P265 | A log's other copy notices a dead, paused or cut-off node within 0.8 s, and sources follow by themselves |
| P266 | A node that loses packets or keeps stalling loses its logs within seconds, `status` names it, and work does not move back to it meanwhile. |
| P267 | An outage that nothing measured to within 2 ms is a `clock` gap, and never a false violation. One that uptime or an emitter measured is no gap. |
| P268 | Cluster time leans towards the wall clocks no faster than the table says. The steps for a reset set it right, with a `clock` gap |
| P269 | Backpressure starts when checking is 2 to 5 s behind, and `status` says whether the cluster is gaining. It recovers once the load falls. |
| P270 | `status` names a node with under 2 GiB of disk. Under 256 MiB its lanes push back, and with none its work moves. Events flow again once there is room |
| P271 | A shard's new copy applies no event twice, though the copy that it came from restarts |
| P272 | A node keeps to its `--cores`, its `--memory` and its one port. With 2,000 open files it takes 1,275 sources, and `status` says when rules wait for sources that are kept out |
| P273 | `state/cold` is only a cache: a node that starts without it loses nothing |
| P274 | `backup` works on a running cluster at any time. Only its owner can read the file |
| P275 | `restore` gives a new cluster the rules, teams, mutes, destinations with their secrets, revoked tokens and settings. It is only for a cluster that has had no rules |
| P276 | After `restore` the past is a gap for every rule, so no false violation follows |
| P277 | Folders that are copied while all nodes are stopped, and put back by the eight steps, keep instances and verdicts, and make the time since a gap. That holds with two nodes too |
| P278 | After `vouch --restored`, what the disk lacks is a `vanished` or `forgotten` gap, what sources still hold is accepted, and cursors leap by 10^12 |
| P279 | Readers and destinations are told when verdicts may have been lost with a disk. |
| P280 | `node give-up` starts again the logs and shards that only those nodes held. What is lost is a gap, and all else is kept |
| P281 | `node override` keeps all that the remaining nodes have served |
| P282 | Two controllers exchange no events and delete nothing. A side that kept its majority carries on, and the other stands down in seconds. Otherwise both name the second in `status`. The four steps leave one |
| P283 | From 0.2.0, nodes go to the next release, and back, one at a time under load, with no loss or gap. Both releases behave alike until the level is raised |
| P284 | `upgrade finalize` is refused while a node is down or old. The new level starts at one event time, and earlier events keep their meaning in a replay |
| P285 | A node that does not support the cluster's level exits with 2, and cannot join. While releases that cannot link run together, `status` on the newer says so |
| P286 | `--version` and `status` show the commit and the level |
| P287 | Folders and spools of 8f41992a, baf7057 and 0.1.0 open unchanged, with their instances, deadlines and verdicts, and their emitters still connect. An earlier release refuses a folder that 0.2.0 has written to |
| P288 | The upgrade from 8f41992a makes no gap, and refuses no event of a source that posts with promises. |
| P300 | The same events give the same verdicts through every feed, and one rule can mix feeds |
| P301 | A tag from any feed orders an event in any other. |
| P302 | An issued tag or `TIME@SOURCE` settles a race. A bare time moves the event, and proves nothing |
| P303 | A source with its own times has a bound of 50 ms unless it states another, which may be 0 |
| P304 | A source whose promises stay behind what was judged counts as silent after the source wait. |
| P305 | Each page's walk-through works as typed, and gives the alert that it names |
| P306 | Clients try each address of a name. Commands keep addresses for 1 s |
| P307 | Commands work with a read-only or `noexec` temporary folder |
| P308 | It needs only Java 17 and its two jars, with no flag. The Maven line installs 0.2.0 |
| P309 | Fields match by name, in any order. A `long`, a `UUID` and their text are one key. A decimal is never rounded. An optional field may be null or unset |
| P310 | `emit` returns `DROPPED`, `MALFORMED`, `FUTURE`, `UNDECLARED` or `CLOSED` just as the table says |
| P311 | `emit` takes no lock and allocates only at a thread's first event. Threads may share an emitter |
| P312 | Each problem is logged at most once a minute. `stats()` has true counts, and says what holds events up |
| P313 | The default buffer holds about 460,000 events of 72 bytes. After an overflow it takes events again once three quarters are free and the cluster gains |
| P314 | The first 100,000 drops in a row keep their keys. `maxEventBytes`, 4,096 types and 256 fields are the limits |
| P315 | With no flush, events go two to four times a second, also through failovers |
| P316 | `flush` and `close(limit)` answer for all threads' events since the caller's last answer. The futures say the same, and `start()` does not wait |
| P317 | A flush on a lane of over 256 sources waits at most 100 ms more |
| P318 | If `connect()` times out the emitter works anyway, and `isWatched()` is false until the cluster has heard of it. A given `connectWait` is a hard limit |
| P319 | `tagAsText()` is 36 hex digits that prove order in any process. `tagAfter` follows both. A missing or damaged tag orders nothing, and never throws |
| P320 | What shutdown hooks emit is sent. Emitters then close, in at most 6 s, with no gap |
| P321 | A dead process's spool is kept until its own cluster adopts it, by any emitter, agent or node of that user. Others warn of it hourly |
| P322 | Spools fall back from shared memory to the temporary folders when room is short. `SLICEWATCH_SPOOL_DIR` overrides |
| P323 | The bound is half a round trip and about 0.3 ms; 2 to 3 ms more on a lane of 200; 1.25 ms more for each second cut off. A busy process does not widen it |
| P324 | A slewed clock causes no false violation. |
| P325 | `sharedConnection` uses one connection to a lane for all such emitters, and changes no verdict |
| P326 | An emitter that cannot reach its lane's primary goes through another node after 3 s, and tries the direct way every 10 s |
| P327 | Each source keeps a connection to its lane's backup, and follows a failover on it. A node short of files closes those first |
| P328 | A new source that waits for a TLS handshake, or finds its node full, is not late. |
| P329 | With `actsOnceAccepted()`, silence, a kill or a lost host makes no gap and no doubt |
| P330 | Rules wait for it for the source wait. The cluster then retires it by itself, and takes it back if it returns |
| P331 | An event that was accepted counts, though the process died before acting. No flush says `ACCEPTED` while the cluster is down |
| P332 | They install from git, a folder or a package, have no dependencies, and run on Python 3.9 and Node 18 |
| P333 | Values map as the table says. `0.1 + 0.2` and NaN are wrong fields. Names are the rules' own, whatever `from` says |
| P334 | A wrong field returns true, puts only its keys' bindings in doubt, and is logged by the agent. A wrong key doubts its type |
| P335 | A tag over 1 s ahead, or an event over 256 KiB, returns false and doubts only its keys' bindings |
| P336 | A drop from a full buffer or volume returns false, and its slices report `inconclusive` by key. |
| P337 | `wait_until_watched` is true only once the cluster waits for the source. No later event is late. |
| P338 | A source whose agent runs is waited for from its first event. |
| P339 | `stats()` gives true `watched`, `emitted` and `dropped`, and a `problem` only while there is one. It is logged from 5 s on, once a minute at most |
| P340 | `close()` returns at once, and is false if no agent has reached the cluster in 5 s. The process's end logs that too |
| P341 | `tag()`, `tag(received)`, `after` and `trace` work as in Java. A damaged tag orders nothing |
| P342 | Python's emitter may be shared by threads and tasks. Each Node worker has its own |
| P343 | In an outage, events wait and keep their times. An exit or a kill closes the source with no gap and no `close()` |
| P344 | After a killed agent, the next goes on from the exact place. It is a gap only after the source wait |
| P345 | An event too large for the nodes' memory is a gap, which the agent logs. Later events go on |
| P346 | If the spool folder is deleted, the old source is silent and the emitter goes on as a new one |
| P347 | A suspended host is a gap for that long, also if the agent was down. A wrong or jumping wall clock does nothing |
| P348 | On SIGTERM or SIGINT the agent waits for the emitters to end, sends the rest and exits with 0. It exits at once if another agent serves the folder |
| P349 | After `--drain`, 25 s by default, it exits with 3, and the next agent sends the rest. |
| P350 | Application and agent need share only the folder and the user. Two agents with two folders serve two clusters |
| P351 | `agent --all-users`, as root, serves every user's spools. A user can touch only the spools of its own ID |
| P352 | Any program that writes the files that protocol describes is an emitter |
| P353 | With `cluster`, the emitter sends by itself, once and in order. It learns the other nodes, and survives the loss of any |
| P354 | `SLICEWATCH_CLUSTER` does not turn this on. `credentials` reaches a secured cluster |
| P355 | `close()` and the process's end wait until all is sent, or 5 s. `close` takes another limit, and is false if that passes |
| P356 | A killed process is a silent source and a gap until it is retired. So is a killed child or worker |
| P357 | A process killed before first contact causes no false violation. |
| P358 | A forked child is a new source from its first use. A paused process is waited for. A wrong field is logged by the application |
| P359 | `emit` adds at most 5 µs and never waits. |
| P360 | Busy Python threads only widen bounds |
| P361 | It installs by either `go mod` recipe, and needs Go 1.21, no dependency and no cgo |
| P362 | With the agent it keeps every promise of Python and Node on faults and gaps |
| P363 | Goroutines may share an emitter. `Emit` is false for a drop, which is a gap. `Close` is optional |
| P364 | `String`, `Int` and `Bool` map as the table says. Invalid UTF-8 is a wrong field |
| P365 | `Tag`, `After`, `TagAfter` and `Trace` work as in Java |
| P366 | `WaitUntilWatched`, `Stats`, the log and `Close`'s error tell whether anyone listens. `Options` have the stated defaults |
| P367 | `Emit` adds at most 5 µs, and allocates nothing without a tag. |
| P368 | The body is JSON Lines or one array, up to 4 MiB, or 1 MiB while any node has under 1 GiB. More gets 413 |
| P369 | `accepted`, `repeated`, `ignored` and `lost` are true counts. `time` is a time, and `tag` orders later events after the post |
| P370 | Any post may give times, with no numbers or promises, if it states `max_delay_ms`, up to 900,000. `error_ms` is 50, and at most 1,000 |
| P371 | Rules with its types wait for the delay and twice the error. An event within the delay is never late. Other rules do not wait |
| P372 | A stated delay is kept for 7 days, through restarts and failovers. |
| P373 | An empty post with `max_delay_ms` and `types` announces the delay |
| P374 | An event older than its delay gets 422, and withdraws the violations that it would have averted |
| P375 | One source's lines in a timed post keep their order. Other events go by time, and race within their errors |
| P376 | An event without a time happened when its post arrived. Such posts delay alerts by at most 0.3 s, and a healthy cluster is conclusive on them |
| P377 | A post that may have been taken gets 503, never 429 or 400 |
| P378 | A 409 has `next_sequence`. After a 422 the refused numbers are used up, and `next_sequence` goes on |
| P379 | A retry lists the same refused lines, or gets 422 with no `accepted` |
| P380 | A retry within 10 minutes is a repeat or a 410, never new. All sources share one set of keys. |
| P381 | A lane answers 429 to new keys and incarnations past a million in 10 minutes |
| P382 | A 400, 403, 409, 410, 413 or 422 is a gap as narrow as the body allows: keys for up to 1,000 events, else the type, else all or `types`, and none if no declared type is named |
| P383 | Events with readable keys that are mended and posted again within 0.7 s make no gap. A bridge has until it promises past them |
| P384 | Trouble that could have kept posts out is one `delayed` gap, from the troubled node's last word. No prompt retry, nor a client cut off with its node, is blamed. |
| P385 | That gap covers only types posted without promises. A node with no such post lately delays nothing. |
| P386 | It ends 2 to 15 s after the trouble. A silent node's lasts until it returns, is drained, or `gaps dismiss --all` |
| P387 | `on_arrival=true` makes no `delayed` gap |
| P388 | The example client in `examples/http` loses and repeats nothing, also after a 422 |
| P389 | Rules wait for a bridge's promises, so a fault of the cluster only delays alerts. An answered promise is durable |
| P390 | Only `close()` or `close=true` is final, and rules then stop waiting with no gap. `close()` after `pause` leaves it paused |
| P391 | An exit, `pause(limit)` or `close=pause` pauses. A successor of that name, on any host, ends the wait, and its backlog is judged with no gap |
| P392 | A killed bridge pauses too, and its successor ends the wait. |
| P393 | With no successor in the source wait it is a gap, until one comes or it is retired. Older events are then late |
| P394 | Without `types`, or with `mayRelayAnyType()`, every rule waits for it. Otherwise only those with its types |
| P395 | Events after the time that `connected()` gives are not late. `awaitRoom` waits and so avoids drops. `clusterTimeNs()` is the cluster's time |
| P396 | `ownTimes` takes an error up to 900 ms. Over HTTP, one over 1,000 makes each request a gap |
| P397 | `recordedTimes()` plays a recording, for whose successor nobody waits |
| P398 | Bridges with different names run side by side, and neither speaks for the other |
| P399 | `kafka` starts only with `--max-delay` or `--progress records`, prints `ready`, and needs only an emit token |
| P400 | With `--max-delay D`, a record that arrives within D is never late, also in an open transaction. Alerts wait D beyond the 2 s, and no more. |
| P401 | A record that breaks the stated delay is a gap for its keys, and withdraws what it would have averted |
| P402 | With `--progress records`, rules wait until every partition has a later `time` member. Kafka's timestamps do not count. A heartbeat needs no declared type. `--max-delay` allows that much disorder |
| P403 | With `--heartbeats`, rules wait for the producer that is furthest behind, by `TOPIC` or `TOPIC:KEY`. The log names it after 10 s |
| P404 | Rules wait for lag, a missing follower, too few replicas in sync, an open transaction and a missing broker. Lag that moves is no gap. Standing still for the source wait is one, until it is back |
| P405 | With `--types`, only rules with those types wait. Each partition is a source named `TOPIC-N` |
| P406 | Events are judged by time across partitions and topics. One `source` in one partition keeps its order. Records with no source race, unless `--one-producer` |
| P407 | `--time-error`, 50 ms by default and at most 1 s, is the bound. `--time-unit` and `--zone` read times as `check` does |
| P408 | `--config` gives TLS, SASL and OAUTHBEARER. Every compression works |
| P409 | A record with no `time` has its Kafka timestamp. Tombstones and undeclared types do not count |
| P410 | A CloudEvent's members, and a `source` or `after` that is an object, are only data unless an option names them |
| P411 | Other foreign JSON with `source`, `after` or `lost` stops the command with 2 until an option decides, and loses no record |
| P412 | A wrong field is a gap for its keys; a wrong key, time or tag at most for its type; junk or over 2 MiB for the partition's types. Its offset is logged, once a minute at most |
| P413 | `--events-in` takes one event or an array from that member, each once |
| P414 | With `--schema-registry`, Avro, Protobuf and JSON Schema give the verdicts of the same JSON. Nesting, maps, enums, timestamps, bytes, unions, decimals and unset fields read as the table says |
| P415 | A registry that is down makes partitions wait. A refusal or an unusable schema exits with 2. Neither loses a record. A list of addresses and a password work |
| P416 | A record that does not fit its schema, or whose schema is unknown, is a gap |
| P417 | Options can name `@topic`, `@key` and `@header.NAME`, and with `--metadata` so can `from`. A JSON or schema key is an object |
| P418 | With `--id-column`, a repeat within `--id-window` records of its partition does not count, also across a restart or a takeover. Other IDs all count. |
| P419 | The cluster stores each offset with its events. Kafka's offsets only show lag, and resetting them does nothing |
| P420 | Commands of one group share partitions, and take over from a killed one within 6 s with no gap. |
| P421 | The default group has the cluster's ID, so two clusters each get every record |
| P422 | An added partition or a remade topic is read from its start. Records that are there before it is found make a gap |
| P423 | After the commands stop, rules wait until the partitions are retired, which is a gap that can be dismissed |
| P424 | A backlog from the cluster's outage is judged in full. One from a long stop is late events, or a mass loss past 1,000. None is dropped silently |
| P425 | `--fresh` leaves out the gap of a first start. With `--progress records` or `--heartbeats` that gap is all the past |
| P426 | Records that retention or compaction removed unread are one gap, and there is none if nothing is missing. |
| P427 | The export recipe gives a file that `check` judges |
| P428 | With `--debezium`, a change is an event: its table is the type, `source.ts_us` or `ts_ms` the time, with `op`, `row`, `before`, `after` and `source`. `check` and `send` read the same |
| P429 | Each committed change counts once, though database, connector, broker, command or node is killed. |
| P430 | A partition's changes are in order and do not race. A tombstone does not count |
| P431 | While the connector or database is down, rules wait for its heartbeats. After the source wait it is a gap |
| P432 | Snapshot rows are `TABLE.snapshot`, and a gap unless incremental. Truncations are `TABLE.truncate`, and messages `.message` |
| P433 | Any other record is a gap, and stops `check` at its line |
| P434 | JSON with or without schemas, Avro and Protobuf all work. A Base64 `numeric` is the exact number in Avro and in JSON with schemas |
| P435 | `--id-window 0` keeps every record |
| P436 | `kafka-alerts` writes every stored verdict and then each new one, at least once, through kills of itself, brokers and nodes. Repeats keep their order |
| P437 | The key is the ID, the value is as `alerts --json` prints it, and the headers are `verdict` and `rule`. One over 300,000 characters loses only its evidence |
| P438 | A withdrawal has its violation's key and follows it. The last record of a key is its true state |
| P439 | `--rule` and `--team` choose exactly, and each choice keeps its own place. A restart goes on from there |
| P440 | Verdicts that expired while it was stopped give an `inconclusive` whose ID starts with `missed-` |
| P441 | `otlp` takes logs and spans over HTTP, in Protobuf or JSON, gzipped or not. It needs `--types`, `--max-delay` and only an emit token, and prints `ready` |
| P442 | Type, time, attributes, `@body`, `@severity`, `@duration_ns`, `@failed`, `@service` and the trace ID map as the table says. Other types are ignored |
| P443 | Its rules wait for `--max-delay`. A slower record is late |
| P444 | Without numbers, a failure that no missing record could avert is a violation, and any other a suspect |
| P445 | Without numbers, all its running time is a `sampled` gap for its types, which each rule reports every 10 minutes |
| P446 | A record that is sent again counts once, also after a restart. |
| P447 | A record with a wrong field, or over 256 KiB, is a logged gap. A request that is not OTLP, or is over 16 MiB, is refused and logged |
| P448 | With `--numbered`, each sender is a source that rules wait for. Its records count once, in their numbers' order, through any restart and at any receiver |
| P449 | Missing numbers are an `overflow` gap, also if they come later. Missing first numbers give it no beginning. A declared record with no number is a gap |
| P450 | `slicewatch.close` ends a sender with no gap. Without it the sender is silent until retired |
| P451 | A 200 means that the cluster has accepted the records. With the cluster away it holds 32 MiB, and then answers 503 |
| P452 | The receiver is a source by `--name`, so rules wait while it is down. Several run side by side |
| P453 | It listens on loopback. Any other `--bind` needs `--token-file`, and then every sender needs the token |
| P454 | The chart installs as typed on 1.28 or later: nodes, an agent on each host, and reapers. |
| P455 | It refuses no `image`, no or a bad `kubernetesName`, and under three nodes. Every setting in `values.yaml` takes effect |
| P456 | The image builds with no daemon, also as a file or on another base, and runs as user 7400 |
| P457 | Each pod sees only its own file of the Secret. Nodes and reapers run unprivileged, on a read-only root. No two nodes share a host |
| P458 | With `--bootstrap`, an empty node joins any that has a cluster. The first founds one only if all others answer empty. A lost volume never makes a second cluster |
| P459 | Growing, shrinking, replacing a volume and upgrading by the table lose nothing |
| P460 | With three or more `node.zones`, each zone has a StatefulSet, and one zone can be lost |
| P461 | The budget lets one node stop at a time. A node is ready once the cluster accepts events |
| P462 | A token is replaced by changing the Secret and revoking the old one, with no restart |
| P463 | With the host's agent, no death of a container or pod is a gap, whatever its user. An agent's update is none either |
| P464 | With a sidecar, a container's death or a drained SIGTERM is no gap. A killed pod or a lost host is one that the reaper ends |
| P465 | The systemd unit restarts a node after any exit but 2. |
| P466 | It retires a source that is silent for 2 s if its node is deleted or out of service, or its pod has succeeded or failed |
| P467 | If the pod is missing or the boot ID is new, it retires only after two more renewals of the lease |
| P468 | It leaves a source alone if its node is not ready, its pod is terminating, or Kubernetes gives nothing or an error, which it logs |
| P469 | It never retires a source that is heard, a bridge, one with no place, one over HTTP, or one of another Kubernetes cluster |
| P470 | It keeps nothing, so restarts and twins do no harm. It needs only to list nodes, pods and leases |
| P471 | `sources` shows `SLICEWATCH_PLACE` as the host. `gone_hosts` retires by host, and spares bridges |
| P472 | Teams may use the same names for files, rules and destinations. They show as `@team/file` and `team.name` in verdicts, metrics and `inspect` |
| P473 | A team's token changes only its own rules, mutes, suspensions and destinations, by any command, `?team=` or path |
| P474 | It reads all teams' rules, alerts and kept events. The three lists show its own team, and `alerts` all unless `--team` |
| P475 | A team's destination hears only of its rules, or of all troubles. One with no team hears of all rules |
| P476 | Operators act for a team with `--team`. `--prune` and `rollback` touch one team's files, or only those of none |
| P477 | Moving a rule to a team makes a new rule, whose past is a gap |
| P478 | An event type and its `from` spelling have one owner, whom `teams list` shows. Anyone's rules may use it |
| P479 | Its owner cannot remove or edit it so as to break or change another team's rule |
| P480 | An operator hands a type over in one `apply`. `rules show --events` gives a file that `check` and `rules test` take |
| P481 | `rules history` names each change's token and holder. One team's edits push out no other's history. |
| P482 | `teams remove` takes only a team with no files and no destinations. Only admins set or remove teams |
| P483 | Past `rules` (500), `text` (1,000,000) or `destinations` (10), the change is refused. 0 is no limit. `teams set` changes only those named, and `teams list` shows true use |
| P484 | After 60 s over `instances` or `steps`, the team's dearest rule is suspended, then the next, until the rest fit. That is a gap, and touches no other team |
| P485 | Catching up does not count as steps |
| P486 | `status` and `troubles` warn from 80%. A team may resume a rule, and gets another 60 s |
| P487 | A mute keeps the verdicts whose `time` is in it from every destination, for good. With `--key`, only that key's. They are still stored and listed |
| P488 | Earlier verdicts and withdrawals still go out, and so does all after its end |
| P489 | A mute lasts at most 30 days. Muting again sets a new end, and `unmute` ends it now. A team has up to 100. `rules list` shows each, with its reason |
| P490 | Each request needs the role in http's table, and admin allows all. Read and emit tokens cannot read kept events |
| P491 | An emit token with `--types` sends only those. A post with another gets 403, takes nothing, and is a gap only for the allowed types. Undeclared types are ignored |
| P492 | A Java emitter with another type is not let in, keeps its events and says why. `kafka`, `agent` and the clients keep their position. A new file lets all go on |
| P493 | Such a sender must name its types where the default is all |
| P494 | Emitters and running commands follow their credentials file. Replacing it and then revoking makes no gap |
| P495 | `revoke` takes a file or an ID, stops that token alone, and holds on every node. A starting or drained node obeys no revoked token |
| P496 | Without the controller, admin requests get 503, except `status`, metrics, join, `vouch` and `override` |
| P497 | `credentials create` makes the five files. curl accepts the certificate for `localhost`, `slicewatch` and each `--host` |
| P498 | No command takes a secret as an argument. None shows a destination's secret or its URL's path, also in errors |
| P499 | Without credentials, `destinations add` works only for the nodes' user. A node that cannot close its data to others does not start |
| P500 | A silent connection is closed after 30 s, a slow body or reader after 60 s, an idle one after 620 s. A head over 16 KiB gets 400 |
| P501 | At its limit of connections a node closes the oldest that is no emitter's or node's. Past the memory for requests it gives 429, or 413 for one, and takes nothing |
| P502 | Each topic gets just what the table says, and `--violations-only` leaves out suspects and mass loss but not withdrawals |
| P503 | A destination gets only verdicts stored after it was added: at most one notification a second, and suspects and mass loss every 5 s |
| P504 | A notification counts all its verdicts, and spells out 100 of a rule and about 1,000 in all. `from` and `next` lead to the rest |
| P505 | A failing or slow receiver is tried for ever, at most 15 s apart. After `Retry-After` it gets no call for that long, up to 5 minutes |
| P506 | After 401, 403, 404 or a refusal of everything, nothing is given up |
| P507 | One verdict is given up only after six refusals while others are accepted. One over 8 KiB is also tried without evidence |
| P508 | What is `refused`, `expired`, `lost` or `unreadable` is told to the destination and the log. `destinations list` and `status` show it until it is added again |
| P509 | No withdrawal comes before its violation is spelt out. The greatest `lost_events` is a mass loss's size |
| P510 | The list of troubles is sent when it changes, and every 5 minutes unless empty. |
| P511 | The secret is printed once. `--secret-file` and `--authorization-file` work. The timestamp follows a receiver whose clock is over 30 s off |
| P512 | An alert is sent once any Alertmanager replica has it, with the listed labels, annotations and a working link. Only violations have `verdict="violation"` |
| P513 | Past ten of a rule, the rest share an alert every 10 s, with `count` and `cursor`. Suspects and mass loss alert at most once a minute |
| P514 | Each alert is repeated every 10 s for ten minutes. A grouped alert ends once all its violations are withdrawn, and a trouble's when it ends |
| P515 | A change of retention acts within seconds. An outage does not age verdicts. They always get 32 MiB, and `status` warns for an hour if the disk dropped any |
| P516 | No rule's verdicts push out another's before they are delivered. |
| P517 | `/healthz` is 200 while a node runs, unless it is drained. `/readyz` is alike on all nodes. Neither needs a token |
| P518 | Each listed metric exists with those labels, describes itself, and agrees with `status` and `alerts` |
| P519 | `slicewatch_verdicts_total` counts every stored verdict by kind from the first scrape, shadow rules too |
| P520 | The Prometheus rules load, fire for their trouble and not otherwise, and tell clusters apart. The dashboard's metrics exist. The scrape example works |
| P521 | Every node serves it, and it loads nothing from elsewhere. It asks for a token if secured, and keeps that only in the tab |
| P522 | Alerts shows the latest verdicts and new ones, also after a storm. Unticking Live holds the list |
| P523 | One alert shows its evidence, path and gaps, and its address works on any node. Left-out steps are marked. An old version's verdict marks no path |
| P524 | Rules shows events, instances and lag, and flags a rule in doubt or with no events. Look up agrees with `inspect`, and Cluster with `status` |
| P525 | If only some nodes answer, totals read "at least" or "not known", and the API says `partial` |
| P526 | Filters by team, rule, kind, time and text search all stored verdicts, newest first, and are in the address. `hold=h1` matches exactly |
| P527 | Trends chart a rule's verdicts, events and lag for up to a day |
| P528 | Every node answers for the whole cluster. `openapi.json` describes every route truly. Every error is `{"error": …}`, and a 429 or 503 has `Retry-After` |
| P529 | With `if_change`, a change of rules is refused after any later one |
| P530 | `from` takes 0, `end` or a cursor, and one past the end gets 400. `wait_ms` waits up to 30 s. Reading to the first `Slicewatch-End` lists all that was stored before |
| P531 | `rule`, `team`, `since` and `until` filter exactly, with both ends included, also in `alerts` |
| P532 | `Slicewatch-Skipped` is true if verdicts after the cursor expired or may be lost, but not for other rules' under `rule`. `Slicewatch-Complete` is where none is |
| P533 | A node that cannot be sure of the log's end answers 503 with `Slicewatch-Nodes`, never an empty page |
| P534 | Search takes `verdict`, `text` in any case, `later_than`, `after`, and `limit` up to 500. Following `before` gives each match once |
| P535 | `/v1/sources` lists every open source. `/v1/gaps` lists the open gaps and the latest 1,000 named. Dismissing an unknown ID gets 400 |
| P536 | A client written from the page alone works. Nodes take versions 2 to 5, and version 2 has a bound of 50 ms |
| P537 | An invalid frame, or one over 1 MiB, ends only its connection. A refused token gets -1 |
| P538 | `Welcome` and `Ack` cover only what two nodes have synced. Records sent again are skipped, a frame that skips ahead is ignored, and refusals are counted in both |
| P539 | `Backpressure` and `SendAgain` make no gap. A source that is out of credit is not silent |
| P540 | A key in any form but the first that fits is malformed, and so is a long varint |
| P541 | Spools, emitters and client files of 8f41992a still work. An old posting source is not refused for its wider bound |
