# A change of policy stalled while certificates changed (open)

- **Found by** `secrets.check.ts` at c1031973, on 18 cores that it shared with a full run of CI. The load average was about 110 on 32 cores.
- **It showed** as one `PUT` of a policy that got 503 after 6.5 seconds, in a step that allows no failed call. Writes in the same seconds took under half a second, and other policies 13 to 272 ms, so it was not simply
  starved. The checks of what was saved and answered all held.
- **A guess, not traced:** the call began about 6.3 seconds after the nodes had loaded new credentials, and connections with the old ones are closed at 7. A message may have gone with its connection.
  The transport has not changed there since 0.5.1.
- **The check is unchanged,** and no test reproduces this.
