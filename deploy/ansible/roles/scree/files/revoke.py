"""Adds a number to `revoked` in this config, and leaves the rest as it is written."""

import os
import re
import sys
import tomllib
from pathlib import Path

path, serial = Path(sys.argv[1]).resolve(), sys.argv[2]
if not re.fullmatch("[0-9A-Fa-f:]+", serial):
    sys.exit(f"{serial!r} is not a serial number in hexadecimal")
text = path.read_text("utf-8-sig")
listed = tomllib.loads(text)["endpoint"]["tls"].get("revoked")
if serial not in (listed or []):
    if listed is None:
        text = re.sub(r"(?m)^ *\[endpoint\.tls\].*", rf'\g<0>\nrevoked = ["{serial}"]', text)
    else:
        text = re.sub(r"(?m)^ *revoked *= *\[", rf'\g<0>"{serial}", ', text)
    if serial not in tomllib.loads(text)["endpoint"]["tls"].get("revoked", []):
        sys.exit(f"add {serial} to `revoked` in {path} by hand")
    draft, old = path.with_suffix(".revoking"), path.stat()
    with draft.open("w", encoding="utf-8") as file:
        os.fchown(file.fileno(), old.st_uid, old.st_gid)
        os.fchmod(file.fileno(), old.st_mode)
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    os.fsync(os.open(path.parent, os.O_RDONLY))
