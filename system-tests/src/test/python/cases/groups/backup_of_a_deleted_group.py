"""A group that was deleted must stay so after the standby's restore, though the link's topics have changed."""

from lib import main
from revivals import restore_after_a_deletion

main(restore_after_a_deletion)
