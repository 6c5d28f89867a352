"""A disarmed writer that would never degrade goes on without its standby and witness, and nothing flips until it is armed."""

import time

from confluent_kafka.admin import NewTopic

from lib import attempt, create_topic, main, need, pair, until, write
from secured import Keys

LEASE_SECONDS = 4


def check():
    with pair("--secured", "--mode", "sync", rtt_ms=10) as p:
        keys = Keys(p)
        login = keys.operators_login()
        written = 0

        def run(verb, cluster, *more):
            return p.command(verb, cluster, *more, *keys.operator)

        def refusal(verb, cluster, *more):
            done = attempt(*verb.split(), "--bootstrap-server", cluster, *more, *keys.operator)
            need(done.returncode == 1, f"{verb} was not refused")
            return done.stderr

        def outlast_two_leases():
            nonlocal written
            end = time.monotonic() + 2 * LEASE_SECONDS
            while True:
                is_last = time.monotonic() > end
                write(p.east, "t", ["paid"], **login)
                written += 1
                if is_last:
                    return

        def put_back():
            p.act("start", "witness")
            p.act("start", "west")
            until(lambda: "disarmed" in keys.problems("west", "main")[1], "the standby knows")
            need("link arm" in refusal("switchover", p.west), "the switchover was refused for another reason")
            refusal("failover", p.west, "--depose-live-writer", "--accept-loss")
            need(not run("link arm", p.east)["disarmed"], "it is still disarmed")
            until(lambda: run("status", p.west)["protection"] == "zero-loss", "zero loss again")

        create_topic(keys.root["east"], NewTopic("t", 1, 1))
        run("link alter", p.east, "--degrade-after", "never")
        need(run("link disarm", p.east)["disarmed"], "it is not disarmed")
        p.act("kill", "west")
        p.act("kill", "witness")
        outlast_two_leases()
        put_back()

        p.act("kill", "west")
        need("--vouch-peer-dead" in refusal("link disarm", p.east), "the refusal names no way on")
        run("link disarm", p.east, "--vouch-peer-dead")
        p.act("kill", "witness")
        outlast_two_leases()
        put_back()

        p.act("kill", "east")
        report = run("failover", p.west)
        need(report["lossless"] and report["partitions"][0]["cut_offset"] == written, f"of {written} records: {report}")
        return f"{written} records were written alone, and a lossless failover kept them"


main(check)
