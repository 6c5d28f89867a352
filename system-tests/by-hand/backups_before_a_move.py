"""A cluster returns to a backup from before a move. As the standby it needs an operator's word to fail over, and as the old
writer it takes no write to what has moved. Each then catches up with the names."""

from lib import attempt, comes_true, main, named, need, pair, read, until, write
from linking import await_ready, create_topics
from moving import allow_moves, refusal, selections
from nodes import acknowledged, checked

NAMES = ("--topics", "t", "--groups", "queue")


def agree(p):
    same = comes_true(lambda: selections(p.east) == selections(p.west) is not None)
    need(same, f"east has {selections(p.east)}, and west {selections(p.west)}")


def restore(p, cluster):
    p.act("kill", cluster)
    p.act("restore", cluster)
    p.lag()
    p.act("start", cluster)


def standby_returns(p):
    p.act("backup", "west")
    await_ready(p.west, "main", "side")
    until(
        lambda: (
            attempt("link", "move", "--bootstrap-server", p.east, "--link", "main", "--to", "side", *NAMES).returncode
            == 0
        ),
        "the move",
    )
    write(p.east, "t", ["moved"])
    restore(p, "west")
    failover = ("failover", "--link", "main", "--accept-loss", "--depose-live-writer")
    need(comes_true(lambda: "missed a move" in refusal(p.west, *failover)), refusal(p.west, *failover))
    p.act("heal", "east")
    agree(p)
    await_ready(p.west, "main", "side")
    need(read(p.west, "t")[-1] == "moved", "the standby lacks what was written after the move")


def writer_returns(p):
    p.act("backup", "east")
    back = ("link", "move", "--bootstrap-server", p.east, "--link", "side", "--to", "main", *NAMES)
    until(lambda: attempt(*back).returncode == 0, "the move back", 120)
    p.command("switchover", p.west, "--link", "main")
    write(p.west, "t", ["switched"])
    restore(p, "east")
    need(not acknowledged(p.east, "t", 15), "the backup takes writes to a topic that the other cluster writes")
    p.act("heal", "east")
    agree(p)
    need(not acknowledged(p.east, "t", 5), "the backup takes writes to a topic once it has heard of its move")
    p.command("failover", p.west, "--link", "side", "--accept-loss")
    p.command("rejoin", p.east, "--all-links")
    need(comes_true(lambda: checked(p.east)[0] == 0, 120), checked(p.east)[1])
    need(read(p.east, "t") == read(p.west, "t"), "the copies differ")


def check():
    with pair() as p:
        allow_moves(p)
        create_topics(p, "t", "other")
        write(p.east, "t", named("first", 0, 10))
        p.command("link split", p.east, "--into", "side", "--topics", "other")
        standby_returns(p)
        writer_returns(p)
        return "one writer, and both backups caught up"


main(check)
