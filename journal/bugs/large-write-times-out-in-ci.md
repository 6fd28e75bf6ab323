# A test's large write timed out beside the promise check

- **Found by** CI, twice. A write of 5 MB in `LongAnswersTest` got 503 after its 7 seconds.
- **Cause,** inferred. Both times the promise check's clusters ran on the same machine, at a load of 100 or more, and the
  class's smallest tests took seconds. A stall in the product is not ruled out.
- **Fix.** CI runs the promise check after the other jobs, which thus have the machine as they had before it joined. The
  test is unchanged.
