# What a restore may assume

A restore took the absence of evidence for proof that it had every erasure, and that a folder had one history. It now follows one
rule, in `LostErasures`. Without an archive, or at any sign of missing erasures, it needs consent. Otherwise it succeeds, and says
from when to send erasures again.

The options in bold were kept. The others were only reasoned through, unless it says otherwise.

## An erasure that the archive never got

The archive of a cluster that is lost just after an erasure equals that of one which is lost just before. So only the erasure's
answer, or the operator, can know.

| Option | Verdict |
|---|---|
| Answer an erasure only once it is archived | An outage of the archive would stop erasures, which have legal deadlines |
| Ask for consent at every restore | Operators would learn to give it always |
| Let every request with an erasure wait | A stream with one erasure in each batch would go at the archive's pace |
| **Let a request of only erasures wait a second, and answer `archived`** | Those that come during a save share the next. Once a save is overdue, none waits |
| Say `archived` once its removals are saved | Built first. If that one object was then lost, the person came back although the answer had said `true` |
| **Also wait for the extent, so that a lost object shows** | Five more calls, one of which writes a record of all tenants. One is under way at a time, for all tenants |

## The printed time

| Source | Verdict |
|---|---|
| The archive's newest object | A shard that stalled has an older end than its neighbours |
| The date of the tenant's last log object | After an outage a backlog is archived late, in several objects, so that date can be hours after the object's last event |
| **When the last event of the tenant's run was received, or its snapshot begun, less a minute** | Any erasure that the run lacks was committed after that. An idle tenant's time is up to a day early, which costs only resends |

## No archive

`backup off` was already the operator's word that there is none, so it is the consent, and a second flag was not added. Until then
the directory resolves no tenant's name, which replaced the gateway's own check of each write.
