# A review of the partitioned core

## The problem

The core was rewritten quickly and in parts. A model that wrote none of it read `protocol`, `reducer`, `storage`, `server`,
and the main files of `scheduler` and `migration`, and then the manual. It asked whether each rule is written once, whether
a newcomer would know the words, and whether a file has one job. It also ran a search for repeated lines, and one for names
that nothing reads.

It found no wrong answer and no loss of data. That is a reading, not a proof.

## What holds

- `protocol` and `scheduler` import no asyncio, clock or socket. Time is an argument, and effects are lists.
- There is one way to save a report, and one way to decide: a register.
- The one C file copies rows into cells. The choice between rival reports is in Python.
- The search for repeated lines found no logic in these packages. The repeats below were single expressions, found by reading.

## Mended

Behaviour is unchanged, and so is every stored and sent format.

| Finding | Change |
|---|---|
| The back-off stood three times, and so did "shard out of range". A lost quorum, whether an end is inferred, and a key's partition stood twice. | Each is written once. The last mattered most: the archive had its own `PARTITION_SHIFT`. |
| A counter that nothing read, a method with no caller, two unused types, and a function that only read a field | Removed. |
| `tables.py` merged reports and also managed pages | `columns.py` has the pages. |
| Two `Fetch` messages, three `Outbox`es, three `Fleet`s and so on | Ten classes of the core are renamed. |
| `voucher`, `stir`, `is_crowded`, "each new shard buys time", and several comments that were riddles | `supervision_id`, `act_soon`, `needs_pruning`, an idle time-out, and plain sentences. |
| The manual had a keyword that is gone, and lacked two verbs, a field of the result, and the scheduler's place in the design | Corrected. |
| Tests were dropped whose code had stayed | [Restored](81-changed-tests.md#the-tests-that-changed-with-the-partitioned-core). |

## Not mended

In order of what they cost a reader. Each needs more than a safe small edit.

| Finding | What we would do |
|---|---|
| `Reducer` wires its parts with about ten `on_*` attributes that are set after construction, and starts nine periodic loops. The flow is still hidden in callbacks. | Pass listeners to constructors, or return events as `Effects` does. |
| `process.py` has two jobs: the start and the ticks, and the reducer's account of its health. They share several fields. | A `Health` object that the tick updates. |
| `Round` keeps its phase in `is_pooling`, `sealed`, `result` and `proposal`. `proposer.py` is over 400 lines, and also decides when to start. | A named phase, and the timing in its own file. |
| Only the protocol's times follow from the failure time-out. Ingest, relays, closing, the scheduler and the sockets have dozens of their own, and `RETRY_S` has five meanings. | Derive those that are about failure; name the rest for what they wait for. |
| `RelayingIngest` and its second hop are subclasses that set `Ingest`'s private fields. | Give `Ingest` a policy for when and where to send. |
| `Coalescer` sleeps on the event loop, on purpose, for up to 4 ms. | Keep it only while a benchmark shows the gain. |
| `scheduler/share.py` still has a case for a pair of workers, and the words `hasty`, `backing` and `true to form`. `mates` is in a route and an option, so it stays. | One rule for who may pass a share. |
| A job's notes exist as three types: the scheduler's `Note`, the port's `Facts` and the protocol's `Note`. | One type in `model`. |
| A search is matched in `protocol/search.py` and again in `storage/terms.py`, which decodes only four fields. Sharing one failed the archive's tests, whose summaries have only those. | Let both take the four fields. |
| `Jobs._decide_first` and `Quorum.ask` are two retry loops, the first five levels deep. | Build the first on the second. |
| 49 class names are still used twice or more, mostly across packages that never meet. `Job`, `Note`, `Redo`, `Reports` and `Store` do meet. | Rename those five. |
| The scheduler keeps 100 failures' reasons between two notes, so a burst of more loses some reasons, though no shard. | Bound it by bytes, as the replicas do. |
| Some caveats in the manual describe limits that we would rather not have: one lost disk during a move can need `accept-loss`, and `compare` covers too little at 200 shards when a worker or two are a little off. | They stay, since they are true. |
