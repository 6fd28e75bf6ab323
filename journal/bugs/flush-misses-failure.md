# `flush` returned though events had failed

- **Found by** a model reading the Java client.
- **How it showed.** One thread waited in `MultiTenantWriter.flush`, a tenant failed, and another thread called `resume` before the first woke.
- **Cause.** `flush` looked for failures only at its end, and `resume` removes them.
- **Fix.** Each flush keeps the failures from its start on.
- **Test.** `WriteBufferTest`.
