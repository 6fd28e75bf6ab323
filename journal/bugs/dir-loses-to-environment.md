# `--dir` was ignored when `IDGRAPH_URL` was exported

- **Found by** a model testing the clients and connectors.
- **How it showed.** `block --dir LOCAL` blocked the identifier on the cluster in the environment.
- **Cause.** The variable was the option's default, so it looked as if it had been typed.
- **Fix.** A `--dir` on the command line sets aside that URL, with its key and authority.
- **Test.** `EnvironmentTest.aDirectoryOnTheCommandLineBeatsAnExportedCluster`.
