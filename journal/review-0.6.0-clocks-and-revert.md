# A second reading of the fixes to `revert`, clocks, `import` and retries

The trials ran on 4236a56b, with three real nodes at level 3 and libfaketime, each once. The verdicts are model-labelled.

## Trials

| Fix | Tried | Result |
|---|---|---|
| A revert holds freed claims | A right pair and a stranger's claim, with and without `--free-claims`. Claims through a card, and older ones | **Broken** by [a claim that is older than the pair](bugs/revert-frees-an-older-claim.md), and fixed. Against nodes of 0.5.1 claims still link, and the command said that they would not. It now names that exception |
| An unconfirmed clock refuses links | Ten links a second through each node, during a rolling restart, with one node dead, a restart beside it, two of three started, and all killed | No link was refused for a clock, and all 653 that were acknowledged were kept. Clusters with zones were not tried |
| The same | One clock a year fast, restarted beside a dead node | It refused a link, and logged an unlink with no time of receipt. It took links 0.4 s after the clock was set |
| A revert refuses wrong clocks | All clocks 20 s slow or fast, and then set | It refused for live senders, and for a busy tenant. It took the wrong entries for an idle tenant, for senders a minute late, and for senders as slow as the nodes. For senders without times it found nothing |
| `import` counts over the whole file | 600,000 rows with five of one model, as a file, a folder and a pipe. Four such rows. No temporary directory | Held. For a folder the message names lines without their files, as in "9, 9, 9, 9, 9" |
| Retries spare a remade tenant | Five Python calls, `import` and `unlink`, through a proxy that loses the answer, loses the request across two remakes, or delivers it after its retry | All 21 left the successor alone |

A node of 0.5.1 shows a missing time of receipt as 0. `revert` took that for clocks that went back, and by reading, its bisection could have
skipped a range's start. It now reads 0 as no time (`RangeReaderTest.aTimeOfZeroIsNone`).

## The two remainders

- **[A pair that the range only had held](bugs/revert-holds-freed-claims.md#what-stays): not refuted.** If no other key repeats the pair, both histories have the same events.
  The manual lacked it, and [Concepts](../docs/concepts.md#what-the-rules-cannot-know) now has it.
- **[Clocks that were set unseen](bugs/revert-by-wrong-clocks.md#what-cannot-be-told-apart): refuted in part.** The two histories have the same log of one tenant, but not the same cluster.
  A running node sees its wall clock step against its monotonic one. In the trial a busy tenant's revert refused, and an idle one's took the wrong entries, for the same step.
  Only clocks that are set while their machines are down cannot be told apart. The fault model now says that, and the rest is a known issue.
  Its cure, to record steps in the catalog, was built later. The fault model also lacked late senders, senders with the nodes' error, a caller with it, and errors under 15 s.

## Changed tests

| Test | Verdict |
|---|---|
| `soDoesOneBesideAPairThatWasOnlyRepeated`, `aClockThatTheClusterHasNotConfirmedDatesNoEvent` | Stricter |
| Four stories with `revertFreeingClaims`, and `noLoginKeepsAnEmail…` | As strict. The stories need the old behaviour, and the property runs in both modes |
| `noLoginGains…` | New. It excuses only what was together before the revert. It sends only links, so it could not find the older claim |
| `wrongClocksLongAfterTheRangeDoNotMatter` | Rightly deleted. Its successor still demands that a disorder of 7 s is accepted |
| `PlannerTest` | It follows the new rule, and demands that writes spread nothing. The busy tenant's count of slices had become "over one", and is exact again |
| `LargeNodesTest`, `MembershipTest` | As strict. The tenant is still 1.25 times its loop's share, and the count of slices is exact |
| `upgrades.check.ts` | As strict. The same finalize must succeed, through a living node |
| `ArchitectureTest` | Looser by one edge, for the byte encoding of `import`'s sort. `wire` depends on nothing, and `graph`, which connectors could already use, depends on it |
| `PartingWordTest` and its planted bug | Rightly deleted with the mechanism. `PlannedStopTest` keeps the cases of snapshots, empty disks and copies, and those of a word that 0.5.1 left. The lost service is a known issue with a test that is expected to fail |
| `RebootBesideFailedDiskTest` | **Weakened without need.** Its 40 seeds of a hung or failed disk had gone too. They are back, for a restart and for a reboot with `vouch` |
| `Manners.wasOvertaken` | Needed, and narrow: only a policy's 503, beside a saved change that began within 3 s after it and ended before it. It would also excuse a stall of under 3 s in just that case |

## Also read

- [Half-broken links](half-broken-links.md): no fault was found in `PathCheck` or `HostNames`. On real nodes, writes went on 4 s after the leader's port lost large packets. With a silent name server, none of 216 calls failed.
- [The sweep's second walk](bugs/sweep-splits-a-profile-ahead-of-it.md) was only read. A sweep ends as complete after four walks even if the last may have missed a piece, which then waits for the next sweep.
