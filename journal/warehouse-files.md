# Folders, many tenants and a flat export

An import took one file and one tenant, so a backfill paid for a JVM's start with every part of every brand.

## Decisions

- **The checks run for each tenant, across all parts.** Run over the whole table, they would take login 7 of three brands for a cashier. Run on each part, they would miss
  a table that is sorted by brand. They keep up to 200,000 rows a tenant, so tenants that do not fit in the heap get another pass.
- **Folders such as `brand=acme/` are columns.** A partitioned table has that column in no file. Without this, `--tenant` would merge its brands unnoticed.
- **Names match exactly.** Two case-sensitive IDs must not meet in one tenant.
- **The list of tenants is read once.** One that is made between the checks and the sending would otherwise get unchecked rows.
- **A slow tenant is put off to a second pass**, once 30,000 of its rows wait and the oldest is 3 seconds old. Otherwise it would fill the shared buffer and set everybody's
  pace. The files can be read again, so nothing is spilled to disk. A few dozen slow tenants still fill the buffer, which costs time and no rows.
- **Parquet is only recognised.** Its readers are large dependencies, and one command converts it.

## Times

Three nodes and the command shared 8 cores of a busy host. Rows had a login and an email, in gzipped CSV parts. Each figure is one run of the whole command, in seconds.

| Job | Tenants' verdicts one by one | 16 at once, as kept |
|---|---|---|
| Import 1,000 rows, 50 tenants | 1.9 | 3.2 |
| Import a million rows, 50 tenants | 17.8 | 17.5, of which sending 5.6 |
| The same again, so that logins are compared | 24.8 | 17.3, of which sending 3.5 |
| The same rows into one new tenant | 7.7 | 10.3 |
| 100,000 rows for two tenants, one limited to 3,000 a second | 18.6 | 18.6 |
| Export 40 identifiers as CSV | 1.2 | 1.5 |
| Export 2 million as CSV | 4.8 | 6.9 |
| Export 2 million as JSON Lines | 5.1 | 5.6 |

The change does not touch exports or one tenant's import, so those rows show the noise. Afterwards each of the 52 tenants had exactly its own emails.
The checks read on one thread, and take most of the time for many tenants.
