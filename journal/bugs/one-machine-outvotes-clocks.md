# A wrong clock stamped events

**Found by** a model testing the control plane, for whom one machine of three nodes outvoted two right ones, and one checking
known issues, for whom a clock 0.9 s behind let older links undo unlinks (k43-small-clock-error).

**Cause.** Witnesses were mates and neighbours by name, each with one vote. Within a second of the majority a node used its own
clock.

**Fix.** Witnesses come from each zone in turn, and each zone weighs the same. A reading is a span as wide as its round trip, and
a node's own time is held within the majority's median span. A right clock is therefore never moved by a slow answer.

**Cost.** In a cluster of two zones, events get 503 while a whole zone of several nodes disagrees with the other.

**Test.** `ClockZonesTest`.
