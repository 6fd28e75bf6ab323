# The move of a stalled shard kept all other copies from its target

- **Found by** a model reading the planner.
- **How it showed.** On paper: a shard lost its leader during a move, though its nodes ran, and the control leader changed. No other
  replica was then rebuilt or drained onto that target.
- **Cause.** A node that is being sent an unknown amount gets nothing more, and only a shard's leader reports its size.
- **Fix.** After 30 seconds without a leader the move no longer counts against its target. If the shard comes back and would
  overfill that node, the move is called off as any other.
- **Test.** `RoomTest.aCopyOfAStalledShardKeepsNothingElseFromItsTarget`.
