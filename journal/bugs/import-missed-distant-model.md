# `import` missed a device model whose rows lay far apart

- **Found by** a model testing large files. Release 0.5.1 has it too.
- **How it showed.** Five logins shared the device `Gigaset-GS5`, 210,000 rows apart, among 840,000 other short device names. The import passed, and the model then joined its visitors.
- **Cause.** `SharedValues` remembered the last 200,000 sightings and a fixed sample of 20,000 values. A value outside both began its count anew at each row.
- **Fix.** Every sighting goes through `ExternalSort`, by the hash of its value, and is counted once the file has been read. The verdict is now exact. All tenants of an import share one sort, whose buffer is at most 32 MiB. The cache and the sample are gone.
- **Not chosen.** A count-min sketch needs memory in proportion to the file to tell five sightings from one. The libraries for external sorting that Java has work on lines or on objects, which costs more than the rest of the check.
- **Cost.** A file with over about 400,000 devices or IDs of its own types needs about 70 bytes for each in the temporary directory.
- **Still sampled** are the checks that judge a whole column by a proportion: staff, brands, names and rounded IDs.
- **Tests.** `SharedValuesTest.findsAModelWhoseRowsLieFarApartAmongManyDevices`, whose file 0.5.1 passes, and `ExternalSortTest`.
