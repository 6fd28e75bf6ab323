# `import --dry-run` skipped its checks if one node was dead

- **Found by** a model testing `import`, as a lead.
- **How it showed.** With several URLs, a dry run passed a file that the import would refuse for [its logins](import-believes-its-columns.md), and judged phones without the tenant's region. It said so in a remark, and exited with 0.
- **Cause.** A dry run goes on without the cluster, so it made a single attempt, at one node.
- **Fix.** It tries as long as other interactive commands do.
- **Cost.** If no node answers, it waits 22 seconds for each of the two checks.
- **Test.** `ImportTest.aDryRunComparesLoginsThoughItsFirstNodeIsDead`.
