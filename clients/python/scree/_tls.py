"""A client's certificates and key."""

import ssl
from codecs import BOM_UTF8
from dataclasses import dataclass
from pathlib import Path

import grpc


@dataclass(frozen=True)
class Tls:
    """Paths of PEM files: the authority that signed the endpoint's certificate, and this client's own pair."""

    ca: str | Path
    certificate: str | Path
    key: str | Path


def load_credentials(tls: Tls) -> grpc.ChannelCredentials:
    """gRPC does not say what is wrong with a file, so `ssl` judges them first. Raises `ValueError` or `OSError`."""
    paths = tls.ca, tls.key, tls.certificate
    ca, key, certificate = (Path(path).read_bytes().replace(BOM_UTF8, b"") for path in paths)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=ca.decode("ascii", "ignore"))
    except (ssl.SSLError, ValueError):
        raise ValueError(f"the authority {tls.ca} is not a certificate in PEM form, saved as UTF-8") from None
    try:
        # Without a password it would ask for one on the terminal.
        context.load_cert_chain(tls.certificate, tls.key, password="")
    except ssl.SSLError as error:
        if error.reason in ("KEY_VALUES_MISMATCH", "NO_CERTIFICATE_ASSIGNED"):
            raise ValueError(f"the key {tls.key} does not match the certificate {tls.certificate}") from None
        expected = "a certificate and an unencrypted key in PEM form, saved as UTF-8"
        raise ValueError(f"{tls.certificate} and {tls.key} are not {expected}") from None
    return grpc.ssl_channel_credentials(ca, key, certificate)
