# A saved confirmation was forgotten

- **Found by** a model testing the rules, and a model testing intake (`identify-same-time`).
- **It showed** when a confirmed link came after a plain one that was no older, or was held for another reason. Most SDKs give a `track` and the `identify` after it one time.
- **Cause:** a confirmation belonged to one try, and only a link above the mark was tried.
- **Fix:** a held pair keeps its confirmation. A confirmed link tries it once, if it is newer than the pair's last retraction and no block cut the pair.
- **Rejected:** trying every confirmed link on a held pair, since a redelivery would then undo a retraction once the pair had been claimed again. A flag for "once retracted" is safe, but loses later confirmations, so the retraction's mark is kept instead.
- **Test:** `SecondEmailTest`, the last three.
