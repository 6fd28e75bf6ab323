# A block made an introduction final

- **Found by** a model testing the rules on real nodes. Release 0.5.0 has it too.
- **It showed** as `L C`, `E C`, `block L`, `E C D`, `unblock L`. The guest E then stayed, though C proved shared.
- **Cause:** a weak pair was provisional only in a profile with both the login and the email.
- **Fix:** it also is in a profile that has one of the two and a cut pair.
- **Cost:** a part can take a few more pairs from somebody whose introduction was undone, while any block cuts her profile.
- **Test:** the last two scenarios of `weak-pairs.txt`, and the comparison with the model.
