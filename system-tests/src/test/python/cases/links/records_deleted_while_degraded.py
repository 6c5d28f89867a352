"""Records are deleted while the link is paused. It is resumed while one broker of the standby cannot reach the writer. The
standby becomes level although that broker's copy never hears of the deletion, and a lossless failover must delete them too."""

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewTopic

from deleting import plain_failover
from lib import admin, create_topic, main, named, need, pair, read, until, write
from synchronous import await_zero_loss

CARDS = named("card", 0, 100)
CUT_OFF = 202


def check():
    with pair("--mode", "sync", brokers=2) as p:
        east, west = admin(p.east), admin(p.west)
        create_topic(east, NewTopic("cards", 2, 1))
        until(lambda: "cards" in west.list_topics(timeout=30).topics, "the copy")
        copies = west.list_topics(timeout=30).topics["cards"].partitions.values()
        index = next(copy.id for copy in copies if copy.leader == CUT_OFF)
        write(p.east, "cards", CARDS, index)
        await_zero_loss(p)

        p.command("link pause", p.east)
        (deleted,) = east.delete_records([TopicPartition("cards", index, 50)]).values()
        need(deleted.result(30).low_watermark == 50, "inconclusive: the deletion was not confirmed")
        p.act("isolate", f"west/{CUT_OFF}")
        p.command("link resume", p.east)
        await_zero_loss(p)
        p.act("kill", "east")
        p.act("heal", f"west/{CUT_OFF}")
        need(read(p.west, "cards", index) == CARDS, "inconclusive: the copy has heard of the deletion")
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        need(read(p.west, "cards", index) == CARDS[50:], "a lossless failover brought deleted records back")
        return "the deletion stands"


main(check)
