# One seed with an untrusted certificate failed calls that another would have served

- **Found by** a model testing clients, as a lead.
- **It showed** in a test with two seeds from different authorities. A call failed if it began at the wrong one, and the next call went there again.
- **Cause:** both clients took `untrusted` from any seed for a wrong CA file, which is final.
- **Fix:** the seed counts as unreachable, unless every other seed has failed too. Nothing is sent to it, and a wrong CA file costs one handshake for each seed.
- **Tests:** `DeploymentTest.aSeedWithAnotherAuthoritysCertificateIsPassedOver`, and its like in `test_routing.py`.
