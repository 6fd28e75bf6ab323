# Journal

Each file records one design decision: the problem, the options tried with their numbers, and the choice. A file describes
its own time, so a later one may overrule it. The [manual](../README.md) describes the present, and its
[glossary](../docs/concepts.md#glossary) has the terms. [bugs/](bugs) has a file for each bug, with its cause and fix.

## Rules and identifiers

- [fourth-edition](fourth-edition.md): introductions, blocks and owners.
- [fourth-edition-checks](fourth-edition-checks.md): one naive model for those rules, and their accuracy.
- [fifth-edition](fifth-edition.md): two editions at once, during a rolling upgrade.
- [sixth-edition](sixth-edition.md): dropping three guesses, so that the defaults hold a doubtful pair.
- [seventh-edition](seventh-edition.md): one place each for what is news, whose claim came first, and which identifier is strongest.
- [lookalike-events](lookalike-events.md): three faults in which one event can need two results.
- [twins](twins.md): the faults of the rules that two histories share.
- [auto-repair](auto-repair.md): blocking hubs and rejoining people automatically.
- [hubs-by-rate](hubs-by-rate.md): telling a hub from a person with many cookies.
- [hashed-emails](hashed-emails.md): why an address and its hash are one identifier.
- [stored-order](stored-order.md): how the rules change without changing old results.
- [connectivity](connectivity.md): finding the pieces of a split.
- [event-format](event-format.md): making room for new ops and flags.

## Erasure and expiry

- [erasure](erasure.md): keeping a person away without keeping their values.
- [expiry](expiry.md): what removing an identifier does to the engine.
- [expiry-set-aside](expiry-set-aside.md): why a first version of expiry was not released.
- [seen-times](seen-times.md): where an identifier's last sighting is stored.
- [sweeps](sweeps.md): finding what has expired.
- [erasing-a-hub](erasing-a-hub.md): logging an erasure first, and dropping its held pairs afterwards.
- [concealing-before-the-log](concealing-before-the-log.md): keeping erased values out of the log when links are resent.
- [purges](purges.md): getting erased values off the disks.
- [fenced-uploads](fenced-uploads.md): keeping a late upload from undoing a purge.
- [restored-expiry](restored-expiry.md): what a restore knows of sweeps.
- [deleted-tenants](deleted-tenants.md): deleting a tenant, and reusing its name.

## Tables and large profiles

- [tables-or-rocksdb](tables-or-rocksdb.md): why the graph is in memory.
- [packed-tables](packed-tables.md): the off-heap hash tables.
- [profile-cache](profile-cache.md): large profiles leave the heap when it is short.
- [profile-record](profile-record.md): a profile's layout in bytes.
- [cutting-giants](cutting-giants.md): cutting a large profile without copying it.
- [giants-in-steps](giants-in-steps.md): merging and blocking large profiles without holding the loop.

## Spread tenants

- [cross-shard-protocol](cross-shard-protocol.md): putting the read set in the home's log.
- [epochs-or-two-phase-commit](epochs-or-two-phase-commit.md): epochs measured against locks.
- [order-or-decide-first](order-or-decide-first.md): one commit for an epoch instead of two.
- [epoch-rounds](epoch-rounds.md): gathering an epoch's records in two rounds.
- [overlapping-epochs](overlapping-epochs.md): pipelining the stages of an epoch.
- [epoch-pace-and-size](epoch-pace-and-size.md): how often epochs start, and how large they are.
- [spread-cost](spread-cost.md): where a spread write's CPU time goes.
- [spread-in-real-nodes](spread-in-real-nodes.md): a profile of each stage, and when drafts begin.
- [overlapping-deliveries](overlapping-deliveries.md): several epochs on their way to the slices at once.
- [epoch-cost](epoch-cost.md): write sets that ride with the tick, and drafts that ask another replica.

## The cost of writes

- [speed](speed.md): the first round of tuning.
- [intake](intake.md): parsing JSON without decoding it.
- [phone-numbers-cost](phone-numbers-cost.md): a fast path for national phone numbers.
- [messages-and-syncs](messages-and-syncs.md): fewer messages, syncs and wake-ups.
- [shared-effects](shared-effects.md): sending effects instead of events to followers.
- [mixed-batches](mixed-batches.md): many tenants in one log entry.
- [one-write-call](one-write-call.md): one flat call for each shard.
- [beat](beat.md): group commit across a node.
- [cheaper-writes](cheaper-writes.md): each stage's cost, longer gathering, and direct I/O for checkpoints.
- [joined-parts](joined-parts.md): running a tenant's parts as one batch.
- [tiny-batches](tiny-batches.md): the rules on two or three events at a time.
- [rows-and-hints](rows-and-hints.md): hiding cache misses across tenants.
- [cheaper-history](cheaper-history.md): the cost of keeping the log and changes.
- [exact-repeats](exact-repeats.md): why repeats keep exact marks, and a cache of where they lie.
- [plain-links](plain-links.md): new links without unpacking their profiles.
- [real-mix](real-mix.md): the cost of a shop's real traffic.
- [loop-cost](loop-cost.md): a profile of the loops, and fewer syncs for each tick.

## Lookups

- [reads-without-versions](reads-without-versions.md): consistent reads across shards without old versions.
- [early-views](early-views.md): letting a lookup pass an epoch that cannot affect it.
- [lookup-entries](lookup-entries.md): answering a spread tenant's lookup from one node.
- [lookup-cost](lookup-cost.md): what a lookup costs.
- [http-cost](http-cost.md): the HTTP layer's share of that.
- [lookup-thread](lookup-thread.md): reading the tables from another thread.
- [lookup-tail](lookup-tail.md): what sets the p99.
- [pipelined-lookups](pipelined-lookups.md): many lookups on one connection, without objects.
- [shared-read-barrier](shared-read-barrier.md): one barrier for many default lookups.
- [typed-lookups](typed-lookups.md): members by type, and keys that see only some.
- [shared-questions](shared-questions.md): lookups that wait, and what a flood does to them.
- [lookup-floor](lookup-floor.md): the least that a lookup can cost, a late driver, and default lookups on several loops.

## Replication and disks

- [raft-library](raft-library.md): choosing a Raft library, and how little of it to use.
- [peer-network](peer-network.md): sockets on the protocol thread.
- [requests-once](requests-once.md): resending a write without logging it twice.
- [forgetful-disks](forgetful-disks.md): the first attempt to notice a rolled-back disk.
- [disk-rule](disk-rule.md): the one rule that replaced it.
- [parting-word](parting-word.md): a planned reboot beside a dead node.
- [disks-that-look-alike](disks-that-look-alike.md): the losses and waits that no rule can end.
- [key-lease](key-lease.md): how long a node that is cut off takes keys.
- [checkpoint-cost](checkpoint-cost.md): cheaper checkpoints, and when they are written.
- [large-shards](large-shards.md): checkpoints and rebuilds of very large shards.
- [replica-digests](replica-digests.md): comparing replicas' records.

## Restarts, failovers and the JVM

- [restart-and-failover](restart-and-failover.md): serving sooner after a restart.
- [waits-under-faults](waits-under-faults.md): latencies while machines fail, in 0.3.0.
- [failover-under-load](failover-under-load.md): the same in 0.5.0.
- [cluster-level](cluster-level.md): upgrading without a stop, and the steps for adding a level.
- [rolling-restart](rolling-restart.md): warming a node up before it joins.
- [containers](containers.md): founding a cluster, and rolling it, under Kubernetes.
- [warm-up](warm-up.md): the JIT compiler's share of the cost.
- [trained-start](trained-start.md): compiling from a training run.
- [changing-secrets](changing-secrets.md): new secrets and certificates without a restart.
- [collector](collector.md): choosing the garbage collector.
- [warm-rejoin](warm-rejoin.md): a node that rejoins a busy cluster warms up first.

## Backups and recovery

- [archive](archive.md): continuous backups.
- [snapshots](snapshots.md): a tenant at one position while writes go on.
- [cluster-identity](cluster-identity.md): what a node believes of its peers and their clocks.
- [one-identity](one-identity.md): why a restored cluster gets a new ID.
- [census](census.md): checking shards against each other after a loss.
- [limits-of-a-cold-restore](limits-of-a-cold-restore.md): what restored disks cannot know.
- [exact-prefix](exact-prefix.md): why a tenant comes back exactly or not at all.
- [tenants-set-aside](tenants-set-aside.md): confining bad state to one tenant.

## Overload and fairness

- [storms](storms.md): keeping one tenant's storms from its neighbours.
- [shares](shares.md): each tenant's share of a node.
- [loops-and-admission](loops-and-admission.md): whom to charge for a request of many tenants.
- [collapse](collapse.md): why the cluster stayed behind after a hiccup.
- [write-window](write-window.md): admitting only what the cluster can save.
- [credit](credit.md): flow control from shard to source.
- [senders-under-overload](senders-under-overload.md): floods through the real clients.
- [quotas](quotas.md): one token bucket at each tenant's home.
- [floods-and-sick-leaders](floods-and-sick-leaders.md): what a flood may cost, and leaders that lack CPU.
- [storms-of-calls](storms-of-calls.md): overload that feeds itself.

## Placement and scale

- [placement](placement.md): heartbeats and balancing.
- [starved-machines](starved-machines.md): relieving a machine that does not get its cores.
- [cells](cells.md): dividing a large cluster.
- [scaling](scaling.md): runs on up to 1,000 small machines.
- [large-machines](large-machines.md): several loops in one node.
- [twelve-machines](twelve-machines.md): two series of runs on twelve large machines.
- [full-size](full-size.md): 3 billion identifiers on 96 machines, and where the time goes.
- [large-tenants](large-tenants.md): checkpoints while catching up, and when to spread.
- [half-broken-links](half-broken-links.md): a link that loses large packets, and a failing name server.
- [many-tenants](many-tenants.md): 100,000 tenants.
- [running-totals](running-totals.md): counting memory without walking every tenant.
- [planner-at-rest](planner-at-rest.md): why the planner never rested.
- [rehearsal](rehearsal.md): the largest tenant and the mix on 16 machines.
- [stalls](stalls.md): a window for a moving home's chunks, and time for a copy of cold history.
- [full-size-0.6.0](full-size-0.6.0.md): the brief's size and peak on the release, and where the time goes.

## The log and the change feed

- [log-and-changes](log-and-changes.md): where history is kept.
- [history-files](history-files.md): its files, planned for purges and retention.
- [cold-history](cold-history.md): keeping changes for a day.
- [one-feed](one-feed.md): following many tenants in one call.
- [revert](revert.md): recording senders, and undoing a range.

## Clients and connectors

- [client-and-import](client-and-import.md): ordering in the Java client, and reading users' files.
- [client-lookups](client-lookups.md): shared and hedged lookups.
- [python-client](python-client.md): the Python client's sender, and its HTTP library.
- [retries-and-names](retries-and-names.md): what a retry knows of its first attempt.
- [real-values](real-values.md): values, files and times as they really come.
- [misleading-inputs](misleading-inputs.md): inputs that look sound and merge strangers.
- [warehouse-files](warehouse-files.md): folders, many tenants and a flat export.
- [moving-in](moving-in.md): Parquet, other systems' profiles, and a faster import.
- [import-invents-no-sighting](import-invents-no-sighting.md): how an old profile's links are dated.
- [parquet-library](parquet-library.md): why parquet-java reads Parquet, and a comparison with Arrow.
- [what-a-restore-may-assume](what-a-restore-may-assume.md): consent, the time from which to resend erasures, and `archived`.
- [aliases](aliases.md): old profile IDs that keep resolving.
- [client-connections](client-connections.md): the Java client's own connections.
- [kafka-catch-up](kafka-catch-up.md): leaving a slow tenant's records in the topic.
- [kafka-sink](kafka-sink.md): publishing changes exactly once.
- [ways-in](ways-in.md): what each way in costs.
- [console-outcomes-and-alerts](console-outcomes-and-alerts.md): what the console and the alerts may claim.
- [stamping](stamping.md): profile IDs on a Kafka stream.
- [stamps-from-the-rules](stamps-from-the-rules.md): the ID at a link's position, and never a later holder's.
- [fast-tools](fast-tools.md): the commands' own CPU.
- [stats](stats.md): a tenant's exact counts, by a background scan.
- [console-plots](console-plots.md): the console's plots and the dashboard.

## Benchmarks

- [baseline](baseline.md): the first measured commit.
- [field-benchmark](field-benchmark.md): traffic as a real service gets it.
- [varied-mix](varied-mix.md): a second mix, against overfitting.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes of 0.4.0 cost.
- [cost-of-level-2](cost-of-level-2.md): the same for those since 0.5.0.
- [cost-of-the-0.6.1-fixes](cost-of-the-0.6.1-fixes.md): the same for those since 0.6.0.
- [archive-limits](archive-limits.md): what a restore cannot tell from an archive.
- [duel](duel.md): the comparison with Valkey.
- [duel-0.6.0](duel-0.6.0.md): the same after the first speed work for 0.6.0.
- [ten-minutes-at-800000](ten-minutes-at-800000.md): why that rate did not last: large profiles filled the heap.
- [floods-0.6.0](floods-0.6.0.md): overload, a slow node, a kill and a pause, on six nodes.
- [flood-profile](flood-profile.md): a profile of floods, and what fills the old generation.

## Testing

- [checking](checking.md): judging answers against a naive model.
- [simulation](simulation.md): the deterministic simulator and its planted bugs.
- [promise-check](promise-check.md): an independent check of the promises.
- [audit](audit.md): the code's assumptions, and fuzzing.
- [invariants](invariants.md): what is checked as commands are applied, and what is not.
- [seeds-with-removal](seeds-with-removal.md): seeds that failed once clients erased.
- [seeds-with-purges](seeds-with-purges.md): seeds that failed in purges.
- [seeds-0.6.0](seeds-0.6.0.md): the release's 26,000 seeds and 3,900 drills, and the five that failed.
- [admitted-faults](admitted-faults.md): what became of the known faults of 0.3.0.
- [promises-0.5.0](promises-0.5.0.md): each promise of 0.5.0, what checks it, and the verdict.
- [promises-0.5.1](promises-0.5.1.md): the same for 0.5.1.
- [promises-0.6.0](promises-0.6.0.md): the same for 0.6.0.
- [promises-compared](promises-compared.md): the promises of 0.3.0 against those of 0.4.0.
- [changed-tests](changed-tests.md): the tests that changed in 0.4.0.
- [eased-tests](eased-tests.md): the tests that 0.5.0 eased or removed, and their demands now.
- [review-tests-of-0.5.1](review-tests-of-0.5.1.md): a model-labelled review of the tests that changed in 0.5.1.
- [contradictions](contradictions.md): where the documents of 0.5.0 disagreed, and which side holds.
- [old-cases](old-cases.md): old bug reports, run against 0.5.0.

## Model-labelled reviews of 0.5.0

- [review-rules](review-rules.md): the matching rules.
- [review-inputs](review-inputs.md): files and SDKs.
- [review-fast-paths](review-fast-paths.md): the new write and lookup paths.
- [review-promises](review-promises.md): the promise check, and late and pipelined writes.
- [review-promises-with-loops](review-promises-with-loops.md): the promises on nodes of several loops.
- [review-changed-tests](review-changed-tests.md): changed fault tests, `revert`, folder imports and the manual.
- [review-machines](review-machines.md): large nodes and many tenants.
- [review-backups](review-backups.md): backups and restores.
- [review-drills](review-drills.md): the recovery steps on real processes.
- [review-simulator](review-simulator.md): what the simulator judges.
- [review-forgetting](review-forgetting.md): expiry.
- [review-purges](review-purges.md): purges and deletion.
- [review-platform](review-platform.md): quotas, the feed and Kafka.

## Model-labelled reviews of 0.6.0

- [review-impossible-faults](review-impossible-faults.md): a second reading of the faults that were said to have no fix.
- [review-0.6.0-restores](review-0.6.0-restores.md): backups, restores and power losses for 0.6.0.
- [review-0.6.0-retries](review-0.6.0-retries.md): retries and remade names.
- [review-0.6.0-rules](review-0.6.0-rules.md): the sixth edition, inputs and the console.
- [review-0.6.0-revert](review-0.6.0-revert.md): what survives a revert.
- [review-0.6.0-lease-and-clocks](review-0.6.0-lease-and-clocks.md): the lease on keys, wrong clocks and planned stops.
- [review-0.6.0-upgrades](review-0.6.0-upgrades.md): mixed clusters, and the record of clients' requests under faults.
- [review-0.6.0-stamping-and-stats](review-0.6.0-stamping-and-stats.md): stamping, catch-all groups, stats and the audit.
- [review-0.6.0-changed-tests](review-0.6.0-changed-tests.md): five tests that had lost demands.
- [review-0.6.0-release](review-0.6.0-release.md): 0.5.1's programs against the new nodes, the archive and the manual.
- [review-0.6.0-last-changes](review-0.6.0-last-changes.md): stamping, lost removals, usage and moves.
- [review-0.6.0-spread-writes](review-0.6.0-spread-writes.md): the tick, hedged drafts and late writes, under faults.
- [review-0.6.0-overload](review-0.6.0-overload.md): skipped events, starved leaders and the warm-up.
- [review-0.6.0-clocks-and-revert](review-0.6.0-clocks-and-revert.md): freed claims, unconfirmed clocks and changed tests.
- [review-0.6.0-fast-paths](review-0.6.0-fast-paths.md): pipelined lookups, repeats and the parser under faults.
- [review-0.6.0-features](review-0.6.0-features.md): aliases, Parquet, typed lookups and the audit.
- [review-0.6.0-overload](review-0.6.0-overload.md): the door and the clients.
- [review-0.6.0-late-changes](review-0.6.0-late-changes.md): the last changed tests and fixes, and three faults that were said to have no fix.
