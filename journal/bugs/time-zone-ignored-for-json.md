# `import` ignored `--time-zone` for JSON

- **Found by** a model reading the code, as a lead.
- **How it showed.** A Segment event's `2026-01-02 10:00:00` was saved as UTC under `--time-zone Asia/Tokyo`, nine hours late, which can outrank a retraction.
- **Cause.** Times in JSON are read by the node, and the option never reached it.
- **Fix.** That option and `--time-format` are refused for JSON. Applying the zone would give one event two times, by the way that it came in.
- **Test.** `ImportTest.doesNotPassOverWhatItIsToldOfTheTimesInJson`.
