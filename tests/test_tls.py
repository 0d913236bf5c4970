import ssl
from contextlib import suppress

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from joulefed import tls
from joulefed.deployment.certificates import Authority
from joulefed.errors import InputError
from joulefed.protocol.identity import Role

HOST = "127.0.0.1"
P256_KEY_SHARE = bytes.fromhex("0033 0047 0045 0017 0041")  # The extension, with one share of 65 bytes.


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "authority")


def record_client_flights(authority, directory):
    server_files = authority.issue_certificate(directory / "replica", Role.REPLICA, "replica", host=HOST)
    files = authority.issue_certificate(directory / "gateway", Role.GATEWAY, "gateway", farm_id="farm")
    uplink, downlink = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = tls.create_server_context(server_files).wrap_bio(uplink, downlink, server_side=True)
    client = tls.create_client_context(files).wrap_bio(downlink, uplink, server_hostname=HOST)
    flights = []
    for _ in range(2):
        with suppress(ssl.SSLWantReadError):
            client.do_handshake()
        flights.append(uplink.read())
        uplink.write(flights[-1])
        with suppress(ssl.SSLWantReadError):
            server.do_handshake()
    assert tls.parse_identity(server.getpeercert()).farm_id == "farm"
    return files, flights


@pytest.mark.skipif(tls.HAS_POST_QUANTUM_GROUPS, reason="the library chooses the group")
def test_client_offers_p256(authority, tmp_path):
    _, (hello, _) = record_client_flights(authority, tmp_path)
    assert P256_KEY_SHARE in hello


def test_gateway_sends_its_certificate_without_the_root(authority, tmp_path):
    files, (_, flight) = record_client_flights(authority, tmp_path)
    chain = x509.load_pem_x509_certificates(files.certificate.read_bytes() + files.authority.read_bytes())
    certificate_bytes, _, root_bytes = (len(item.public_bytes(Encoding.DER)) for item in chain)
    assert certificate_bytes < len(flight) < certificate_bytes + root_bytes


@pytest.mark.parametrize("content", [b"", b"\xff\x00", b"-----END CERTIFICATE-----"])
def test_malformed_authority_is_an_input_error(authority, tmp_path, content):
    files = authority.issue_certificate(tmp_path, Role.OPERATOR, "operator")
    files.authority.write_bytes(content)
    with pytest.raises(InputError, match="cannot load TLS files"):
        tls.create_client_context(files)
