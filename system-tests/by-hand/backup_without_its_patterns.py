"""A standby does not store patterns this long, just as earlier releases stored none. So a deleted group comes back with
its backup, and this is expected to fail."""

from lib import main, named
from revivals import restore_after_a_deletion

LONG = "|".join(named("a-topic-that-does-not-exist-yet-", 0, 320))

main(lambda: restore_after_a_deletion("--topics", LONG), known="the deleted group is back")
