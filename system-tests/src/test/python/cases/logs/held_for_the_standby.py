"""On a synchronous link nobody is told of a record that the standby lacks, until the link has degraded."""

from lib import main, need, pair, read, until, write
from synchronous import Write, await_zero_loss, high_watermark, is_stored, make_synchronous, protection


def check():
    with pair() as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])

        p.lag()
        writes = {acks: Write(p.east, "t", f"acks={acks}", acks) for acks in ("all", "1")}
        until(lambda: all(is_stored(p, "t", f"acks={acks}".encode()) for acks in writes), "both writes in the log")
        for acks, each in writes.items():
            need(not each.is_acknowledged(2), f"a write with acks={acks} was acknowledged behind a cut line")
        need(read(p.east, "t") == ["first"], "a record was read that the standby lacks")
        need(high_watermark(p.east, "t") == 1, "the log's end was shown beyond the standby's")

        p.act("heal", "east")
        need(all(each.is_acknowledged(60) for each in writes.values()), "the writes did not go on with the line")
        need(high_watermark(p.west, "t") >= 3, "a write was acknowledged before it had crossed")

        make_synchronous(p, "1s")
        p.lag()
        need(Write(p.east, "t", "alone").is_acknowledged(30), "the writer did not go on without its standby")
        need(protection(p, p.east) == "degraded", "a write passed its receipt on a link that was not degraded")
        need(read(p.east, "t")[-1] == "alone", "a degraded link's readers still wait")

        p.act("heal", "east")
        await_zero_loss(p)
        need(high_watermark(p.west, "t") == high_watermark(p.east, "t"), "it returned before the standby was level")
        return "writes and reads waited for the standby, and went on once the link had degraded"


main(check, mode="async")
