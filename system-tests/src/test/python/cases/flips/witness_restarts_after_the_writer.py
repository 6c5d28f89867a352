"""The writer of a level link dies, and then the witness restarts. The standby has everything, so its failover should be lossless."""

from lib import attempt, main, need, pair
from synchronous import make_synchronous


def check():
    with pair("--combined", "--mode", "sync") as p:
        make_synchronous(p, "never")
        p.act("kill", "east")
        p.act("kill", "witness")
        p.act("start", "witness")
        done = attempt("failover", "--bootstrap-server", p.west)
        need(done.returncode == 0, f"the failover was refused: {done.stderr}")
        return "the failover needed no flag"


main(check, known="(?s)the failover was refused.*the witness has restarted")
