# The rules on tiny batches

## Problem

The rules were tuned on batches of 500. Field traffic gives a tenant two or three events at a time, so what each call sets
up matters. In a profile of three nodes under writes alone, `Rules.decide` made 35% of all allocation, and frequent young
collections were breaking the lookups' p99.

## Measuring

A scratch benchmark gave 2,000 tenants of 300 people batches of one to four links, a tenth with a new cookie, behind the
prefetch across tenants. The machine was busy, and separate runs of one build differed by 40%, which hid every change. So all
builds were loaded into one JVM, each by its own class loader, and took turns of about 50 ms. The figures are medians of 150
paired ratios of one thread's CPU time, from three or four such JVMs. An event took about 2 µs.

| Change | Time, against the build before | Kept |
|---|---|---|
| One set of buffers for each thread, passed from call to call | 0.89 to 0.91; 1,276 bytes an event become 137 | Yes |
| A short batch skips its own look-ahead | 0.91 to 0.94 | Yes |
| The top lists keep their keys in an array | 1.01 to 1.08 | No |
| The prefetch loads a record's whole length, not its first four lines | 0.96 to 1.00 | No: too little for its code |

The top lists were a wrong guess. A profile had shown 5% in searching them, but the search was probably bringing in the entries that
the next step moves.

On three local nodes at 50,000 events a second, in one run of each build, `Rules.decide` fell from 12.2% of the CPU to 9.9%.
The total did not differ by more than noise.

## What is left

About half of the rules' time is the tenth of events that are not repeats, mostly cache misses in moving a grown record to a
larger cell and in the totals. The prefetch itself, 8% of the CPU, waits on the chain of objects from a tenant to its pages.
Tables shared by all small tenants would shorten that chain, at the price of scans, moves and deletion by tenant.
