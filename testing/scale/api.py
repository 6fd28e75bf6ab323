"""Reads from a node, with the key and the certificate authority that the command line would use."""

import os
import ssl
import urllib.request

TIMEOUT_SECONDS = 3
TLS = ssl.create_default_context(cafile=os.environ["IDGRAPH_CA_FILE"])


def get(url: str) -> str:
    request = urllib.request.Request(url, headers={"authorization": f"Bearer {os.environ['IDGRAPH_KEY']}"})
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=TLS) as answer:
        return answer.read().decode()
