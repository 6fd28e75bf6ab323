# Review of the inputs

Model-labelled. A model that had not written [the fixes](misleading-inputs.md) tried other inputs of the same kinds on real nodes.

| Tried | Before | After |
|---|---|---|
| 53 files, each made to mislead in one way | Staff, brands and damaged IDs merged people with exit code 0 | Each such file stops or has its rows refused, but for the limits below. No second import changed a profile |
| 379 values that name nobody, many far-fetched | 241 were linked | 109 |
| 116 values that may be somebody's, most made to look like fillers | 56 were left out | 48, each with a reason |
| 370 of those values as native, mixed and Segment events | | The same profiles on all three |
| 34 framings, envelopes and headers on a Kafka broker | Seven envelopes and one CloudEvent in base64 got `missing_ts` | The node names six of those envelopes. A header `Tenant` counts in any letter case |
| Five sources with missing rights on `GROUP-seen-topics` | The default needs none. With `latest` three exit and name the topic and the remedy. One that may only write it starts, since the topic is empty | Unchanged |

## What was fixed, and why so

| Kind | Chosen | Rejected |
|---|---|---|
| A column such as `brand` or `store_id` | `Brands` stops the import if the column names the tenant in some rows only, or if most logins under two of its values have different emails. It reads the whole file, which is often sorted by brand | Asking about the name alone: most such columns are one business's branches |
| `tenant_id` and `context.tenant` in JSON Lines | `import` refuses the line, as in CSV, and `--ignore` passes it | Refusing it in the API or from Kafka. Senders use those fields for their own ends, and would have no way to pass |
| Staff | Three contacts suffice where four were needed. Logins with over ten count if they have a tenth of the file. A file without logins has its emails checked. More headers are asked about | Two contacts, which is a change of address |
| Rounded IDs | Signs, padding, six digits kept from an exponent, a rounded part of a file, and exact doubles that have two emails | Exact doubles alone, for the sake of Snowflake IDs |
| IDs made dates, as `1-Mar` | The row is refused | |
| `user_undefined`, integer overflows, printed errors, more words for erased people | Left out of links | Any value that ends in `null`, which is a surname |
| Traits such as `work_email` and `tel` | Listed as `not_read` | Reading them, since they may be an office's |
| `$DAVID` and `john.a.doe@dcb` | Linked again. Only the unreleased patterns had left them out | Narrowing 0.4.0's patterns, after which a redelivery would name more |
| Comments in JSON Lines | Skipped | |

## Limits

- Of a pipe the checks see 64 KiB, so a piped file that is sorted by brand could pass. Settled since: every pipe is copied first, and checked whole.
- Brands whose logins do not overlap, and staff beside nothing but cookies, look like ordinary data. JSON Lines are not checked for staff.
- A filler's hash with a prefix such as `sha256=` is linked under a type that is not a hash's. So is a text of 43 letters under `email_sha256`, which is valid base64.
- A spreadsheet's apostrophe before a letter stays, for the sake of names such as `'t Hooft`.

## Changed tests

The tests that [went or changed](misleading-inputs.md#tests-that-went-or-changed) were judged from that list, and only the changes to `KafkaSourceTest` were read line by line.
Its test of an open transaction asserted a commit that it had not waited for, and now waits. The four new or changed Kafka tests then passed 11 runs of 11 beside other load.
