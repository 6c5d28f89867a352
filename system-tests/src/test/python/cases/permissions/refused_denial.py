"""The standby's metadata.version is still Kafka 4.3's, so it refuses a denial for a subnet, and withholds the next grant.
It must neither pass for level nor take over until it has both, or the denial is gone."""

import shutil
import subprocess
import time

from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    ResourcePatternType,
    ResourceType,
)

from lib import JARS, admin, attempt, main, need, pair
from nodes import link, nodes
from stock import AUTHORIZER, acl, acls
from synchronous import await_zero_loss, protection

DENIAL = (
    ResourceType.TOPIC,
    "pay",
    ResourcePatternType.LITERAL,
    "User:eve",
    "10.0.0.0/8",
    AclOperation.READ,
    AclPermissionType.DENY,
)
GRANT = "allow alice read topic pay"


def format_standby(p, release):
    p.act("kill", "west")
    cluster = p.layout["clusters"]["west"]["cluster_id"]
    for node in nodes(p, "west"):
        shutil.rmtree(node["log_dir"])
        flags = [f"--cluster-id={cluster}", f"--config={node['dir']}/server.properties", f"--release-version={release}"]
        subprocess.run(
            ["java", "-cp", JARS, "kafka.tools.StorageTool", "format", *flags], capture_output=True, check=True
        )
    p.act("start", "west")


def check():
    with pair("--combined", "--no-link", *AUTHORIZER) as p:
        format_standby(p, "4.3-IV0")
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")), "--mode", "sync")
        need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
        p.topics(pay=1)
        await_zero_loss(p)
        east = admin(p.east)
        for binding in AclBinding(*DENIAL), acl(GRANT):
            east.create_acls([binding], request_timeout=60)[binding].result()
        end = time.monotonic() + 12
        while time.monotonic() < end:
            need(protection(p, p.east) != "zero-loss", "the link says zero-loss, and its standby lacks confirmed ACLs")
            time.sleep(2)
        refusal = attempt("switchover", "--bootstrap-server", p.west)
        need(refusal.returncode == 1, "a switchover opened a writer that lacks confirmed ACLs")
        need("User:eve" in refusal.stderr, f"the refusal does not name the ACL: {refusal.stderr}")
        need("switchover-abandoned" not in attempt("history", "--bootstrap-server", p.east).stdout, "writes paused")
        which = AclBindingFilter(*DENIAL)
        east.delete_acls([which])[which].result(60)
        await_zero_loss(p)
        need(GRANT in acls(admin(p.west)), "the link is protected again without the grant")
        p.command("switchover", p.west)
        return "the link was degraded for as long as the standby lacked an ACL"


main(check)
