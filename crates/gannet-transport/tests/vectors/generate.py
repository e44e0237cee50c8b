"""Prints transport.txt from the specification in docs/specification/transport.md, with no code of Gannet.

Usage: pip install blake3 cryptography && python3 generate.py > transport.txt
"""

import hashlib
import hmac

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

CLIENT_SEED, SERVER_SEED, CLIENT_EPHEMERAL, SERVER_EPHEMERAL, EARLY_SECRET = (
    bytes([n]) * 32 for n in range(1, 6)
)
CLIENT_KEY = (
    Ed25519PrivateKey.from_private_bytes(CLIENT_SEED).public_key().public_bytes_raw()
)
CONNECTION_ID = b"ABCDEFGH"
GREETING = b"GANNET/2\r\n\r\n"


class SymmetricState:
    """Section 5.2 of the Noise specification. In IK, each key encrypts one message."""

    def __init__(self):
        self.hash = self.chaining_key = b"Noise_IK_25519_AESGCM_SHA256".ljust(32, b"\0")
        self.key = None

    def mix_hash(self, data):
        self.hash = hashlib.sha256(self.hash + data).digest()
        return data

    def derive_keys(self, material):
        key = hmac.digest(self.chaining_key, material, "sha256")
        first = hmac.digest(key, b"\1", "sha256")
        return first, hmac.digest(key, first + b"\2", "sha256")

    def mix_key(self, local, remote):
        self.chaining_key, self.key = self.derive_keys(
            local.exchange(remote.public_key())
        )

    def encrypt_and_hash(self, plaintext):
        return self.mix_hash(AESGCM(self.key).encrypt(bytes(12), plaintext, self.hash))


def run_handshake(prologue):
    """Returns the request, the response, and the traffic secrets of the client and the server."""
    secrets = [
        hashlib.sha512(seed).digest()[:32] for seed in (CLIENT_SEED, SERVER_SEED)
    ]
    keys = map(
        X25519PrivateKey.from_private_bytes,
        secrets + [CLIENT_EPHEMERAL, SERVER_EPHEMERAL],
    )
    client, server, client_ephemeral, server_ephemeral = keys
    state = SymmetricState()
    state.mix_hash(prologue)
    state.mix_hash(server.public_key().public_bytes_raw())
    request = state.mix_hash(client_ephemeral.public_key().public_bytes_raw())
    state.mix_key(client_ephemeral, server)
    request += state.encrypt_and_hash(client.public_key().public_bytes_raw())
    state.mix_key(client, server)
    request += state.encrypt_and_hash(EARLY_SECRET + bytes([CLIENT_KEY[31] >> 7]))
    response = state.mix_hash(server_ephemeral.public_key().public_bytes_raw())
    state.mix_key(server_ephemeral, client_ephemeral)
    state.mix_key(server_ephemeral, client)
    response += state.encrypt_and_hash(b"")
    return request, response, *state.derive_keys(b"")


def seal_message(secret, number, header, plaintext):
    """Returns `header`, the ciphertext and the tag."""
    key = blake3((number >> 23).to_bytes(8, "big"), key=secret).digest()
    return header + AESGCM(key).encrypt(number.to_bytes(12, "big"), plaintext, header)


def list_vectors():
    yield "client_key", CLIENT_KEY
    yield (
        "second_generation",
        seal_message(EARLY_SECRET, 2**23 + 7, b"header", b"text")[6:],
    )
    request, response, client_secret, _ = run_handshake(GREETING)
    yield "stream_response", response
    early_record = seal_message(EARLY_SECRET, 0, b"\x80\x05", b"early")
    yield (
        "client_stream",
        GREETING
        + request
        + early_record
        + seal_message(client_secret, 1, b"\0\x05", b"later"),
    )
    request, response, client_secret, server_secret = run_handshake(b"GANNET/2 UDP")
    yield (
        "request_packet",
        seal_message(
            EARLY_SECRET, 0, b"\x14" + CONNECTION_ID + request + b"\0", b"frame"
        ),
    )
    yield (
        "response_packet",
        seal_message(
            server_secret, 0, b"\x15" + CONNECTION_ID + response + b"\0", b"frame"
        ),
    )
    yield (
        "data_packet",
        seal_message(
            client_secret, 300, b"\x16" + CONNECTION_ID + b"\xac\x02", b"frame"
        ),
    )
    yield (
        "early_data_packet",
        seal_message(EARLY_SECRET, 5, b"\x19" + CONNECTION_ID + b"\5", b"frame"),
    )
    header = b"\x1a" + CONNECTION_ID + request + b"12345678\x1e\6"
    yield "permitting_request_packet", seal_message(EARLY_SECRET, 6, header, b"frame")
    yield "reset_packet", b"\x17" + CONNECTION_ID
    yield "wrong_key_packet", b"\x18" + CONNECTION_ID + b"\x09" * 32
    yield "probe_and_answer", b"\1\2"


if __name__ == "__main__":
    for name, value in list_vectors():
        print(name, value.hex())
