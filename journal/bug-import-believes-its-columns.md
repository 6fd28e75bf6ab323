# `import` believes that a column's values are one person's (open)

- **Found by** the journal, which admitted it, and reproduced by a model testing the ways in.
- **How it showed.** Two files whose systems both have a customer 17 merge those two. Colleagues with one switchboard in `Phone` are merged if one has no email or login.
- **Cause.** A row is its sender's word that its values belong together.
- **Fix.** None is possible from the file alone. The first pair of files is byte for byte what one system exports before and after a change of address, and the second is one person on two rows. 0.2.0 guessed from the values, with ten thresholds, and still passed an account's ID on three colleagues. The user has to say, with `--column` or `--ignore`.
- **Test.** Two in `ImportTest`, which are expected to fail.
