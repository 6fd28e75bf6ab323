# A filler's hash was linked if its algorithm's name came first

- **Found by** a model [reviewing the inputs](../review-inputs.md).
- **How it showed.** `login:sha256=e3b0…`, the hash of the empty string, joined everybody who had no login.
- **Cause.** Only `sha256:` was known as a label.
- **Fix.** From level 2 on, links leave out a filler's digest behind `sha256`, `sha1`, `md5` or `hash` and any usual separator. Reads and other events still take it, so one that is stored can be blocked.
- **Rejected.** Any prefix. A customer's name before the hash of an empty field is that customer's.
- **Limits.** Fillers are found by a list, and no list is whole. The review's other values were not kept, so they were not tried again.
- **Cost.** Up to five bytes are compared for each value of 28 bytes or more that is no UUID, email or phone. It was not measured.
- **Test.** `LabelledFillerTest`.
