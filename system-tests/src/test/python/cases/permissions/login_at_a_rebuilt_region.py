"""A secured region is installed again, and so knows no application's user. A refused login is fatal to a client, so it must hang up.
So must a standby's following listener at any time, since it cannot know that it has all of the writer's users."""

import socket
import ssl
import struct
from pathlib import Path

from lib import main, need, pair, until
from nodes import nodes
from secured import Keys
from wire import HUNG_UP, Wire, text

SASL_HANDSHAKE, SASL_AUTHENTICATE, REFUSED = 17, 36, 58
FAILED = "Failed authentication with"


def log_in(keys, cluster, listener="direct"):
    wire = Wire(keys.p.layout["clusters"][cluster][listener])
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(f"{keys.dir}/clusters.pem")
    wire.socket = tls.wrap_socket(socket.create_connection(wire.address, 60), server_hostname=wire.address[0])
    need(wire.error(SASL_HANDSHAKE, 1, text("SCRAM-SHA-512"), 0) == 0, f"inconclusive: no handshake with {cluster}")
    first = b"n,,n=shop,r=nonce"
    return wire.error(SASL_AUTHENTICATE, 0, struct.pack(">i", len(first)) + first, 0)


def check():
    with pair("--secured") as p:
        keys = Keys(p)
        need(
            log_in(keys, "east") == log_in(keys, "west") == REFUSED, "a linked cluster does not refuse an unknown user"
        )
        until(lambda: log_in(keys, "east", "clients") == REFUSED, "the writer's following listener refuses")
        log = Path(nodes(p, "west")[0]["dir"], "node.log")
        before = log.read_text().count(FAILED)
        errors = {log_in(keys, "west", "clients") for _ in range(3)}
        need(errors == {HUNG_UP}, f"the standby's following listener answered the login with errors {errors}")
        until(lambda: log.read_text().count(FAILED) >= before + 3, "Kafka logs those as failed logins")
        p.act("rebuild", "west")
        p.act("start", "west")
        error = log_in(keys, "west")
        need(error == HUNG_UP, f"the closed region answered the login with error {error}")
        return "the linked clusters refused, and the closed region hung up"


main(check)
