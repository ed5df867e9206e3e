"""Prints whom the endpoint with this config admits, as JSON. It is null if there is no such config, or it has no TLS."""

import json
import sys
import tomllib
from pathlib import Path

path, access = Path(sys.argv[1]), None
if path.exists() and (tls := tomllib.loads(path.read_text("utf-8-sig"))["endpoint"].get("tls")):
    access = {"revoked": tls.get("revoked", []), "client_ca": (path.parent / tls["client_ca"]).read_text()}
print(json.dumps(access))
