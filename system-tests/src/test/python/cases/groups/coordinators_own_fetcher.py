"""The coordinators' logs and their shadows have a fetcher of their own, which outlasts a change of num.replica.fetchers."""

import subprocess

from coordinators import ONE_LOG, commit
from lib import comes_true, main, need, pair, until
from logs import configure
from nodes import nodes, pids
from synchronous import await_zero_loss

OWN, SECOND = '"ReplicaFetcherThread--1-', '"ReplicaFetcherThread-1-'


def threads(p, cluster):
    brokers = pids(p, cluster)[: len(nodes(p, cluster))]
    return "".join(subprocess.check_output(["jcmd", str(pid), "Thread.print"], text=True) for pid in brokers)


def check():
    # No follower leaves the in-sync replicas meanwhile, so a fetcher that has stopped holds each commit.
    patient = ("--set", "replica.lag.time.max.ms=600000")
    with pair("--combined", *ONE_LOG, *patient, brokers=2) as p:
        p.topics(pay=4)
        await_zero_loss(p)
        until(commit(p, "pay", 0), "the first commit")
        for cluster, servers in (("east", p.east), ("west", p.west)):
            need(OWN in threads(p, cluster), f"the coordinators' logs of {cluster} share the others' fetcher")
            for node in nodes(p, cluster):
                configure(servers, str(node["id"]), {"num.replica.fetchers": "2"}, "broker")
            until(lambda cluster=cluster: SECOND in threads(p, cluster), "a second fetcher")
        need(comes_true(commit(p, "pay", 1)), "no commit is replicated since the fetchers changed")
        await_zero_loss(p)
        return "commits went on"


main(check)
