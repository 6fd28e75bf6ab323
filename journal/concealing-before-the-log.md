# Concealing erased values before they are logged

## The problem

Events are logged before the rules judge them. So each resend of an erased person's links wrote her values to every replica and the archive
again, and a nightly import kept them there for ever.

## The design

From the seventh edition, the home's leader puts a fingerprint in place of each identifier whose floor includes the link's time
(`ResentValues`). It sees only the applied state, and other entries may come first. That is safe because floors only grow: the rules leave
such an identifier out whatever has happened since. The log already showed just these values as hashes, so its readers see no change but the ID.

A fingerprint has no type and no text, and the link must act as the plain one would.

| What would be lost | How it is kept |
|---|---|
| That a login or an email drops the whole link | The flag `OF_ERASED_PERSON` |
| The places by which outcomes name identifiers | A fingerprint keeps its value's place, out of order |
| That the link is known by its ID | It carries the hash of its plain form, which the home keeps anyway. The ID itself is hashed, since it may name her |
| That the value has expired too | A floor now goes before a horizon, so the status is `erased` in both forms |
| Which identifier is the anchor, or gets the stamp | A fingerprint ranks last. If the strongest is covered and others count, such a link stays plain |

`ErasureShortcutsTest` gives random histories to two tenants, one plain and one concealed, and compares outcomes and profiles. It passed on 3,000 seeds.
It found one wrong guess: the ranking inside `Limits` does not know alias types. A model testing stamps found another: the check for a handover
skipped a fingerprint as if it were an alias, and gave a resent link the next holder. An erased alias now counts there too, which can cost a resent link its stamp.

## Options that lost

Neither was built. Answering without logging would give a saved event no position. Rewriting entries as they are applied leaves them in the Raft log.

## Cost

A tenant without erasures pays one comparison for each part of a request. In the others the leader walks each batch once more, and looks up
the floors of links that are no newer than the highest floor, as the rules do afterwards. This was not timed.

## Left

These are still logged as they came. The purge positions fall for them, and so stay true.

- A resent `erase` or `unlink`. A duplicate is known by a hash of its text, which only a slice has, and it may name somebody who returns just before it.
- A link whose time is not under the floor: it has no `ts`, or one that is ignored, or names only aliases. Whether it counts depends on what is logged first.

The other identifiers of a link that is dropped whole are logged too, and go with the next purge.
