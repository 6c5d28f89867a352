"""A client that has the standby's address from the writer greets it, after it was installed again.

Kafka would answer that the client must drop all its connections, those to the writer too. A closed cluster hangs up.
"""

import socket
import struct

from lib import admin, main, need, pair

API_VERSIONS = 18


def compact(text):
    return bytes([len(text) + 1]) + text.encode()


def greet(address, cluster_id, node_id):
    """The answer's error code, or None if the broker hangs up."""
    header = struct.pack(">hhih", API_VERSIONS, 5, 1, -1) + b"\0"
    request = header + compact("case") + compact("1") + compact(cluster_id) + struct.pack(">i", node_id) + b"\0"
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), 30) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        answer = connection.recv(10, socket.MSG_WAITALL)
    return struct.unpack(">iih", answer)[2] if answer else None


def check():
    with pair() as p:
        east = admin(p.east).list_topics(timeout=30)
        broker = p.layout["clusters"]["west"]["brokers"][0]
        clients = f"127.0.0.1:{broker['ports']['CLIENTS']}"
        need(greet(clients, east.cluster_id, broker["id"]) == 0, "inconclusive: the standby refuses the greeting")
        p.act("rebuild", "west")
        p.act("start", "west")
        error = greet(clients, east.cluster_id, broker["id"])
        need(error is None, f"the closed cluster answered with error {error}")
        return "the closed cluster hung up"


main(check)
