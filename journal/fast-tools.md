# The tools' own CPU

The goals were a million imported rows in under 10 s of the client's CPU, one lookup in under 0.5 s, and both Kafka commands at half of 0.5.1's cost. **Only the lookup met its goal, and only with the AOT cache.**
All ran on two cores, shared with the nodes and the broker, of a machine with a load of 40 to 75 on 32. Nothing was timed on an idle one. Runs alternated.

| Seconds of CPU | Before | After |
|---|---|---|
| One lookup, with the cache (means of six) | 0.73, 0.71, 0.65 | 0.48, 0.46, 0.45 |
| One lookup, without | 1.08, 1.10, 1.06 | 0.83, 0.85, 0.79 |
| Source, a million events, against 0.5.1 | 16.3, 15.6, 15.2 | 11.5, 11.4, 11.9 |
| The same with 100 events, one run | 6.2 | 4.7 |
| Sink, against 0.5.1, which writes 2.1 million map rows in place of 2.6 | 34.9, 32.8, 29.4 | 23.9, 22.4, 20.3 |
| `import`, a million CSV rows | 23.1, 20.2, 18.1 | 20.6, 19.5, 20.7: no gain is shown |

## A lookup

| Step, each on top of the last | With the cache | Without |
|---|---|---|
| Before | 0.72 | 1.07 |
| The answer is printed by a streaming copy, with no data binding, and picocli skips SQL and Groovy | 0.65 | 0.87 |
| Higher thresholds for the compiler, which took a third of the CPU | 0.55 | 0.84 |
| The four jars that it needs come first in the class path | 0.53 | 0.80 |
| No `System.exit`, which opens every jar to look for a logger | 0.46 | 0.82 |

No cache can hold picocli, whose classes are Java 5's. Compiling it anew gained 0.12 s, which is not worth a module. Classic and dynamic CDS archives were no better than the AOT cache, and `-Xint` was far worse.
The first step took data binding out of the cache too, so that a `link` cost 0.88 s. The cache is now made from a lookup of two identifiers: 0.67.

## Kafka

The launcher ran the sink without the optimising compiler, as if it were a short command. With 3.7 million map rows, one run each, that took it from 56 s to 33 and 37. One JSON generator for each
thread, and a parser that does not put every identifier into its table of names, took it to 27. The rest is mostly Kafka's producer and the compiler.

The source no longer makes a parser for each event, which `UsualJson` replaces, or matches a pattern against it. These were not measured alone. Of its 11.5 s, 4.7 go to starting four Kafka clients, and
the optimising compiler took 4.4 in an earlier profile. Those two alone are more than half of 0.5.1's cost.

## `import`

Its profile is flat: 2.0 s for each of two readings, 4 in the checks, 2.2 in sending, 1.2 in the collector and 6.8 in the compilers. So even without compiling, it would take over 10 s here.
Identifiers are now hashed as packed bytes, and unpacked only if a check keeps them. That took 0.3 s off their share of the profile, which is below the noise.

| Tried, against about 21 s | CPU | |
|---|---|---|
| [An AOT cache of its own](../experiments/import-cache/README.md), trained on another table | 21.6, 22.2, 23.9 | The guess was a gain of 2 s, from a cache that had been trained on the same table |
| That cache without its profiles | 20.5, 20.9, 21.1 | Against 21.5, 21.4, 21.5 with none. The commands' cache gives most of that |
| Much less inlining | 18.5, 19.8 | The compiler fell from 5.6 s to 2.5, but reading rose by 30%, so a larger file would lose |
| A young generation of 48 MB, huge pages, or only C2, each with less inlining | 21.6, 19.9, 21.9 | |
| Only C1 | 31 | |

What is left is a redesign: rows as slices of one byte buffer, in place of 5 KB of strings and lists each, and one reading whose events are kept on disk.
