# `changes --follow` ended with 410 although it had missed nothing

- **Found by** a model testing the feeds.
- **It showed** on a quiet tenant, when an erasure that had changed nothing was purged.
- **Cause:** the command repeated its request while pages were empty, and dropped their newer cursors.
- **Fix:** it goes on from every page's cursor. It costs nothing.
- **Test:** `FollowCommandTest`.
