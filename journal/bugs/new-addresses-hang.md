# A cluster that came back at new addresses never formed

**Found by** a model testing the operator's tools. All machines rebooted at new addresses, with the seeds corrected. Two members of the control
group were no seeds, and the cluster answered 503 for good.

**Cause.** Addresses spread only through the directory, which needs a control leader, which needed those two to reach each other.

**Fix.** A node that cannot reach another asks three of its connected peers, once a second. One that is connected to it answers with its address.

**Test.** `TcpNetworkTest.findsANodeThroughAPeerThatIsConnectedToIt`.
