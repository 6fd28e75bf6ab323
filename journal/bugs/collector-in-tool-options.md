# A collector in `JAVA_TOOL_OPTIONS` kept nodes from starting

- **Found by** a model testing the system among other services.
- **How it showed.** With `-XX:+UseG1GC` set for every JVM, a restarted node exited with "Multiple garbage collectors selected".
- **Cause.** The launcher chooses a collector too, and gave way only to `IDGRAPH_JAVA_OPTIONS`.
- **Fix.** It takes the collector out of the three variables that every JVM reads, and keeps their other options.
- **Rejected:** following that collector. The heap's sizes, which keep a node within `--memory`, are chosen for the launcher's.
- **Cost.** None. `IDGRAPH_JAVA_OPTIONS` still chooses.
- **Test.** `LauncherTest.aCollectorForEveryJvmIsLeftOutAndTheOtherOptionsStay`.
