"""One request creates a linked and an unlinked topic while the writer has no lease. Its broker forwards the request again
and again, and the client must not be told that its new topic exists already."""

import time
from concurrent.futures import wait

from confluent_kafka.admin import NewTopic

from lib import admin, main, need, pair
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.command("link alter", p.east, "--exclude-topics", "local")
        await_zero_loss(p)
        east = admin(p.east)
        east.list_topics(timeout=30)
        p.act("isolate", "east")
        time.sleep(5)
        made = east.create_topics([NewTopic(name, 1, 1) for name in ("local", "linked")])
        held = wait(made.values(), 20).not_done
        p.act("heal", "east")
        errors = {name: answer.exception(60) for name, answer in made.items()}
        need(errors["linked"], "a linked topic was made without a lease")
        need(not errors["local"], f"the new topic's answer is {errors['local']}")
        need(not held, "the answer waited for the standby, although no linked topic was made")
        return "each topic got its own answer"


main(check)
