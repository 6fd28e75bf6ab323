# The checker missed a feed that had lost its last change

- **Found by** the promise check's forged records, in one run.
- **Cause:** the check that the feed reaches the log's end was content with any page, also one that was read earlier.
- **Fix:** each earlier page's last change must be in the final feed. It costs nothing.
- **Test:** "the checker notices forged records" in `outages`, whenever a client has read that last change.
