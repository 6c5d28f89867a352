"""`link apply` must refuse a file whose two new links overlap, before it makes either. The webhook must not send its secret
over a TLS version that its settings leave out, and must send what waited meanwhile, also after its broker's death."""

import json
import ssl

from lib import attempt, main, need, pair, until
from nodes import checked, configure, nodes
from stock import need_all, soon
from webhooks import Receiver, receive


def apply(p, links, *more):
    clusters = [
        {"id": one["cluster_id"], "bootstrap-server": one["peer"], "witness": one["witness_url"]}
        for one in p.layout["clusters"].values()
    ]
    with open(f"{p.folder}/links.yaml", "w") as file:
        json.dump({"links": [{**link, "clusters": clusters} for link in links]}, file)
    return attempt("link", "apply", "--bootstrap-server", p.east, "-f", file.name, *more).returncode


def check():
    with pair("--no-link", "--combined") as p:
        links = [
            {"link": "bulk", "exclude-groups": ["pay.*"]},
            {"link": "pay", "topics": ["pay.*"], "groups": ["pay.*"]},
        ]
        codes = apply(p, links, "--dry-run"), apply(p, links)
        made = p.command("link export", p.east)["links"]
        apply(p, links[:1])

        def allow(version):
            configure(nodes(p, "east")[0], {"webhook.ssl.enabled.protocols": version}, "twinlog.properties")
            configure(nodes(p, "west")[0], {"webhook.ssl.enabled.protocols": version}, "twinlog.properties")

        allow("TLSv1.3")
        Receiver.status = 200
        receive(p, ssl.TLSVersion.TLSv1_2)
        p.command("link alter", p.east, "--degrade-after", "2s")
        until(lambda: Receiver.events or "webhook" in checked(p.east)[1], "a call, or a problem of the webhook")
        need_all(
            {
                f"a file of overlapping links exits {codes}, and makes {len(made)}": codes == (1, 1) and not made,
                "the webhook was called over TLS 1.2": not Receiver.events,
            }
        )
        p.act("kill", "east")
        allow("TLSv1.2")
        p.act("start", "east")
        east = p.layout["clusters"]["east"]["cluster_id"]
        need(
            soon(lambda: any((e["cluster_id"], e["kind"]) == (east, "link-altered") for e in Receiver.events), 60),
            "an event that waited when its broker died was never sent",
        )
        return "the file was refused whole, and the webhook kept to its TLS version"


main(check)
