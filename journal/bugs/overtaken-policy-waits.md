# An overtaken change of policy failed the promise check (partly open)

- **Found by** `secrets.check.ts` at c1031973, and again by `field.check.ts` at 8cc88cfa.
- **It showed** as one `PUT` of a policy that got 503 after 6.5 seconds, in a step that allows no failed call, while the calls around it were quick.
- **A wrong guess:** the first came as certificates changed, so a message seemed to have gone with its connection. The second had no such change.
- **Cause,** from both records and the code: another client began a change of the same tenant 140 or 481 ms later, and that was saved first. A `PUT` must never take effect after one that began later, so the
  home refuses the earlier one. That code is as in 0.5.1.
- **The check was wrong** to demand that such a call be served. It now excuses a policy's 503 only if another change of that tenant began after it, and was saved within 3 seconds of its start.
  A second reader narrowed that from any that began within 3 seconds, and notes that the check should also show that the refused change never took effect. That is not built.
- **Still open:** the gateway takes that refusal for passing trouble, and repeats the call until its time limit. It should answer at once, and name the cause.
