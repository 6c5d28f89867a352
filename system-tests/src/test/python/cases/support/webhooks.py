"""A receiver for the webhook, over TLS."""

import json
import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from lib import BASE
from nodes import configure

TOKEN = "Bearer not-for-logs"


class Receiver(BaseHTTPRequestHandler):
    events, status = [], 503

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = Receiver.status if self.headers["Authorization"] == TOKEN else 401
        if status == 200:
            Receiver.events.append(event)
        self.send_response(status)
        self.end_headers()

    def log_message(self, *_):
        pass


def receive(p, newest=ssl.TLSVersion.MAXIMUM_SUPPORTED):
    key, certificate = f"{p.folder}/hook.key", f"{p.folder}/hook.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=hook -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.maximum_version = newest
    tls.load_cert_chain(certificate, key)
    server = HTTPServer(("127.0.0.1", BASE + 150), Receiver)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    settings = {
        "webhook.url": f"https://127.0.0.1:{BASE + 150}/not-for-logs",
        "webhook.authorization": TOKEN,
        "webhook.ssl.truststore.type": "PEM",
        "webhook.ssl.truststore.location": certificate,
    }
    for cluster in p.layout["clusters"].values():
        configure(cluster["brokers"][0], settings, "twinlog.properties")
