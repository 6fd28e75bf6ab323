# The console acted on a later tenant of the same name

- **Found by** a model using the console in Chromium.
- **How it showed.** With a question open, the tenant was deleted and made again. Erase, Block and "Delete for good" all acted on the new one.
- **Cause.** Calls carried only the name.
- **Fix.** A page reads the tenant's ID before anything else, and sends it with every call. Until an upgrade is finalized there is no ID. The page then keeps a cursor of the tenant's changes, whose digest no other tenant shares, and tries it just before each write.
- **Cost.** One more round trip for each page. In an upgrade, a purge or restore since the page was read also asks for a refresh.
- **Test.** `stale.test.ts`, "spares a tenant that was made again".
