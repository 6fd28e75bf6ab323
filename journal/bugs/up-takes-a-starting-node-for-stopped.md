# `up` took a starting node for a stopped one

- **Found by** `UpAndDownTest` at a1469444, once, on a busy machine: `up` said after 0.2 s that a node had stopped, and its log had only the JVM's first line.
- **Likely cause.** A local cluster knows a node by the arguments of the process in its PID file. The process starts as `setsid` and then
  becomes the JVM, and in that moment the kernel shows no arguments. The failed run's folder was gone, so this is from the code and the timing.
- **Fix.** A cluster object trusts the processes that it started itself for as long as they live. Only those of another command are known by their arguments.
- **No test forces the moment.**
