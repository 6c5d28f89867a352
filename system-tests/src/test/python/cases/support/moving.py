"""Moving the application "cards" between links, under the clients of straddling.py."""

import glob
import json

from lib import attempt, need

CARDS = ("--topics", "cards.*", "--groups", "cards-.*", "--transactional-ids", "cards-.*")
SPLIT = ("link", "split", "--link", "main", "--into", "cards")


def allow_moves(p):
    for file in glob.glob(f"{p.folder}/*/*/twinlog.properties"):
        with open(file, "a") as out:
            out.write("internal.moves=true\n")


def refusal(cluster, *command):
    done = attempt(*command, "--bootstrap-server", cluster)
    need(done.returncode == 1, f"{command} exited {done.returncode}: {done.stdout} {done.stderr}")
    return done.stderr


def selections(cluster):
    """Each link's patterns, or None while the cluster does not answer."""
    done = attempt("link", "list", "--bootstrap-server", cluster, "--json")
    links = json.loads(done.stdout)["links"] if done.returncode == 0 else None
    return links and {link["name"]: (link["topics"], link["groups"], link.get("transactional_ids")) for link in links}


def events(p, cluster, link):
    return [event["kind"] for event in p.command("history", cluster, "--link", link)["events"]]
