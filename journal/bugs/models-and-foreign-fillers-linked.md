# Devices' models and fillers in other languages were linked

- **Found by** a model [reviewing the inputs](../review-inputs.md), and one testing `import`.
- **It showed** when `iPhone14,2` came as a `device_id` or in JSON, `visitor` as a login, or `naotem@gmail.com` as an email. Each joined strangers until it was blocked.
- **Cause:** the lists of fillers were nearly all English, and only `import` looked for models, under some column names.
- **Fix:** from level 2, `LaterFillers` leaves them out of every link, whichever way it comes.
- **Limits:** no list is whole, and the hashes of these values still link. A customer whose login is `visitor` or `gast` gets no profile, and each result says so.
- **Cost:** a few comparisons for each value that is no UUID or phone. It was not measured.
- **Test:** `UnnoticedHubsTest.norDoesAModelOrAPlatform` and the next two.
