# Nodes that were retired behind a cut take a revoked key (partly open)

- **Found by** a model testing [the fix for one such node](hung-retired-node-takes-revoked-key.md) on real nodes. It is older than that fix.
- **It showed** when two nodes were cut from the rest and decommissioned, and a key was then revoked. The command named nobody. Calls that one of them took just before the cut healed saved 2 links and made 2 admin keys.
- **Cause:** a node counts as cut off only if it hears nobody, and these hear each other. To them the cut looks like an outage of the control group, in which keys must go on working. A revocation does not name nodes that have left.
- **Fix:** `RetiredCallers`. A node that trusts its copy of the directory without an answer from the control leader marks its calls to other nodes, until 10 seconds after that has ended. No request lasts as long. A node that knows the caller to be retired refuses a marked call, and one that does not know is named by `revoke`. Control calls that change nothing are not marked.
- **Failed attempt:** the refusal first said "try another node". The simulator showed that reaching an export's client. It is now "unavailable", which every caller expects.
- **Cost:** a new kind of message. A retired node that lost touch with the control leader before it heard of its retirement can answer 503, and break off exports, for 10 seconds after it hears. Members are never refused, nor is a node that drains in touch with the leader.
- **Still open:** until it hears the news, such a node takes the key for what it can answer alone. By the code, that is `/v1/key`, `/v1/routes`, `/metrics`, and reads with `at_least` in the first 10 seconds of the cut. So does one that wakes and hears nobody for 2 seconds.
  Refusing those would stop keys in an outage of the control group. Naming retired nodes would make every later `revoke` fail, since most are gone for good. Neither was built.
- **Test:** `RetiredGatewayTest`, where a link and a policy were saved before the fix. On real nodes the calls that had been saved now get 503. Expected to fail: `RevocationTest.norTwoThatWereCutOffTogether` and `norOneThatWakesAndHearsNobody`.

**Settled in 0.5.0:** `revoke` names every retired node that has not confirmed leaving, until it does or is declared dead, so the two tests now pass. Such a node still takes the key while it is cut off. No fix is possible, since to it the cut looks like an outage of the control group, so that is in the fault model. See [the census](../census.md).
