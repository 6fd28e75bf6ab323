# `restore` failed unless it began on a node's first loop

Fixed.

The command said at once that no such restore was running. The work went on unseen, for at most the minute after which an unasked restore ends.

**Cause.** A restore's ID names the loop that runs it, as in `a~1-…`. The Java client escapes the tilde, and the node compared the path as it came.

**Fix.** The node takes both spellings.

**Test.** `SeveralLoopsTest.aRestoreOnAnyLoopCanBeFollowedByAClientThatEscapesItsId`.
